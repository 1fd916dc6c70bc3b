"""A replica that hears of a submission late passes no later deadline on."""

import time

from deployment import Deployment

from harness.federation import now


def test_a_new_disk_that_catches_up_from_the_sleeper_extends_no_deadline(program, study, tmp_path):
    """The bug shows only if the restarts are over before the deadline."""
    deadline_s, sleep_s, late_s = 20, 8, 2
    with Deployment(program, study, tmp_path, "--deadline", deadline_s).running() as federation:
        witness, emptied, sleeper = federation.centers["area-1"]
        federation.must_publish(1)
        federation.await_in_step("area-1")
        sleeper.pause()
        federation.submit(2, [witness], measured_at := now())
        due_s = time.monotonic() + deadline_s
        time.sleep(sleep_s)
        sleeper.resume()
        federation.await_in_step("area-1")

        federation.kill(witness)
        federation.wipe(emptied)
        federation.restart([emptied])
        for turn in range(3):
            others = federation.one_per_center(turn)[1:]
            federation.kill(*others)
            federation.restart(others)

        time.sleep(max(0, due_s + late_s - time.monotonic()))
        federation.submit(2, federation.one_per_center()[1:], measured_at)
        assert emptied.outcome(2)["state"] != "published", "submissions 2 s late were published"
