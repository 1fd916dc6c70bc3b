"""Some or all of a center's disks fill."""

import os
import shutil
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest
from deployment import Deployment, synth
from namespaces import fill_disks, in_namespaces, mount_disk
from open_bugs import promised, within
from stalled_ledger import stall_ledger
from studying import HEADER, counted, tomorrow

from harness.federation import now
from harness.replica import PATIENCE_S, wait_until


@in_namespaces
def test_a_full_replica_starts_without_what_only_one_sibling_had_room_for(program, study, tmp_path):
    """Disks that fill one after another leave a refused submission on the last. No start may wait for room for it."""
    federation = Deployment(program, study, tmp_path, "--deadline", 4)
    first, second, roomy = federation.centers["area-1"]
    disks = [mount_disk(Path(each.data_dir), "size=64m") for each in (first, second)]
    with federation.running():
        wait_until(lambda: len(first.blobs()) == len(second.blobs()) == len(roomy.blobs()), "all have the model")
        for disk in disks:
            with pytest.raises(OSError, match="No space left"):
                (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).total))
        before = len(roomy.blobs())
        assert roomy.try_submit(1, now(), federation.readings("area-1"), PATIENCE_S) > 500
        wait_until(lambda: len(roomy.blobs()) > before, "one replica has the submission")
        wait_until(lambda: roomy.call("GET", "/v1/snapshots/1").json().get("state") == "incomplete", "it is refused")

        federation.kill(first)
        federation.start([first])
        promised(within(PATIENCE_S, first.is_healthy), "the full replica does not become healthy")


def on_small_disks(program, study, folder):
    federation = Deployment(program, study, folder)
    federation.keep_data_in_memory()
    return federation, [mount_disk(Path(each.data_dir), "size=16m") for each in federation.centers["area-1"]]


def room_on(disk):
    return shutil.disk_usage(disk).free + sum(file.stat().st_size for file in disk.glob("*reserve"))


@in_namespaces
def test_no_write_takes_the_reserve_of_a_full_disk(program, study, tmp_path):
    """Not even through a sibling that has room, and whose log the others copy."""
    federation, disks = on_small_disks(program, study, tmp_path)
    *full, roomy = federation.centers["area-1"]
    with federation.running():
        federation.must_publish(1)
        fill_disks(disks[:2])
        forecast = f"/v1/forecast?for={tomorrow()}"
        for turn in range(100):
            for call in [
                ("PUT", forecast, (HEADER + "\n" * (20_000 + turn)).encode()),
                ("PUT", "/v1/advisory", b'{"every_cycle": true}'),
                ("PUT", "/v1/tokens/anna", b"a" * 32),
                ("POST", "/v1/studies", b'{"snapshot": 1}'),
            ]:
                assert [each.call(*call).status for each in (full[0], roomy)] == [507, 507], call[1]
            for _ in range(30):
                roomy.call("PUT", f"/v1/snapshots/0?model_version={'0' * 250}")
        assert sum(counted(each, "study_conducted") for each in (*full, roomy)) == 0
        for replica in full:
            federation.kill(replica)
            federation.restart([replica])
            assert len(replica.get("/v1/audit?limit=3000")["entries"]) == 3000
        assert all(room_on(disk) > 1.5 * 2**20 for disk in disks[:2])


@in_namespaces
def test_replicas_whose_reserve_is_gone_still_start_and_erase(program, study, tmp_path):
    federation, disks = on_small_disks(program, study, tmp_path)
    replicas = federation.centers["area-1"]
    with federation.running():
        for snapshot in range(1, 6):
            federation.must_publish(snapshot)
        for replica, disk in zip(replicas, disks, strict=True):
            federation.kill(replica)
            with closing(sqlite3.connect(disk / "rows.db")) as rows:  # As a clean stop does, it removes the log.
                rows.execute("pragma wal_checkpoint(truncate)")
            (disk / "reserve").unlink()
            fill_disks([disk])
            replica.settings.write_text(replica.settings.read_text() + "\n[retention]\nsolution_hours = 0.0001\n")
            federation.restart([replica])
        wait_until(lambda: {each.call("GET", "/v1/solutions/4/area").status for each in replicas} == {410}, "4 is gone")
        assert {each.get("/v1/solutions/latest/area")["snapshot"] for each in replicas} == {5}


@in_namespaces
def test_a_flawed_submission_is_told_its_flaw_on_full_disks(program, study, tmp_path):
    federation, disks = on_small_disks(program, study, tmp_path)
    replica, readings = federation.replicas[0], federation.readings("area-1")
    with federation.running():
        fill_disks(disks)
        wait_until(lambda: replica.call("PUT", "/v1/advisory", b'{"every_cycle": true}').status == 507, "all are full")
        assert replica.try_submit(1, now(), readings, PATIENCE_S, "&model_version=unknown") == 400
        assert replica.try_submit(1, now(), b"nonsense", PATIENCE_S) == 400
        assert replica.try_submit(1, now(), readings, PATIENCE_S) == 507


