"""Standbys and restored disks are a majority of new disks. They erase nothing, and the old site grants nothing."""

import secrets
import shutil
import subprocess
from pathlib import Path

import pytest
from deployment import Deployment
from namespaces import in_namespaces, mount_disk
from open_bugs import open_bug, promised, within
from studying import counted
from test_two_sites import TwoSites

from harness.replica import at_once, wait_until
from history import machines

FEW_SOLUTIONS = "\n[retention]\nsolution_gb = 0.00003\n"
LAST = 16


def archive(program, replicas, folder):
    for replica in replicas:
        wait_until(lambda each=replica: each.call("GET", "/v1/health?synced=true").status == 200, "it is synced")
        program.succeed("archive", "--config", replica.settings, folder / f"archive-{replica.replica}", "--keep", 1)


def publish_and_archive(federation, folder):
    for snapshot in range(1, LAST + 1):
        federation.must_publish(snapshot)
        archive(federation.program, federation.centers["area-1"], folder)


def erased_at(replica):
    return [each for each in range(1, LAST) if replica.call("GET", f"/v1/solutions/{each}/area").status == 410]


def publish_until_the_limit_acts(federation, through, judges):
    """Once it has erased a newer solution, it has passed over all the older ones."""
    for snapshot in range(LAST + 1, 2 * LAST):
        federation.must_publish(snapshot, through)
    wait_until(lambda: any(counted(each, "solution_expired") for each in judges), "the limit acts")


def lose_the_primary(sites):
    sites.start(sites.standbys)
    sites.await_readiness()
    sites.kill(*sites.primary)
    taken = sites.take_over()
    assert "nothing is lost" in taken.stdout, taken
    assert "only copy" in taken.stdout


def await_health(replicas):
    wait_until(lambda: all(each.is_healthy() for each in replicas), "all are healthy")


@in_namespaces
def test_machines_without_archives_keep_what_was_archived_after_a_takeover_and_going_back(program, tmp_path):
    with TwoSites(program, tmp_path, settings=FEW_SOLUTIONS).running() as sites:
        publish_and_archive(sites, tmp_path)
        lose_the_primary(sites)
        await_health(sites.standbys)
        for place, old in enumerate(sites.primary):
            sites.kill(sites.standbys[place])
            sites.standbys[place] = sites.pack_for(old.index, old, tmp_path / f"again-{place}")
            sites.restart([sites.standbys[place]])
        center = [sites.backup, *sites.standbys]
        publish_until_the_limit_acts(sites, [sites.backup, *sites.one_per_center()[1:]], center)
        sites.kill(sites.backup)
        assert [erased_at(each) for each in sites.standbys] == [[], []]


@pytest.mark.parametrize("is_running", [True, False], ids=["while they run", "once stopped"])
def test_restored_disks_without_archives_keep_what_was_archived(program, study, tmp_path, is_running):
    federation = Deployment(program, study, tmp_path)
    center = federation.centers["area-1"]
    with federation.running():
        for snapshot in range(1, LAST + 1):
            federation.must_publish(snapshot)
        for replica in center:
            wait_until(lambda each=replica: each.call("GET", "/v1/health?synced=true").status == 200, "it is synced")
        if not is_running:
            federation.kill(*center)
        for replica in center:
            settings, folder = ("--config", replica.settings), tmp_path / f"archive-{replica.replica}"
            program.succeed("archive", *settings, folder, "--keep", 1)
            program.succeed("backup", *settings, tmp_path / f"backup-{replica.replica}")
        federation.wipe(*center)
        for replica in center:
            replica.settings.with_suffix(".archive").unlink()
            replica.settings.write_text(replica.settings.read_text() + "\n[retention]\nsolution_hours = 0.0001\n")
            program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        federation.restart(center)
        publish_until_the_limit_acts(federation, (), center)
        assert [erased_at(each) for each in center] == [[], [], []]


@in_namespaces
def test_standbys_do_not_erase_by_a_limit_that_was_lifted_after_they_were_packed(program, tmp_path):
    sites = TwoSites(program, tmp_path, settings=FEW_SOLUTIONS)
    for replica in sites.centers["area-1"]:
        replica.settings.write_text(replica.settings.read_text().replace(FEW_SOLUTIONS, ""))
    with sites.running():
        for snapshot in range(1, LAST + 1):
            sites.must_publish(snapshot)
        lose_the_primary(sites)
        await_health(sites.standbys)
        wait_until(
            lambda: erased_at(sites.backup) or all(counted(each, "expiry_not_agreed") > 3 for each in sites.standbys),
            "the standbys have tried to erase",
        )
        assert erased_at(sites.backup) == []


@in_namespaces
def test_standbys_leave_room_for_new_solutions_and_the_only_copy_is_named(program, tmp_path):
    sites = TwoSites(program, tmp_path, sizes="--buses 6000 --ties 30 --contingencies 100")
    with sites.running():
        snapshot = 0
        while sum(each.stat().st_size for each in sites.backup.blobs()) < 14 << 20:
            sites.must_publish(snapshot := snapshot + 1)
        disks = [mount_disk(Path(each.data_dir).parent, "size=14m") for each in sites.standbys]
        lose_the_primary(sites)
        for standby in sites.standbys:
            wait_until(lambda each=standby: b"too full" in each.call("GET", "/v1/health").body, "it stops copying")
        for later in range(snapshot + 1, snapshot + 6):
            sites.publish_from_the_backup(later)
        assert "only copy" in str(sites.backup.get("/v1/status")["warnings"])

        for disk in disks:
            subprocess.run(["mount", "-o", "remount,size=100m", disk], check=True)
        await_health(sites.standbys)
        assert within(30, lambda: "only copy" not in str(sites.backup.get("/v1/status")["warnings"]))


