"""A replaced machine leaves the seat to its successor, also if it has not read of it in the ledger."""

import shutil
from pathlib import Path

from namespaces import in_namespaces, mount_disk
from open_bugs import promised
from spare_machine import LATEST, replaced_while_cut_off, replacing_the_first, three_centers
from stalled_ledger import stall_ledger

from harness.replica import wait_until


@in_namespaces
def test_it_exits_though_it_has_crashed_meanwhile(program, tmp_path):
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        federation.kill(old)
        federation.start([old])


@in_namespaces
def test_it_exits_though_it_has_been_emptied_and_started_anew(program, tmp_path):
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        federation.kill(old)
        shutil.rmtree(old.data_dir)
        federation.start([old])


@in_namespaces
def test_it_exits_though_it_was_seated_in_a_history_that_a_restore_has_undone(program, tmp_path):
    with three_centers(program, tmp_path).running() as federation:
        old, sibling, far = federation.centers["area-1"]
        federation.must_publish(1)
        backups = {each.settings: tmp_path / f"backup-{each.center}-{each.replica}" for each in federation.replicas}
        for settings, backup in backups.items():
            program.succeed("backup", "--config", settings, backup)
        for snapshot in range(2, 60):
            federation.must_publish(snapshot)
        federation.kill(old)
        federation.restart([old])
        seat = old.folder / "keys/replica-0.seat"
        wait_until(lambda: int(seat.read_text().split()[1]) >= 60, "it has noted its seat")
        noted = seat.read_text()

        federation.wipe(*federation.replicas)
        for settings, backup in backups.items():
            program.succeed("restore", "--config", settings, backup)
        federation.restart(federation.replicas)
        federation.must_publish(60)

        def publish_past_its_seat(new):
            def is_kept_waiting():
                return "another process has taken the caller's place" in federation.log(sibling)

            wait_until(lambda: is_kept_waiting() or new.has_ended(), "it has called")
            promised(not new.has_ended(), "the successor has exited")
            for snapshot in range(61, 61 + int(noted.split()[1])):
                federation.must_publish(snapshot, [far, *federation.one_per_center()[1:]])

        with replacing_the_first(federation, after_its_return=publish_past_its_seat):
            federation.wipe(old)
            seat.write_text(noted)  # As if it had been off since before the restore.
            federation.start([old])


@in_namespaces
def test_it_exits_though_its_ledger_has_stopped(program, tmp_path):
    federation = three_centers(program, tmp_path)
    federation.keep_data_in_memory()
    full, sound, _ = federation.centers["area-1"]
    disk = mount_disk(Path(full.data_dir), "size=8m")
    with federation.running():
        federation.must_publish(LATEST)
        federation.replicas.remove(full)  # So that no submission goes to it.
        try:
            stall_ledger(federation, full, sound, disk)
        finally:
            federation.replicas.insert(0, full)
        with replacing_the_first(federation, patience_s=15):
            pass


@in_namespaces
def test_it_exits_again_after_a_reboot(program, tmp_path):
    with three_centers(program, tmp_path).running() as federation:
        federation.must_publish(LATEST)
        with replacing_the_first(federation) as old:
            pass
        federation.start([old])
        wait_until(lambda: len(federation.ends()) == 2, "one of the two exits")
        assert old.has_ended() and federation.log(old).count("has taken its place") == 2
