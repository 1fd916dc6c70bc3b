"""With `--area`, a CGMES export has a non-member that is switched off, or an SV that leaves out one of its busbars."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted

HOME = {"Peak": (400, 0), "Glen": (400, -2)}


def with_outsider(case):
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    return case.place("Dyke").load("Pumps", "Dyke", 184)


def solved(case, voltages):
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
    first = solved(feeder(is_open=False), HOME | {"Bay": (400, -2), "Dyke": (400, -4)})
    later = solved(feeder(is_open=True), HOME | dict.fromkeys(["Bay", "Dyke"], (dark_kv, 0)))
    assert flow_mw(program, tmp_path, first, later) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("bay", [{"Bay": (400, -2)}, {}], ids=["its open end has a voltage", "or none"])
def test_an_outsider_may_be_dark_behind_its_own_breaker(program, tmp_path, bay):
    def export(is_open, voltages):
        case = with_outsider(valley(2, nodes=False)).place("Bay", beside="Dyke")
        return solved(case.switch("Inlet", "Bay", "Dyke", is_open=is_open).line("Out", "Glen", "Bay"), HOME | voltages)

    first, later = export(False, dict.fromkeys(["Bay", "Dyke"], (400, -4))), export(True, bay | {"Dyke": (0, 0)})
    assert flow_mw(program, tmp_path, first, later) == pytest.approx(0, abs=0.01)


@pytest.mark.parametrize("left_out", ["Bar", "Glen Dyke Bar", "Peak Glen Dyke Bar", ""])
def test_a_flow_is_right_or_refused(program, tmp_path, left_out):
    def export(missing):
        """Bar is Dyke's second busbar, and is not coupled to it."""
        case = with_outsider(valley(2, nodes=False)).place("Bar", beside="Dyke")
        case.line("Out", "Glen", "Bar").line("Beyond", "Bar", "Dyke", ohms=15)
        voltages = HOME | {"Bar": (400, -4), "Dyke": (400, -5)}
        return solved(case, {place: each for place, each in voltages.items() if place not in missing})

    mw = flow_mw(program, tmp_path, export([]), export(left_out.split()))
    assert mw == pytest.approx(184, abs=2) or (left_out and mw is None)


def test_the_members_end_of_an_outsiders_only_line_may_be_disconnected(program, tmp_path):
    def radial():
        return with_outsider(valley(2, nodes=False)).line("Out", "Glen", "Dyke")

    first = solved(radial(), HOME | {"Dyke": (400, -4)})
    later = solved(radial().disconnect("Out-1"), HOME | {"Dyke": (0, 0)})
    assert flow_mw(program, tmp_path, first, later) == pytest.approx(0, abs=0.01)
