"""With `--area`, the flow to a non-member comes from each CGMES export's own voltages."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted
from open_bugs import open_bug, promised


def export(load="Pumps"):
    """Dyke is the other area's, and lags Glen by 2 degrees, which is 184 MW."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").line("Out", "Glen", "Dyke").load(load, "Dyke", 184)
    for place, angle in (("Peak", 0), ("Glen", -2), ("Dyke", -4)):
        voltage = of("SvVoltage", TopologicalNode=f"#{place}", v=400, angle=angle)
        case.add("SvVoltage", f"{place}-sv", voltage, part="SV")
    return packed(case.files())


@open_bug("cgmes-feed-drops-the-flow-to-outsiders")
def test_the_flow_to_an_outsider_is_the_exports(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(export("Old pumps"))
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        watcher, right = centers["west"][1], pytest.approx(184, abs=2)
        submitted(watcher.take("1.zip", export()))
        assert own_flows(centers, 1)["Out"][0] == right, "this export brings other equipment"
        submitted(watcher.take("2.zip", export()))
        promised((mw := own_flows(centers, 2)["Out"][0]) == right, f"the same export now gives {mw} MW")
