"""With `--area`, a CGMES export lacks voltages that the flow to a non-member needs."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted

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
