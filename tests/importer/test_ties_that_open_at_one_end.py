"""With `--area`, a line to the neighbour opens at one end while the importer runs."""

import pytest
from cgmes_case import of, packed, valley
from founding import founded, own_flows, submitted


def export(*opened):
    """Dyke is the other area's. The line Out runs to it, and In from it."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").line("Out", "Glen", "Dyke", siemens=2e-4).line("In", "Dyke", "Glen", siemens=2e-4)
    return packed(case.line("Spare", "Peak", "Dyke").load("Pumps", "Dyke", 50).disconnect(*opened).files())


@pytest.mark.parametrize("members", [["west"], ["west", "east"]], ids="+".join)
@pytest.mark.parametrize("end", ["Out-1", "In-1"])
def test_its_export_gives_the_flows_of_a_fresh_import(program, tmp_path, members, end):
    def last_flows(folder, at_first, *later):
        folder.mkdir()
        (first := folder / "first.zip").write_bytes(export(*at_first))
        with founded(program, folder, dict.fromkeys(members, first), by_area=True) as centers:
            for number, opened in enumerate(later, 1):
                for _, watcher in centers.values():
                    submitted(watcher.take(f"{number}.zip", export(*opened)))
                flows = own_flows(centers, number)
            return flows

    both = [end, "Upper-1"]
    fed = last_flows(tmp_path / "fed", [], ["Upper-1"], [end], [], [end], both)
    fresh = last_flows(tmp_path / "fresh", both, both)
    assert fed == {name: pytest.approx(flow, abs=1e-3) for name, flow in fresh.items()}