@in_namespaces
def test_an_archive_out_of_reach_is_a_loss(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.start(sites.standbys)
        for snapshot in (1, 2):
            sites.must_publish(snapshot)
        archive(program, [sites.backup], tmp_path)
        sites.await_readiness()
        sites.kill(*sites.primary)
        (tmp_path / "archive-2").rename(tmp_path / "away")
        refused = sites.take_over()
        assert refused.returncode != 0
        assert "archive is out of reach" in refused.stdout, refused


@in_namespaces
def test_the_old_site_takes_no_token_that_the_new_one_has_withdrawn(program, tmp_path):
    token = "a" * 40

    def status_at(replica):
        return replica.call("GET", "/v1/solutions/1/case", headers={"Authorization": f"Bearer {token}"}).status

    with TwoSites(program, tmp_path).running() as sites:
        sites.start(sites.standbys)
        sites.must_publish(1)
        sites.backup.succeed("PUT", "/v1/tokens/anna?role=admin", token.encode())
        wait_until(lambda: all(status_at(each) == 200 for each in sites.primary), "the token works")
        sites.await_readiness()
        sites.cut_off_the_primary()
        sites.backup.succeed("POST", "/v1/takeover?accept_loss=true")
        sites.backup.succeed("DELETE", "/v1/tokens/anna")  # As soon as that is confirmed.
        assert [status_at(each) for each in sites.primary] == [503, 503]


@in_namespaces
def test_backups_from_before_a_takeover_start_in_newly_packed_folders(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.must_publish(1)
        center = sites.centers["area-1"]
        for replica in center:
            words = [*replica.command[:2], program.path, "backup", "--config", replica.settings]
            subprocess.run([*words, tmp_path / f"backup-{replica.replica}"], check=True)
        lose_the_primary(sites)
        sites.kill(sites.backup, *sites.standbys)
        sites.standbys = [sites.pack_for(each.index, each, tmp_path / f"again-{each.replica}") for each in center]
        for replica in sites.standbys:
            program.succeed("restore", "--config", replica.settings, tmp_path / f"backup-{replica.replica}")
        sites.restart(sites.standbys)
        assert sites.standbys[0].get("/v1/solutions/1/area")["buses"]


@pytest.mark.parametrize("dead", [0, 2], ids=["a primary replica", "the backup replica"])
def test_centers_with_two_sites_recover_from_a_power_cut(program, study, tmp_path, dead):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("backup_replicas", [2])
        replica.set("grace_s", 2)
    with federation.running():
        federation.must_publish(1)
        federation.down()
        left = [each for each in federation.replicas if each.replica != dead]
        federation.start(left)
        for name in federation.centers:
            folder = federation.center_folder(name)
            told = f"{name}/1 waits for {name}/{dead}. If"
            wait_until(
                lambda folder=folder, told=told: told in program.run("recover", folder).stdout or left[-1].is_healthy(),
                "it offers to go on",
            )
            program.run("recover", folder, "--accept-loss")
        await_health(left)
        federation.must_publish(2, [each for each in left if each.replica == 1])


@pytest.mark.parametrize("flaw", ["lacks protocol version", "cannot use the data folder"])
@in_namespaces
def test_a_standby_that_could_not_serve_ends_and_does_not_count(program, tmp_path, flaw):
    with TwoSites(program, tmp_path).running() as sites:
        standby = sites.standbys[0]
        if "protocol" in flaw:
            standby.set("newest_protocol", sites.backup.get("/v1/status")["protocol"]["active"] - 1)
        else:
            mount_disk(Path(standby.data_dir).parent, "size=1m,ro")
        ended = subprocess.run(standby.command, capture_output=True, text=True, timeout=90)
        assert flaw in ended.stderr
        wait_until(lambda: "no standby waits" in sites.take_over("--dry-run").stderr, "the drill tells")


@in_namespaces
def test_a_standby_follows_a_backup_replica_that_moves(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.start(sites.standbys[:1])
        sites.await_readiness()
        office, old = sites.center_folder("area-1"), sites.backup
        sites.kill(old)
        program.succeed("place", office, 2, f"host-{old.index}:21000")
        draft = tmp_path / "draft.toml"
        offices = [sites.center_folder(name) for name in sites.centers]
        for each in offices:
            program.succeed("card", each)
        program.succeed("federate", *(each / "card.toml" for each in offices), "--amend", sites.charter, "--out", draft)
        new = sites.pack_for(old.index, old, tmp_path / "moved")
        shutil.copy(draft, tmp_path / "moved/federation.toml")
        sites.standbys.append(new)
        sites.start([new])
        for each in offices:
            program.succeed("approve", each, draft)
        sites.await_readiness()


@open_bug("takeover-time-grows-with-the-history")
@in_namespaces
def test_a_takeover_does_not_wait_for_the_audit_log_to_be_copied(program, tmp_path):
    def lengthen_the_log(replica):
        for _ in range(8000):
            replica.call("PUT", f"/v1/snapshots/0?measured_at={secrets.token_hex(100)}")

    with TwoSites(program, tmp_path).running() as sites:
        at_once(sites.primary, lengthen_the_log)
        sites.start(sites.standbys)
        sites.await_readiness()
        sites.kill(*sites.primary)
        for standby in sites.standbys:  # The log then takes over a minute.
            link = f"ip saddr {machines.address(sites.backup.index)} ip daddr {machines.address(standby.index)}"
            subprocess.run(["nft", f"add rule ip faults loss {link} limit rate over 20 kbytes/second drop"], check=True)
        sites.backup.succeed("POST", "/v1/takeover?accept_loss=true")
        promised(within(30, sites.backup.is_healthy), "the standbys serve only once they have every entry")