@in_namespaces
def test_a_full_replica_that_lacks_solutions_serves_beside_a_dead_sibling(program, study, tmp_path):
    federation, disks = on_small_disks(program, study, tmp_path)
    sound, dead, full = federation.centers["area-1"]
    with federation.running():
        federation.must_publish(1)
        federation.await_in_step("area-1")
        before = set(disks[2].iterdir())
        fill_disks(disks[2:])
        ballast = set(disks[2].iterdir()) - before
        federation.must_publish(2)
        wait_until(lambda: full.call("GET", "/v1/solutions/2/area").status == 200, "it knows of the solution")
        federation.kill(dead, full)
        federation.start([full])

        def serves():
            with suppress(OSError):
                return {each.call("GET", "/v1/solutions/latest/area").status for each in (sound, full)} == {200}

        promised(within(30, serves), "the center serves nothing until the disk has room")
        assert "full" in full.call("GET", "/v1/health").json()["message"]
        for file in ballast:
            file.unlink()
        wait_until(full.is_healthy, "it has copied the rest")
        assert len(full.blobs()) == len(sound.blobs())


# A disk is also full when it has no inodes left. At a small center they run out before the bytes.

INODES = 200


def on_a_disk_with_few_inodes(program, study, folder):
    """Its first replica, with the settings beside the data, as `pack` has them."""
    federation = Deployment(program, study, folder, "--replicas", 1)
    disk = mount_disk(folder / "disk", f"size=1g,nr_inodes={INODES}")
    federation.replicas[0] = federation.pack("area-1", 0, disk / "machine")
    return federation, disk


@in_namespaces
def test_the_forecast_follows_the_inodes(program, study, tmp_path):
    federation, disk = on_a_disk_with_few_inodes(program, study, tmp_path)
    with federation.running():
        began_s, snapshot = time.monotonic(), 0
        while os.statvfs(disk).f_favail > INODES / 10:
            federation.must_publish(snapshot := snapshot + 1)
        taken_s, left_s = time.monotonic() - began_s, federation.replicas[0].metric("disk_left_seconds")
        promised(left_s < taken_s, f"90% of the inodes went in {taken_s:.0f} s; {left_s:.0f} s more are forecast")


@in_namespaces
def test_archive_makes_room_when_no_inode_is_left(program, study, tmp_path):
    federation, disk = on_a_disk_with_few_inodes(program, study, tmp_path)
    with federation.running():
        for snapshot in range(1, 6):
            federation.must_publish(snapshot)
    for number in range(os.statvfs(disk).f_favail):
        (disk / f"ballast-{number}").touch()

    result = program.run("archive", "--config", federation.replicas[0].settings, tmp_path / "archive", "--keep", 1)
    promised(result.returncode == 0 and os.statvfs(disk).f_favail > 0, result.stderr)


DEADLINE_S = 100
STALL_S = DEADLINE_S // 4
"""After which the next combiner steps in."""


@in_namespaces
def test_a_snapshot_whose_first_combiner_has_a_full_disk_is_published_at_once(program, tmp_path):
    """A replica whose disk has long been full holds up no snapshot. Four such in a row get one refused."""
    study = synth(program, tmp_path, "--areas 2 --buses 60 --ties 4 --contingencies 2")
    federation = Deployment(program, study, tmp_path, "--deadline", DEADLINE_S)
    federation.keep_data_in_memory()
    sound, _, full = federation.centers["area-1"]
    disk = mount_disk(Path(full.data_dir), "size=8m")
    with federation.running():
        federation.must_publish(latest := 100_000)
        stall_ledger(federation, full, sound, disk)

        snapshot = next(each for each in range(latest + 1, 2 * latest) if federation.in_order(each)[0] is full)
        federation.submit(snapshot, federation.one_per_center())
        outcome = sound.get(f"/v1/snapshots/{snapshot}?wait={STALL_S // 2}")
        promised(outcome["state"] == "published", f"after {STALL_S // 2} s it is {outcome}")


@in_namespaces
def test_a_disk_with_hours_left_has_a_warning(program, study, tmp_path):
    """`status` warns of a disk with under 14 days left."""
    federation = Deployment(program, study, tmp_path, "--replicas", 1)
    replica = federation.replicas[0]
    disk = mount_disk(Path(replica.data_dir).parent, "size=10g")
    with federation.running():
        for snapshot in range(1, 21):
            (disk / f"of-another-program-{snapshot}").write_bytes(bytes(2**20))
            federation.must_publish(snapshot)
            time.sleep(0.2)
        status = replica.get("/v1/status")
        assert status["disk"]["days_left"] < 14
        promised(any("disk" in warning for warning in status["warnings"]), (status["disk"], status["warnings"]))


def fill(disk, name):
    with pytest.raises(OSError, match="No space left"):
        (disk / name).write_bytes(bytes(shutil.disk_usage(disk).total))


@in_namespaces
def test_a_full_replica_starts_without_a_model_that_was_never_confirmed(program, study, tmp_path):
    """A model that got 507 is left on the one replica that had room. No start may wait for room for it."""
    federation = Deployment(program, study, tmp_path, "--deadline", 4)
    first, second, roomy = federation.centers["area-1"]
    disks = [mount_disk(Path(each.data_dir), "size=64m") for each in (first, second)]
    with federation.running():
        wait_until(lambda: len(first.blobs()) == len(second.blobs()) == len(roomy.blobs()), "all have the model")
        for disk in disks:
            fill(disk, "ballast")
        before = len(roomy.blobs())
        outages = "".join((roomy.folder / "contingencies.csv").read_text().splitlines(True)[:2]) + "end,,\n"
        (roomy.folder / "contingencies.csv").write_text(outages)
        assert roomy.call(*roomy.post_model(roomy.model())).status == 507
        wait_until(lambda: len(roomy.blobs()) > before, "one replica has the model")

        federation.kill(first)
        federation.start([first])
        promised(within(15, first.is_healthy), "the full replica does not become healthy")
