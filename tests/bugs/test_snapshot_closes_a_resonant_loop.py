"""A loop whose reactances cancel is refused, whether the model closes it or a snapshot does."""

from open_bugs import open_bug, promised
from tiny import Bus, Line, Network, Unit

from harness.case import REFERENCE
from harness.federation import now


@open_bug("snapshot-closes-a-resonant-loop")
def test_it_is_refused_in_a_snapshot(start):
    lines = [Line(r=0.001), Line(1, 3, -0.04, status=0), Line(3, 2, -0.055)]
    network = Network([Bus(1, REFERENCE), Bus(1, pd=10), Bus(1)], [Unit(1, 10)], lines)
    federation = start(network, "--replicas", 1)
    closing = federation.snapshot_files(1)["area-1"].replace(b"end,", b"branch,2,status,1\nend,")
    answer = federation.replicas[0].call("PUT", f"/v1/snapshots/1?measured_at={now()}", closing)
    assert answer.status in (200, 400)
    promised(answer.status == 400 or federation.replicas[0].outcome(1)["state"] == "incomplete", "it was published")
