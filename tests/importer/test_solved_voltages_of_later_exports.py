"""With `--area`, the flow to a non-member comes from each CGMES export's own voltages."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from test_far_ends import TIES, pair


def export(*parts, lag=2, load="Pumps", far_node="Dyke", lines=("Out",)):
    """Dyke is the other area's. Each degree that it lags Glen is 92 MW."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").load(load, "Dyke", 184)
    for line in lines:
        case.line(line, "Glen", "Dyke")
    for place, angle in (("Peak", 0), ("Glen", -2), (far_node, -2 - lag)):
        voltage = of("SvVoltage", TopologicalNode=f"#{place}", v=400, angle=angle)
        case.add("SvVoltage", f"{place}-sv", voltage, part="SV")
    return packed(case.files(*parts))


def flow_after(centers, number, content):
    for _, watcher in centers.values():
        submitted(watcher.take(f"{number}.zip", content))
    return own_flows({"west": centers["west"]}, number)["Out"][0]


def test_the_flow_to_an_outsider_is_the_exports(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(export(load="Old pumps"))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        assert flow_after(centers, 1, export()) == pytest.approx(184, abs=2), "this export brings other equipment"
        assert flow_after(centers, 2, export()) == pytest.approx(184, abs=2)
        assert flow_after(centers, 3, export("SSH", "SV", lag=1)) == pytest.approx(92, abs=2)
        assert sum("registered" in line for line in centers["west"][1].said) == 1


@pytest.mark.parametrize("parts", [["SSH"], ["SSH", "TP"], ["SSH", "SV"]], ids="+".join)
def test_an_export_without_those_voltages_is_refused(program, tmp_path, parts):
    (first := tmp_path / "first.zip").write_bytes(export())
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        for number in (1, 2):
            verdict = centers["west"][1].take(f"{number}.zip", export(*parts, far_node="New bus"))
            assert "refused" in verdict and "export the SV with it" in verdict and "(1): Out" in verdict
        assert flow_after(centers, 3, export("SSH", "SV", lag=1)) == pytest.approx(92, abs=2)


def test_a_model_that_never_had_voltages_needs_none(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(export("EQ", "TP", "SSH"))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        assert flow_after(centers, 1, export("SSH")) == pytest.approx(0, abs=1e-3)
        assert any("the file holds no solution" in line for line in centers["west"][1].said)


def test_a_tie_between_members_needs_no_voltages_and_a_new_one_is_named(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(export())
    with founded(program, tmp_path, {"west": first, "east": first}, by_area=True) as centers:
        assert flow_after(centers, 1, export("SSH")) == pytest.approx(184, abs=2)
        assert not any("does not pair" in line for _, watcher in centers.values() for line in watcher.said)
        flow_after(centers, 2, export(lag=1, lines=("Out", "Second")))
        for _, watcher in centers.values():
            assert any("the charter does not pair them (1): Second" in line for line in watcher.said)


def test_new_equipment_does_not_excuse_the_voltages(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(export())
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        for number, parts in enumerate((["EQ", "TP", "SSH"], ["SSH"]), 1):
            assert "export the SV with it" in centers["west"][1].take(f"{number}.zip", export(*parts, load="Mill"))
        assert flow_after(centers, 3, export("SSH", "SV", load="Mill")) == pytest.approx(184, abs=2)


def test_a_flat_raw_file_does_not_follow_a_solved_one(program, tmp_path):
    (first := tmp_path / "first.raw").write_bytes(pair(TIES["charged line"], far_deg=-1))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        assert "export a solved state" in centers["west"][1].take("1.raw", pair(TIES["charged line"]))
