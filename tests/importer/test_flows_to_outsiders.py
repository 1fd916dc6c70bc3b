"""With `--area`, the flow to a non-member is that of each export's voltages, or the export is refused."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from importing import flows_in
from sample_networks import TIES, iidm, iidm_network, pair
from solving import with_sv
from studying import HEADER, done

HOME = {"Peak": (400, 0), "Glen": (400, -2)}


def with_outsider(case):
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    return case.place("Dyke").load("Pumps", "Dyke", 184)


def with_voltages(case, voltages):
    for place, (kv, angle) in voltages.items():
        case.add("SvVoltage", f"{place}-sv", of("SvVoltage", TopologicalNode=f"#{place}", v=kv, angle=angle), part="SV")
    return packed(case.files())


def flow_mw(program, folder, first, later):
    """Of the tie Out in the later export, or None if that is refused."""
    (file := folder / "first.zip").write_bytes(first)
    with founded(program, folder, {"west": file}, by_area=True) as centers:
        if "refused" in (verdict := centers["west"][1].take("1.zip", later)):
            return None
        submitted(verdict)
        return own_flows(centers, 1)["Out"][0]


def feeder(is_open):
    """The member's own breaker feeds the tie, which alone feeds Dyke."""
    case = valley(2, nodes=False).place("Bay", beside="Glen").switch("Feeder", "Glen", "Bay", is_open=is_open)
    return with_outsider(case).line("Out", "Bay", "Dyke")


@pytest.mark.parametrize("dark_kv", [0, 400])
def test_the_feeder_of_an_outsider_may_be_opened(program, tmp_path, dark_kv):
    first = with_voltages(feeder(is_open=False), HOME | {"Bay": (400, -2), "Dyke": (400, -4)})
    later = with_voltages(feeder(is_open=True), HOME | dict.fromkeys(["Bay", "Dyke"], (dark_kv, 0)))
    assert flow_mw(program, tmp_path, first, later) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("bay", [{"Bay": (400, -2)}, {}], ids=["its open end has a voltage", "or none"])
def test_an_outsider_may_be_dark_behind_its_own_breaker(program, tmp_path, bay):
    def export(is_open, voltages):
        case = with_outsider(valley(2, nodes=False)).place("Bay", beside="Dyke")
        return with_voltages(
            case.switch("Inlet", "Bay", "Dyke", is_open=is_open).line("Out", "Glen", "Bay"), HOME | voltages
        )

    first, later = export(False, dict.fromkeys(["Bay", "Dyke"], (400, -4))), export(True, bay | {"Dyke": (0, 0)})
    assert flow_mw(program, tmp_path, first, later) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("left_out", ["Bar", "Glen Dyke Bar", "Peak Glen Dyke Bar", ""])
def test_a_flow_is_right_or_refused(program, tmp_path, left_out):
    def export(missing):
        """Bar is Dyke's second busbar, and is not coupled to it."""
        case = with_outsider(valley(2, nodes=False)).place("Bar", beside="Dyke")
        case.line("Out", "Glen", "Bar").line("Beyond", "Bar", "Dyke", ohms=15)
        return packed(with_sv(program, tmp_path, case, missing).files())

    mw = flow_mw(program, tmp_path, export([]), export(left_out.split()))
    assert mw == pytest.approx(184, abs=2) or (left_out and mw is None)


def test_the_members_end_of_an_outsiders_only_line_may_be_disconnected(program, tmp_path):
    def radial():
        return with_outsider(valley(2, nodes=False)).line("Out", "Glen", "Dyke")

    first = with_voltages(radial(), HOME | {"Dyke": (400, -4)})
    later = with_voltages(radial().disconnect("Out-1"), HOME | {"Dyke": (0, 0)})
    assert flow_mw(program, tmp_path, first, later) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("joined", ["", 'bus="B"'])
