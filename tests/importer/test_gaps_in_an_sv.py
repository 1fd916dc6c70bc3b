"""With `--area`, a CGMES export lacks voltages that the flow to a non-member needs."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from test_dark_outsiders import HOME, with_outsider
from test_dark_outsiders import solved as with_voltages
from test_iidm import network

ANGLES = {"Peak": 0, "Glen": -2, "Dyke": -4}


def export(parts=(), solved=ANGLES):
    """Dyke is the other area's, and takes 184 MW."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").load("Pumps", "Dyke", 184).line("Out", "Glen", "Dyke")
    for place in solved:
        voltage = of("SvVoltage", TopologicalNode=f"#{place}", v=400, angle=ANGLES[place])
        case.add("SvVoltage", f"{place}-sv", voltage, part="SV")
    return packed(case.files(*parts))


def require_right_or_refused(program, folder, content, is_whole=False):
    (first := folder / "first.zip").write_bytes(export())
    with founded(program, folder, {"west": first}, by_area=True) as centers:
        verdict = centers["west"][1].take("1.zip", content)
        if is_whole or "refused" not in verdict:
            submitted(verdict)
            mw, _ = own_flows(centers, 1)["Out"]
            assert mw == pytest.approx(184, abs=2)


@pytest.mark.parametrize("solved", [["Peak", "Glen"], ["Peak", "Dyke"], ANGLES])
def test_an_sv_lacks_the_far_end(program, tmp_path, solved):
    require_right_or_refused(program, tmp_path, export(["SSH", "SV"], solved), is_whole=solved == ANGLES)


@pytest.mark.parametrize("parts", [["EQ", "TP", "SSH"], ["TP", "SSH"]])
def test_an_export_lacks_its_sv(program, tmp_path, parts):
    require_right_or_refused(program, tmp_path, export(parts))


@pytest.mark.parametrize("far", ['v="400" angle="-1"', ""])
def test_an_iidm_file_may_lack_the_far_end_too(read, far):
    content = network().replace(b'<bus id="A"/>', b'<bus id="A" v="400" angle="1"/>')
    model = read(content.replace(b'<bus id="B"/>', f'<bus id="B" {far}/>'.encode()), own=True, area=1)
    assert model.lists("no voltage", "Main") == (float(model.row("tie", "Main")["p_mw"]) == 0) == (not far)


@pytest.mark.parametrize("solved", [["Dyke", "Works"], ["Works"]])
def test_a_gap_behind_a_star_point_counts(read, solved):
    case = with_outsider(valley(2, nodes=False)).place("Works").load("Mill", "Works", 10)
    case.transformer("Triple", "Dyke", "Glen", "Works")
    model = read(with_voltages(case, HOME | dict.fromkeys(solved, (400, -4))), own=True, area=1)
    assert model.text and model.lists("no voltage", "Triple winding 2") == ("Dyke" not in solved)
