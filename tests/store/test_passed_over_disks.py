"""A disk that `recover` has passed over does no harm if it comes back."""

from deployment import Deployment
from open_bugs import promised, within

from harness.federation import now
from harness.replica import wait_until


def test_a_submission_confirmed_after_the_recovery_stays_confirmed(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", 2).running() as federation:
        passed_over, emptied, behind = center = federation.centers["area-1"]
        lost, kept = (federation.snapshot_files(number)["area-1"] for number in (1, 2))
        measured_at = now()
        federation.kill(behind)
        wait_until(lambda: passed_over.try_submit(1, measured_at, lost, 30) == 200, "the first is confirmed")
        assert passed_over.outcome(1)["state"] == "incomplete"
        federation.kill(passed_over)
        federation.wipe(emptied)
        federation.start([emptied, behind])

        def has_recovered():
            program.run("recover", federation.center_folder("area-1"), "--accept-loss")
            return within(1, lambda: emptied.is_healthy() and behind.is_healthy())

        wait_until(has_recovered, "the center goes on")
        wait_until(lambda: emptied.try_submit(1, measured_at, kept, 30) == 200, "the second is confirmed")

        federation.start([passed_over])
        within(20, passed_over.is_healthy)
        statuses = [replica.try_submit(1, measured_at, kept, 30) for replica in center * 3]
        promised(409 not in statuses, statuses)