@pytest.mark.parametrize("point", ["", 'ucteXnodeCode="X1"'])
def test_a_study_that_closes_a_line_to_an_outsider_gets_its_flow(program, tmp_path, joined, point):
    content = iidm(
        '<generator id="Dam" energySource="OTHER" minP="0" maxP="900" voltageRegulatorOn="true" targetP="300" '
        'targetV="400" bus="A" connectableBus="A"><minMaxReactiveLimits minQ="-300" maxQ="300"/></generator>',
        f'<danglingLine id="Out" p0="100" q0="0" r="0" x="5" g="0" b="0" {joined} {point} connectableBus="B"/>',
    ).replace(b"2027-01-01", b"2020-01-01")
    (file := tmp_path / "case.xiidm").write_bytes(content)
    with founded(program, tmp_path, {"solo": file}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.xiidm", content))
        assert replica.outcome(1)["state"] == "published"
        study = done(replica, snapshot=1, changes=HEADER + "branch,Out,status,1\n")["study"]
        mw, _ = flows_in([replica.get(f"/v1/studies/{study}/area")])["Out"]
    assert mw == pytest.approx(100, abs=0.1), f"it carries {mw:.0f} of 100 MW"


ANGLES = {"Peak": 0, "Glen": -2, "Dyke": -4}


def export_with_gaps(parts=(), solved=ANGLES):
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
    (first := folder / "first.zip").write_bytes(export_with_gaps())
    with founded(program, folder, {"west": first}, by_area=True) as centers:
        verdict = centers["west"][1].take("1.zip", content)
        if is_whole or "refused" not in verdict:
            submitted(verdict)
            mw, _ = own_flows(centers, 1)["Out"]
            assert mw == pytest.approx(184, abs=2)


@pytest.mark.parametrize("solved", [["Peak", "Glen"], ["Peak", "Dyke"], ANGLES])
def test_an_sv_lacks_the_far_end(program, tmp_path, solved):
    require_right_or_refused(program, tmp_path, export_with_gaps(["SSH", "SV"], solved), is_whole=solved == ANGLES)


@pytest.mark.parametrize("parts", [["EQ", "TP", "SSH"], ["TP", "SSH"]])
def test_an_export_lacks_its_sv(program, tmp_path, parts):
    require_right_or_refused(program, tmp_path, export_with_gaps(parts))


@pytest.mark.parametrize("far", ['v="400" angle="-1"', ""])
def test_an_iidm_file_may_lack_the_far_end_too(read, far):
    content = iidm_network().replace(b'<bus id="A"/>', b'<bus id="A" v="400" angle="1"/>')
    model = read(content.replace(b'<bus id="B"/>', f'<bus id="B" {far}/>'.encode()), own=True, area=1)
    assert model.lists("no voltage", "Main") == (float(model.row("tie", "Main")["p_mw"]) == 0) == (not far)


@pytest.mark.parametrize("solved", [["Dyke", "Works"], ["Works"]])
def test_a_gap_behind_a_star_point_counts(read, solved):
    case = with_outsider(valley(2, nodes=False)).place("Works").load("Mill", "Works", 10)
    case.transformer("Triple", "Dyke", "Glen", "Works")
    model = read(with_voltages(case, HOME | dict.fromkeys(solved, (400, -4))), own=True, area=1)
    assert model.text and model.lists("no voltage", "Triple winding 2") == ("Dyke" not in solved)


@pytest.mark.parametrize("mw", [100, 0])
def test_a_line_to_an_outsider_that_is_off_darkens_nothing_here(program, tmp_path, mw):
    content = iidm(
        '<generator id="Dam" energySource="OTHER" minP="0" maxP="900" voltageRegulatorOn="true" targetP="300" '
        'targetV="400" bus="A" connectableBus="A"><minMaxReactiveLimits minQ="-300" maxQ="300"/></generator>',
        '<load id="Town" loadType="UNDEFINED" p0="300" q0="10" bus="B" connectableBus="B"/>'
        f'<danglingLine id="Out" p0="{mw}" q0="0" r="1" x="5" g="0" b="0" ucteXnodeCode="X1" connectableBus="B"/>',
    )
    (file := tmp_path / "case.xiidm").write_bytes(content)
    with founded(program, tmp_path, {"solo": file}) as centers:
        replica, watcher = centers["solo"]
        submitted(watcher.take("1.xiidm", content.replace(b"2027-01-01", b"2020-01-01")))
        assert own_flows(centers, 1)["Out"] == [0, 0]
        cautions = replica.get("/v1/solutions/1/area")["cautions"]
    alarms = [each["message"] for each in cautions if each["level"] == "alarm"]
    assert not alarms, f"it says {alarms}"


def later_export(*parts, lag=2, load="Pumps", far_node="Dyke"):
    """Dyke is the other area's. Each degree that it lags Glen is 92 MW."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").load(load, "Dyke", 92 * lag)
    case.line("Out", "Glen", "Dyke")
    for place, angle in (("Peak", 0), ("Glen", -2), (far_node, -2 - lag)):
        voltage = of("SvVoltage", TopologicalNode=f"#{place}", v=400, angle=angle)
        case.add("SvVoltage", f"{place}-sv", voltage, part="SV")
    return packed(case.files(*parts))


def flow_after(centers, number, content):
    for _, watcher in centers.values():
        submitted(watcher.take(f"{number}.zip", content))
    return own_flows({"west": centers["west"]}, number)["Out"][0]


def test_the_flow_to_an_outsider_is_the_exports(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(later_export(load="Old pumps"))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        assert flow_after(centers, 1, later_export()) == pytest.approx(184, abs=2), "this export brings other equipment"
        assert flow_after(centers, 2, later_export()) == pytest.approx(184, abs=2)
        assert flow_after(centers, 3, later_export("SSH", "SV", lag=1)) == pytest.approx(92, abs=2)
        assert sum("registered" in line for line in centers["west"][1].said) == 1


@pytest.mark.parametrize("parts", [["SSH"], ["SSH", "TP"], ["SSH", "SV"]], ids="+".join)
def test_an_export_without_those_voltages_is_refused(program, tmp_path, parts):
    (first := tmp_path / "first.zip").write_bytes(later_export())
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        for number in (1, 2):
            verdict = centers["west"][1].take(f"{number}.zip", later_export(*parts, far_node="New bus"))
            assert "refused" in verdict and "export the SV with it" in verdict and "(1): Out" in verdict
        assert flow_after(centers, 3, later_export("SSH", "SV", lag=1)) == pytest.approx(92, abs=2)


def test_a_model_that_never_had_voltages_needs_them_too(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(later_export("EQ", "TP", "SSH"))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        assert "export the SV with it" in centers["west"][1].take("1.zip", later_export("SSH"))
        assert any("the file holds no solution" in line for line in centers["west"][1].said)


def test_a_tie_between_members_needs_no_voltages_and_a_new_one_is_named(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(later_export())
    with founded(program, tmp_path, {"west": first, "east": first}, by_area=True) as centers:
        assert flow_after(centers, 1, later_export("SSH")) == pytest.approx(184, abs=2)
        assert not any("does not pair" in line for _, watcher in centers.values() for line in watcher.said)
        case = with_outsider(valley(2, nodes=False)).line("Out", "Glen", "Dyke").line("Second", "Glen", "Dyke")
        flow_after(centers, 2, packed(with_sv(program, tmp_path, case).files()))
        for _, watcher in centers.values():
            assert any("the charter does not pair them (1): Second" in line for line in watcher.said)


def test_new_equipment_does_not_excuse_the_voltages(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(later_export())
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        for number, parts in enumerate((["EQ", "TP", "SSH"], ["SSH"]), 1):
            assert "export the SV with it" in centers["west"][1].take(
                f"{number}.zip", later_export(*parts, load="Mill")
            )
        assert flow_after(centers, 3, later_export("SSH", "SV", load="Mill")) == pytest.approx(184, abs=2)


def test_a_flat_raw_file_does_not_follow_a_solved_one(program, tmp_path):
    (first := tmp_path / "first.raw").write_bytes(pair(TIES["charged line"], far_deg=-1))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        assert "export a solved state" in centers["west"][1].take("1.raw", pair(TIES["charged line"]))
