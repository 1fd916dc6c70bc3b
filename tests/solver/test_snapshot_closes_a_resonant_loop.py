"""A loop whose reactances cancel is refused, whether the model closes it or a snapshot does."""

from tiny import Bus, Line, Network, Unit

from harness.case import REFERENCE
from harness.federation import now


def test_it_is_refused_in_a_snapshot(start):
    lines = [Line(r=0.001), Line(1, 3, -0.04, status=0), Line(3, 2, -0.055)]
    network = Network([Bus(1, REFERENCE), Bus(1, pd=10), Bus(1)], [Unit(1, 10)], lines)
    federation = start(network, "--replicas", 1)
    closing = federation.snapshot_files(1)["area-1"].replace(b"end,", b"branch,2,status,1\nend,")
    answer = federation.replicas[0].call("PUT", f"/v1/snapshots/1?measured_at={now()}", closing)
    assert answer.status == 400
    assert "branches 1, 2, 3 cancel round a loop" in str(answer.body)
