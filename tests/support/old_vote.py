"""A disk that was lost with an unread vote is put back, after a third content has been told of a conflict."""

import shutil
from pathlib import Path

from deployment import Deployment
from open_bugs import promised
from tiny import Network

from harness.replica import PATIENCE_S, wait_until

CONFLICT, UNAVAILABLE = 409, 503


def measured_at(second):
    return f"2026-01-01T00:00:0{second}Z"


def put_an_old_disk_back(program, tmp_path, *, loses_the_rivals_blob):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--deadline", 1).running() as federation:
        center = writer, *siblings = federation.centers["area-1"]
        readings, version = federation.readings("area-1"), f"&model_version={federation.model_versions['area-1']}"

        def leave_a_vote(second):
            # A flawed one has it ask for the list of models while it can.
            wait_until(lambda: writer.try_submit(1, measured_at(0), b"?", PATIENCE_S, version) == 400, "it has read")
            federation.kill(*siblings)
            assert writer.try_submit(1, measured_at(second), readings, PATIENCE_S, version) == UNAVAILABLE
            federation.kill(writer)

        def final_answer():
            statuses = (writer.try_submit(1, measured_at(3), readings, PATIENCE_S, version) for _ in range(20))
            return next(status for status in statuses if status != UNAVAILABLE)

        assert federation.decide(1, federation.centers["area-2"][:1])["state"] == "incomplete"
        assert all(each.outcome(1)["state"] == "incomplete" for each in center)
        leave_a_vote(1)
        lost = Path(writer.data_dir).rename(tmp_path / "lost")
        federation.restart(center)
        earlier_blobs = set(writer.blobs())
        leave_a_vote(2)
        if loses_the_rivals_blob:
            for blob in set(writer.blobs()) - earlier_blobs:
                blob.unlink()
        federation.restart(center)
        assert final_answer() == CONFLICT

        federation.kill(*center)
        shutil.rmtree(writer.data_dir)
        lost.rename(writer.data_dir)
        federation.restart(center)
        promised((status := final_answer()) == CONFLICT, f"409 has become {status}")
