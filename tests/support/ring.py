"""A ring of four buses, in which area-1's outage sends all of area-2's load through area-2's own line."""

from tiny import Bus, Line, Network

from harness.case import REFERENCE

RATED = 4
"""That line, of 100 MVA. It carries half the load in the base case, and can deliver 250 MW alone."""
RING = Network(
    [Bus(1, REFERENCE), Bus(1, vmin=0.5), Bus(2, pd=100), Bus(2, vmin=0.5)],
    lines=[Line(1, 2), Line(2, 3), Line(1, 4), Line(4, 3, rate_c=100)],
    outages=["branch-1"],
)


def publish_load(federation, snapshot, load_mw, more=""):
    files = federation.snapshot_files(1)
    files["area-2"] = f"table,element,field,value\nbus,3,pd,{load_mw}\nbus,3,qd,0\n{more}end,,,\n".encode()
    assert federation.publish(snapshot, files).outcome["state"] == "published"


def folder_of(federation, center="area-2"):
    return federation.folder / "centers" / center
