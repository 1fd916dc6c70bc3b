"""A replica moves to another machine, or only seems to."""

import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from deployment import Deployment, synth
from namespaces import in_namespaces
from open_bugs import promised, within
from spare_machine import configure, give_address_to_a_spare, link_directly, replaced_while_cut_off
from wide_area import WideArea

from harness.replica import wait_until


def test_a_link_to_a_new_disk_needs_no_absent_sibling(program, study, tmp_path):
    """A new data disk is no move, however it is attached. So its replica starts while a sibling is down."""
    federation = Deployment(program, study, tmp_path)
    replica, sibling, dead = federation.centers["area-1"]
    link = Path(replica.data_dir)

    def attach(disk):
        disk.mkdir()
        link.parent.mkdir(exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(disk)

    attach(tmp_path / "old-disk")
    with federation.running():
        federation.must_publish(1)
        federation.await_in_step("area-1")
        federation.kill(replica, dead)
        attach(tmp_path / "new-disk")
        federation.start([replica])
        promised(within(30, replica.is_healthy), "it waits for the absent sibling")
        federation.must_publish(2, [sibling, *federation.one_per_center()[1:]])


def test_a_backup_from_before_a_siblings_move_needs_no_absent_replica(program, study, tmp_path):
    """A replica that has moved waits for all its siblings once, and not again because one goes back to a backup."""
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


@in_namespaces
def test_latest_does_not_go_back_beside_a_replaced_machine(program, tmp_path):
    """A machine that was replaced while it was only cut off still makes a majority with the sibling at its site.

    So its replacement may not make another.
    """
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 6 --contingencies 3")
    with WideArea(program, study, tmp_path, "--deadline", 100).running() as federation:
        old, neighbour, far = center = federation.centers["area-1"]
        new = federation.pack("area-1", 0, tmp_path / "spare")
        new.command = ["nsenter", "--net=/run/netns/spare", *new.command]
        federation.must_publish(1)
        for replica in center:
            replica.get("/v1/solutions/latest")
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in center), "all are in step")

        federation.part([old, neighbour], federation.others(old, neighbour))
        link_directly(old, neighbour)
        give_address_to_a_spare(old)
        federation.part([neighbour], federation.others(neighbour))
        federation.start([new])

        def names_the_neighbour():
            with suppress(OSError):
                health = new.call("GET", "/v1/health").json()
                return "another machine" in health.get("message", "") and health["awaiting"] == ["area-1/1"]

        wait_until(lambda: new.is_healthy() or names_the_neighbour(), "the replacement has polled its siblings")
        promised(not within(5, new.is_healthy), "both sides of the cut have a majority")
        assert far.call("GET", "/v1/solutions/latest").status == 503
        assert neighbour.get("/v1/solutions/latest")["solution"]["snapshot"] == 1

        configure(["link del site"], f"m{neighbour.index}")
        federation.part([], [])
        wait_until(new.is_healthy, "every sibling has fenced the old process")
        federation.must_publish(2, [far, *federation.one_per_center()[1:]])
        assert neighbour.get("/v1/solutions/latest")["solution"]["snapshot"] == 2


def test_two_of_three_serve_after_a_power_cut_long_after_a_restore(program, study, tmp_path):
    """A loss that a start with all replicas has accepted must not hold up later starts."""
    with Deployment(program, study, tmp_path).running() as federation:
        first, _, third = center = federation.centers["area-1"]
        federation.must_publish(1)
        for replica in center:
            replica.get("/v1/solutions/1/area")
            backup = "backup", "--config", replica.settings, tmp_path / f"backup-{replica.replica}"
            wait_until(lambda backup=backup: program.run(*backup).returncode == 0, "the replica has a whole backup")
        federation.must_publish(2)

        federation.wipe(*center)
        for replica in center:
            program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        federation.restart(center)
        for snapshot in (3, 4, 5):
            federation.must_publish(snapshot, federation.one_per_center(snapshot))
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in center), "all are in step")

        federation.kill(*center)
        federation.start([first, third])
        promised(within(20, lambda: first.is_healthy() and third.is_healthy()), first.call("GET", "/v1/health"))


# A replaced machine that restarts itself was started by nobody, so it leaves the seat to its successor.


def await_start(federation, old, cause):
    starts = federation.log(old).count("event=started")  # The two machines share a log.
    cause()
    wait_until(lambda: federation.log(old).count("event=started") > starts, "it has started")


def wipe_under_it(federation, old, to):
    await_start(federation, old, lambda: shutil.move(old.data_dir, to))


@in_namespaces
def test_it_exits_though_it_has_restarted_twice(program, tmp_path):
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        wipe_under_it(federation, old, tmp_path / "removed")
        wipe_under_it(federation, old, tmp_path / "removed again")


@in_namespaces
def test_it_exits_though_it_has_restarted_for_hours(program, tmp_path):
    """It is handed what 4,096 restarts would have left."""
    with replaced_while_cut_off(program, tmp_path) as (federation, old):
        wipe_under_it(federation, old, tmp_path / "removed")
        handed = dict(each.partition("=")[::2] for each in Path(f"/proc/{old.pid}/environ").read_text().split("\0"))
        lineage = " ".join([handed["TIELINE_LINEAGE"], *map(str, range(1, 4097))])
        federation.kill(old)
        await_start(federation, old, lambda: federation.start([old], os.environ | {"TIELINE_LINEAGE": lineage}))
        wipe_under_it(federation, old, tmp_path / "removed again")
