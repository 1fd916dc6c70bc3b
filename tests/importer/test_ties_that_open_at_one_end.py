"""With `--area`, a line to the neighbour opens at one end while the importer runs."""

from cgmes_case import of, packed, valley
from founding import founded, submitted
from open_bugs import open_bug, promised


def export(*opened):
    """Dyke is the other area's. The line Out runs to it, and In from it."""
    case = valley(2, nodes=False)
    case.country = "NL"
    case.add("GeographicalRegion", "NL")
    case.add("SubGeographicalRegion", "NL-west", of("SubGeographicalRegion", Region="#NL"))
    case.place("Dyke").line("Out", "Glen", "Dyke", siemens=2e-4).line("In", "Dyke", "Glen", siemens=2e-4)
    return packed(case.line("Spare", "Peak", "Dyke").load("Pumps", "Dyke", 50).disconnect(*opened).files())


@open_bug("tie-open-at-its-from-end-stops-the-feed")
def test_its_export_is_submitted(program, tmp_path):
    (first := tmp_path / "first.zip").write_bytes(export())
    with founded(program, tmp_path, {"west": first}, by_area=True) as centers:
        watcher = centers["west"][1]
        submitted(watcher.take("1.zip", export("Upper-1")))
        verdict = watcher.take("2.zip", export("Out-1"))
        promised("open_end" not in verdict, verdict)
        submitted(verdict)
