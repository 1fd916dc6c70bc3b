"""A stored solution keeps the physics that it was solved with, whatever the federation agrees on later."""

from steps import publish, told

from harness.checker import Assessment
from harness.federation import split
from harness.replica import wait_until


def is_amended(replica):
    """A replica restarts to adopt an amendment, which can fall between the two calls."""
    try:
        return replica.is_healthy() and replica.get("/v1/status")["revision"] == 1
    except OSError:
        return False


def test_an_old_solution_reads_and_verifies_as_before(program, study, tmp_path):
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        before = publish(federation, 1)
        outage = next(name for name in before.solved() if name.startswith("generator"))
        outputs = [area["generators"] for area in before.areas_after(outage)]

        charter = (federation.folder / "federation.toml").read_text()
        for old, new in (
            ('"shared"', '"reference"'),
            ("q_limits = true", "q_limits = false"),
            ("format = 1", "format = 1\nrevision = 1"),
        ):
            assert old in charter
            charter = charter.replace(old, new)
        (tmp_path / "next.toml").write_text(charter)
        for center in federation.centers:
            program.succeed("approve", federation.folder / "centers" / center, tmp_path / "next.toml")
        for replica in federation.replicas:
            wait_until(lambda replica=replica: is_amended(replica), "the amendment is in force")

        after = Assessment(before.replicas, 1)
        assert told(after) == told(before)
        assert [area["generators"] for area in after.areas_after(outage)] == outputs
        program.succeed("verify", "--config", federation.folder / "centers/area-1/replica-0.toml", 1)
