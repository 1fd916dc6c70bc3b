"""The drill of the manual: a center loses its primary site, and its backup site takes over."""

import shutil
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from deployment import Deployment, Installed, synth
from namespaces import in_namespaces
from open_bugs import promised, within

from harness.replica import wait_until
from history import machines


class Placed(Installed):
    """On one of the machines that its name stands for."""

    def __init__(self, program, settings, machine):
        super().__init__(program, settings)
        self.index = machine
        self.command = ["nsenter", f"--net=/run/netns/m{machine}", *self.command]

    def connect(self):
        connection = super().connect()
        connection._create_connection = lambda to, *more: socket.create_connection(
            (machines.address(self.index), to[1]), *more
        )
        return connection


class TwoSites(Deployment):
    def __init__(
        self, program, folder, centers=3, replicas=3, settings="", sizes="--buses 90 --ties 6 --contingencies 6"
    ):
        hosts, primaries = centers * replicas, replicas // 2 + 1
        machines.build_network(hosts + primaries)
        (folder / "hosts").write_text("".join(f"host-{index}\n" for index in range(hosts)))
        names = "".join(f"{machines.address(index)} host-{index % hosts}\n" for index in range(hosts + primaries))
        (folder / "etc-hosts").write_text(names)
        subprocess.run(["mount", "--bind", folder / "etc-hosts", "/etc/hosts"], check=True)
        study = synth(program, folder, f"--areas {centers} {sizes}")
        super().__init__(program, study, folder, "--hosts", folder / "hosts", "--replicas", replicas)
        for place, each in enumerate(self.replicas):
            machine = int(each.url.split("host-")[1].split(":")[0])
            self.replicas[place] = Placed(program, each.settings, machine)
        self.primary, self.backup = self.centers["area-1"][:primaries], self.centers["area-1"][-1]
        for replica in self.centers["area-1"]:
            replica.set("backup_replicas", list(range(primaries, replicas)))
            replica.settings.write_text(replica.settings.read_text() + settings)
        self.standbys = [
            self.pack_for(hosts + each.index, each, folder / f"standby-{each.index}", "--standby")
            for each in self.primary
        ]

    def down(self):
        self.kill(*self.replicas, *self.standbys)

    def pack_for(self, machine, replica, folder, *options):
        self.program.succeed("pack", self.center_folder("area-1"), replica.replica, folder, *options)
        return Placed(self.program, folder / f"centers/area-1/replica-{replica.replica}.toml", machine)

    def part(self, these, those):
        machines.cut(pair for one in these for other in those for pair in ((one, other), (other, one)))

    def cut_off_the_primary(self):
        self.part(self.primary, [each for each in self.replicas + self.standbys if each not in self.primary])

    def take_over(self, *options):
        return self.program.run("takeover", self.center_folder("area-1"), *options)

    def publish_from_the_backup(self, snapshot):
        self.must_publish(snapshot, [self.backup, *self.one_per_center()[1:]])

    def await_readiness(self):
        wait_until(lambda: "nothing is lost" in self.take_over("--dry-run").stdout, "the backup site is in step")


def status_of_latest(replica):
    with suppress(OSError):
        return replica.call("GET", "/v1/solutions/latest").status


@pytest.mark.parametrize("fate", ["dead", "paused", "cut off"])
@in_namespaces
def test_the_backup_site_takes_over_with_nothing_lost(program, tmp_path, fate):
    with TwoSites(program, tmp_path).running() as sites:
        sites.start(sites.standbys)
        sites.must_publish(1)
        sites.await_readiness()
        assert "nothing to take over" in sites.take_over().stderr
        before = sites.backup.get("/v1/solutions/1/area")["buses"]
        if fate == "dead":
            sites.kill(*sites.primary)
        elif fate == "paused":
            for replica in sites.primary:
                replica.pause()
        else:
            sites.cut_off_the_primary()

        taken = sites.take_over()
        assert taken.returncode == 0, taken.stdout + taken.stderr
        assert "has shut out area-1/0, area-1/1" in taken.stdout
        assert "nothing is lost" in taken.stdout
        if fate == "cut off":
            assert [status_of_latest(each) for each in sites.primary] == [503, 503]
        sites.publish_from_the_backup(2)
        wait_until(sites.standbys[0].is_healthy, "the standby has copied everything")
        assert sites.standbys[0].get("/v1/solutions/1/area")["buses"] == before

        sites.part([], [])
        for replica in sites.primary:
            if fate == "dead":
                sites.start([replica])
            else:
                replica.resume()
        assert within(90, lambda: all(each.has_ended() for each in sites.primary))
        assert not any(each.has_ended() for each in sites.standbys)
        sites.publish_from_the_backup(3)


