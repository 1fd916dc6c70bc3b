"""A snapshot has one outcome, whichever replica a client asks first."""

from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

from harness.federation import now
from harness.replica import wait_until


@in_namespaces
def test_status_tells_of_a_publication_that_the_first_replica_has_missed(program, study, tmp_path):
    with WideArea(program, study, tmp_path).running() as federation:
        first, measured_at = federation.replicas[0], now()
        sibling, *neighbours = federation.one_per_center(1)
        federation.submit(1, [first], measured_at)
        federation.part([first], federation.others(first))
        federation.submit(1, neighbours, measured_at)
        assert sibling.outcome(1)["state"] == "published"
        wait_until(lambda: not first.is_healthy(), "the replica knows that it is cut off")

        result = program.run("status", federation.center_folder("area-1"), 1)
        promised(result.returncode == 0, result.stdout + result.stderr)
