"""A replica that has moved waits for all its siblings once, and not again because one goes back to a backup."""

import time

from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


def test_a_backup_from_before_a_siblings_move_needs_no_absent_replica(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    restored, absent, moved = center = federation.centers["area-1"]

    def publish_and_settle(snapshot):
        federation.must_publish(snapshot)
        time.sleep(4)  # Each polls the others every 3 s.
        # One poll must have been made, and this call waits for it while no other sibling answers.
        absent.pause()
        wait_until(absent.is_paused, "it has stopped")
        moved.get("/v1/health?synced=true")
        absent.resume()
        federation.await_in_step("area-1")

    with federation.running():
        publish_and_settle(1)
        program.succeed("backup", "--config", restored.settings, tmp_path / "backup")
        federation.kill(moved)
        moved.set("data_dir", str(tmp_path / "elsewhere"))
        federation.restart([moved])
        publish_and_settle(2)

        federation.kill(*center)
        federation.wipe(restored)
        program.succeed("restore", "--config", restored.settings, tmp_path / "backup")
        federation.start([restored, moved])
        promised(within(30, lambda: moved.is_healthy() and restored.is_healthy()), "they wait for the absent one")
        federation.must_publish(3)
