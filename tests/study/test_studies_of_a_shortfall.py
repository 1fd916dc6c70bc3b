"""A study of readings that lack power says so, or that it cannot go so far. It does not blame the network."""

import pytest
from open_bugs import open_bug, promised
from studying import HEADER, ask, outcome, with_rows
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import now

# Each load stands behind a line that gives way long before it carries 1,000 MW.
NETWORK = Network(
    [Bus(1, REFERENCE), Bus(1, pd=150), Bus(2, PV), Bus(2, pd=150)],
    [Unit(1, 150, 500), Unit(3, 150, 500)],
    [Line(1, 2, x=0.2), Line(3, 4, x=0.2), Line(1, 3, x=0.02)],
    ["branch-1"],
)


@pytest.mark.parametrize(
    "has_solution", [True, pytest.param(False, marks=open_bug("study-says-diverged-for-a-shortfall"))]
)
def test_twice_the_load_that_the_units_can_cover(start, has_solution):
    federation = start(NETWORK, "--replicas", 1)
    files = federation.snapshot_files(1)
    if has_solution:
        assert federation.publish(1, files).solution
    measured_at = now()
    for replica, bus in zip(federation.replicas, (2, 4), strict=True):
        replica.submit(2, measured_at, with_rows(files[replica.center], f"{HEADER}bus,{bus},pd,1000"))
    asker = federation.replicas[0]
    assert asker.outcome(2)["reason"] == "shortfall"
    study = outcome(asker, ask(asker, snapshot=2))
    assert study["reason"] in {"shortfall", "unbalanced", "diverged"}, study
    promised(study["reason"] != "diverged", study)