@in_namespaces
def test_a_ledger_with_a_takeover_is_verified_backed_up_and_restored(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.start(sites.standbys)
        sites.must_publish(1)
        sites.await_readiness()
        sites.kill(*sites.primary)
        assert sites.take_over().returncode == 0
        sites.publish_from_the_backup(2)
        wait_until(lambda: all(each.is_healthy() for each in sites.standbys), "the standbys have copied everything")
        for number, replica in enumerate((sites.backup, sites.standbys[0], sites.centers["area-2"][0])):
            settings, copy = ("--config", replica.settings), tmp_path / f"backup-{number}"
            for snapshot in (1, 2):
                assert "chain holds" in program.succeed("verify", *settings, snapshot)
            program.succeed("backup", *settings, copy)
            sites.kill(replica)
            shutil.rmtree(replica.data_dir)
            program.succeed("restore", *settings, copy)
            sites.restart([replica])
            assert replica.get("/v1/solutions/latest")["solution"]["snapshot"] == 2
        sites.publish_from_the_backup(3)


@in_namespaces
def test_a_takeover_needs_one_standby_that_can_serve(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.must_publish(1)
        wait_until(lambda: "no standby waits" in sites.take_over("--dry-run").stderr, "the drill tells")
        sites.start(sites.standbys[1:])
        sites.await_readiness()
        sites.cut_off_the_primary()
        assert sites.take_over().returncode == 0
        sites.publish_from_the_backup(2)


@in_namespaces
def test_a_standby_whose_certificate_expires_says_so_and_ends(program, tmp_path):
    sites = TwoSites(program, tmp_path)
    program.succeed("renew", sites.center_folder("area-1"), "--hours", 0.002)
    standby = sites.pack_for(sites.standbys[0].index, sites.primary[0], tmp_path / "short", "--standby")
    ended = subprocess.run(standby.command, capture_output=True, text=True, timeout=90)
    assert ended.returncode != 0
    assert "certificate has expired" in ended.stderr


@in_namespaces
def test_the_drill_tells_of_standbys_that_were_packed_before_a_renewal(program, tmp_path):
    sites = TwoSites(program, tmp_path)
    program.succeed("renew", sites.center_folder("area-1"))
    with sites.running():
        sites.start(sites.standbys)
        sites.must_publish(1)
        is_ready = within(30, lambda: "nothing is lost" in sites.take_over("--dry-run").stdout)
        promised(not is_ready, "the drill passes with standbys whose certificates are retired")
        assert all(each.has_ended() and "is retired" in sites.log(each) for each in sites.standbys)


@in_namespaces
def test_a_backup_site_that_lags_says_what_it_would_lose_and_the_primary_can_be_used_again(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        sites.start(sites.standbys)
        sites.must_publish(1)
        sites.await_readiness()
        sites.part(sites.primary, [sites.backup])
        sites.must_publish(2)
        assert sites.backup.get("/v1/solutions/latest?allow_stale=true")["solution"]["snapshot"] == 1
        sites.kill(*sites.primary)  # The cut stays, or their kernels would still deliver what they had sent.

        refused = sites.take_over()
        assert refused.returncode != 0
        assert "part of solution 2 would be lost" in refused.stdout, refused
        assert not sites.backup.get("/v1/takeover")["vacant"]
        assert sites.take_over("--accept-loss").returncode == 0
        sites.part([], [])
        sites.publish_from_the_backup(3)
        assert within(60, lambda: "lost its part of solution 2" in str(sites.backup.get("/v1/status")["warnings"]))

        old = sites.primary[0]
        wait_until(lambda: all(each.is_healthy() for each in sites.standbys), "the standbys have copied everything")
        sites.kill(sites.standbys[0])
        shutil.rmtree(Path(old.data_dir))
        sites.start([old])
        assert within(60, old.has_ended), "an emptied folder does not make it another machine"
        assert "has shut this machine out" in sites.log(old)
        sites.standbys[0] = sites.pack_for(old.index, old, tmp_path / "again")
        sites.restart(sites.standbys[:1])
        sites.publish_from_the_backup(4)


@in_namespaces
def test_up_does_not_call_a_waiting_standby_healthy(program, tmp_path):
    with TwoSites(program, tmp_path).running() as sites:
        on_its_machine, folder = sites.standbys[0].command[:2], tmp_path / "standby-0"
        started = subprocess.run(
            [*on_its_machine, program.path, "up", folder, "--timeout", "20"],
            capture_output=True,
            text=True,
            check=False,
        )
        assert "Replicas started: 1" in started.stdout, started
        promised("All are healthy" not in started.stdout, "it has asked the primary's replica of that name")
        assert (started.returncode, "area-1/0 is a standby" in started.stdout) == (0, True), started
        program.succeed("down", folder)


@in_namespaces
def test_a_backup_site_of_two_replicas_takes_over_with_one(program, tmp_path):
    with TwoSites(program, tmp_path, replicas=5).running() as sites:
        sites.start(sites.standbys)
        sites.must_publish(1)
        sites.await_readiness()
        sites.kill(*sites.primary, sites.centers["area-1"][3])
        wait_until(lambda: sites.backup.call("POST", "/v1/takeover?accept_loss=true").status == 200, "it takes over")
        promised(within(45, sites.backup.is_healthy), "four of five replicas run, and do not serve")
        sites.publish_from_the_backup(2)


@in_namespaces
def test_the_drill_promises_no_takeover_that_two_centers_cannot_record(program, tmp_path):
    with TwoSites(program, tmp_path, centers=2).running() as sites:
        sites.start(sites.standbys)
        sites.must_publish(1)
        if within(20, lambda: sites.take_over("--dry-run").returncode == 0):
            sites.kill(*sites.primary)
            promised(sites.take_over("--accept-loss").returncode == 0, "the dry run has passed, and the takeover fails")
