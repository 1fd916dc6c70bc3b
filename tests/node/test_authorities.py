"""A center changes its certificate authority while replicas are away."""

import shutil

from amendments import amend, approve, await_adoption, change_authority, draft_command, write_cards
from deployment import Deployment, synth
from open_bugs import promised, within
from shims import build_shim
from tiny import Network

from harness.replica import wait_until

# Every replica takes a new charter by itself, also if its whole center was down.


def change_the_other_authorities_without(away, federation, draft):
    """Its replicas approve, and are then down until the others have certificates from their new authorities."""
    program, changing = federation.program, [center for center in federation.centers if center != away]
    rest = [replica for replica in federation.replicas if replica.center != away]
    federation.must_publish(1)
    cards = write_cards(federation)
    for center in changing:
        program.succeed("renew", federation.center_folder(center), "--authority")
    program.succeed(*draft_command(federation, cards, draft))
    assert approve(federation, away, draft).returncode == 0
    federation.kill(*federation.centers[away])
    for center in changing:
        assert approve(federation, center, draft).returncode == 0
    await_adoption(draft, rest)
    for center in changing:
        program.succeed("renew", federation.center_folder(center))
    federation.kill(*rest)
    federation.restart(rest)


def test_a_center_that_was_down_learns_of_the_new_authorities_of_all_others(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-3")
    with federation.running():
        change_the_other_authorities_without("area-3", federation, tmp_path / "next.toml")
        federation.start(away := federation.centers["area-3"])
        promised(within(8, away[0].is_healthy), "it refuses every peer's certificate")
        await_adoption(tmp_path / "next.toml", away)
        federation.must_publish(2)


def test_such_a_center_serves_once_it_is_given_the_adopted_charter(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-3")
    with federation.running():
        change_the_other_authorities_without("area-3", federation, draft := tmp_path / "next.toml")
        for replica in (away := federation.centers["area-3"]):
            shutil.copy(draft, replica.folder.parents[1] / "federation.toml")
        federation.start(away)
        await_adoption(draft, away)
        federation.must_publish(2)


# Every replica takes a new charter by itself, also one that was down.


def test_a_replica_that_missed_a_change_of_authority_serves_with_its_new_keys(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-1")

    def install_new_keys(replica):
        packed = federation.pack("area-1", replica.replica, tmp_path / f"renewed-{replica.replica}")
        shutil.copytree(packed.folder / "keys", replica.folder / "keys", dirs_exist_ok=True)

    with federation.running():
        *present, absent = federation.centers["area-1"]
        federation.kill(absent)
        center, cards = federation.center_folder("area-1"), write_cards(federation)
        program.succeed("renew", center, "--authority")
        amend(federation, cards, tmp_path / "next.toml", [each for each in federation.replicas if each is not absent])
        program.succeed("renew", center)
        for replica in present:
            install_new_keys(replica)
            federation.kill(replica)
            federation.restart([replica])
        federation.must_publish(1)

        install_new_keys(absent)
        federation.start([absent])
        within(25, lambda: absent.is_healthy() or "was not issued" in federation.log(absent))
        promised(within(5, absent.is_healthy), federation.log(absent).splitlines()[-1])


def test_old_keys_never_bring_back_an_authority_that_the_charter_lacks(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    center, old = federation.center_folder("area-1"), federation.pack("area-1", 0, tmp_path / "machine")
    cards = write_cards(federation)
    federation.charter.unlink()
    for options in (["--authority"], [], ["--drop-old-authority"]):
        program.succeed("renew", center, *options)
    program.succeed("federate", *cards, "--out", federation.charter)
    shutil.copy(federation.charter, tmp_path / "machine")
    assert "was not issued" in program.run("node", "--config", old.settings).stderr


def test_two_centers_come_back_though_neither_can_record_an_approval_alone(program, tmp_path):
    """A federation comes back from backups that are older than a center's authority, by amending again."""
    study = synth(program, tmp_path, "--areas 2 --buses 80 --ties 4 --contingencies 6")
    with Deployment(program, study, tmp_path).running() as federation:
        federation.must_publish(1)
        backed_up, draft = federation.one_per_center(), tmp_path / "next.toml"
        for replica in backed_up:
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        change_authority(federation, "area-1", draft, federation.replicas)

        federation.wipe(*federation.replicas)
        for replica in backed_up:
            assert program.run("restore", "--config", replica.settings, tmp_path / replica.center).returncode == 0
        shutil.copy(tmp_path / "area-1/federation.toml", federation.charter)
        federation.start(federation.replicas)

        approval = approve(federation, "area-2", draft)
        promised(approval.returncode == 0, approval.stderr)
        assert approve(federation, "area-1", draft).returncode == 0
        await_adoption(draft, federation.replicas)
        assert federation.replicas[1].get("/v1/solutions/1/area")
        federation.must_publish(2)


def test_retire_and_renew_work_once_the_new_authority_is_adopted(program, study, tmp_path):
    """A change of authority must go through where the operator's folder is on none of the replicas' machines."""
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders(*federation.centers)
    with federation.running():
        center, cards = federation.center_folder("area-1"), write_cards(federation)
        program.succeed("renew", center, "--authority")
        amend(federation, cards, tmp_path / "next.toml")

        results = [program.run("retire", center, 1), program.run("renew", center)]
        promised(all(result.returncode == 0 for result in results), [result.stderr for result in results])


def test_a_key_is_retired_while_a_new_authority_awaits_adoption(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    center, (sibling, stolen, _) = federation.center_folder("area-1"), federation.centers["area-1"]
    with federation.running():
        program.succeed("renew", center, "--authority")
        program.succeed("retire", center, 1)
        wait_until(lambda: not sibling.get("/v1/status")["centers"][0]["replicas_connected"][1], "it is cut off")
        federation.kill(stolen)
        federation.replicas[1] = federation.pack("area-1", 1, tmp_path / "spare")
        federation.restart([federation.replicas[1]])


SLOW_TO_WRITE_CHARTERS = """
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  if (memmem(bytes, count, "BEGIN CERTIFICATE", 17)) usleep(200000);
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"""


def test_a_confirmed_approval_is_on_a_slow_disk_too(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders("area-3")
    away, slow = federation.centers["area-3"], ["env", f"LD_PRELOAD={build_shim(SLOW_TO_WRITE_CHARTERS, tmp_path)}"]
    for replica in away:
        replica.command = [*slow, *replica.command]
    with federation.running():
        change_the_other_authorities_without("area-3", federation, tmp_path / "next.toml")
        for replica in away:
            replica.command = replica.command[len(slow) :]
        federation.start(away)
        promised(within(20, away[0].is_healthy), "it refuses every peer's certificate")
