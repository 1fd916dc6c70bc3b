"""The commands with which operators found and keep a federation."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment, with_rows
from namespaces import in_namespaces
from tiny import DcLine, Network

import tieline
from harness.federation import split

# `federate` finds a DC line whose ends do not match, before every snapshot is refused for it.

LINE, STATUS, FROM_END = 0, 4, 6


def federate(program, folder, changes, edit_card=lambda text: text):
    """`changes` are to the second center's terminal, by column."""
    made = split(program, Network(dc_lines=[DcLine(1, 2, 20)]).write(folder / "study"), folder / "split")

    def change(terminals):
        terminals[0][:] = [changes.get(column, cell) for column, cell in enumerate(terminals[0])]

    for number in 1, 2:
        model = made.folder / f"centers/area-{number}/model.m"
        if number == 2:
            model.write_text(with_rows(model.read_text(), "dc_terminal", change))
        names = "--name", f"area-{number}", "--id", number, "--replica", f"127.0.0.1:{7000 + 2 * number}"
        program.succeed("init", folder / "own", *names, "--model", model)
    cards = sorted(folder.glob("own/centers/*/card.toml"))
    cards[1].write_text(edit_card(cards[1].read_text()))
    return program.run("federate", *cards)


@pytest.mark.parametrize(
    ("changes", "fault"),
    [
        ({}, ""),
        ({STATUS: "0"}, ""),
        ({LINE: "9"}, "DC line 9: area-2 declares it, and area-1 does not"),
        ({FROM_END: "1"}, "DC line 1: area-1 and area-2 both claim the from end"),
    ],
)
def test_the_ends_of_a_dc_line_are_compared(program, tmp_path, changes, fault):
    result = federate(program, tmp_path, changes)
    assert (result.returncode, fault in result.stderr) == (2 if fault else 0, True), result.stderr


def test_a_card_of_an_earlier_version_is_not_taken_to_lack_them(program, tmp_path):
    def as_of_0_4_0(text):
        return re.sub(r"lists_dc_lines.*\n", "", text).partition("[[dc_lines]]")[0]

    assert federate(program, tmp_path, {}, as_of_0_4_0).returncode == 0


# The operator's commands, on settings and folders that are sound but less usual.


def alone(program, tmp_path):
    return Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)


@in_namespaces
def test_a_replica_that_listens_at_all_addresses_is_called_by_its_host(program, tmp_path):
    federation = alone(program, tmp_path)
    replica = federation.replicas[0]
    port = replica.url.rpartition(":")[2]
    replica.set("http", f"0.0.0.0:{port}")
    try:
        program.succeed("up", federation.folder, "--timeout", 10)
        assert json.loads((federation.folder / "nodes.json").read_text())[0]["url"] == f"https://127.0.0.1:{port}"
        assert "area-1/0, healthy" in program.succeed("status", replica.folder)
        with tieline.Client.from_folder(replica.folder, patience_s=5) as client:
            assert client.status()["healthy"]
    finally:
        program.run("down", federation.folder)


def test_an_archive_made_with_a_copy_of_the_settings_is_served_and_verifies(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica, archive = federation.replicas[0], tmp_path / "archive"
        for snapshot in (1, 2, 3):
            federation.must_publish(snapshot)
        copy = shutil.copy(replica.settings, replica.folder / "nightly.toml")
        program.succeed("archive", "--config", copy, archive, "--keep", 1)
        federation.kill(replica)
        federation.restart([replica])
        assert replica.get("/v1/solutions/1/area")
        assert "solution 2 has the digest" in program.succeed("verify", "--config", copy, "--data", archive)


def test_a_backup_from_before_the_first_solution_verifies(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica, backup = federation.replicas[0], tmp_path / "backup"
        program.succeed("backup", "--config", replica.settings, backup)
    verify = "verify", "--config", replica.settings, "--data", backup
    assert "The backup has the records and blobs" in program.succeed(*verify)
    for blob in backup.glob("blobs/*/*"):
        blob.unlink()
    assert program.run(*verify).returncode == 1


@in_namespaces
def test_a_stopped_folder_is_backed_up_from_a_read_only_mount(program, tmp_path):
    with alone(program, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
        program.succeed("down", federation.folder)
    assert not Path(replica.data_dir, "rows.db-wal").exists()
    subprocess.run(["mount", "--bind", "-o", "ro", federation.folder, federation.folder], check=True)
    assert "1 solutions" in program.succeed("backup", "--config", replica.settings, tmp_path / "backup")
    program.succeed("verify", "--config", replica.settings)


def test_approve_soon_leaves_a_paused_replica(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        federation.replicas[0].pause()
        command = [program.path, "approve", federation.center_folder("area-1"), draft, "--dry-run"]
        subprocess.run(command, check=True, timeout=25)


# docs/joining.md to the letter, with a folder for each machine and an operator's folder that no replica sees.


class Guide:
    """area-1's operator. Each center's operator has the same `FED` here, and none of the replicas writes to it."""

    def __init__(self, federation):
        self.federation, self.program = federation, federation.program
        self.center, self.cards = federation.center_folder("area-1"), write_cards(federation)
        self.own, self.steps, self.snapshot = federation.centers["area-1"], 0, 0
        self.addresses = free_addresses()

    def new_path(self):
        self.steps += 1
        return self.federation.folder.with_name(f"step-{self.steps}")

    def amend(self, new_replicas=()):
        draft = self.new_path()
        self.program.succeed(*draft_command(self.federation, self.cards, draft))
        *first, last = self.federation.centers
        for center in first:
            assert approve(self.federation, center, draft).returncode == 0
        for index in new_replicas:
            replica = self.federation.pack("area-1", index, machine := self.new_path())
            shutil.copy(draft, machine / "federation.toml")
            self.federation.replicas = [each for each in self.federation.replicas if each not in self.own[index:][:1]]
            self.federation.replicas.append(replica)
            self.own[index : index + 1] = [replica]
            self.federation.start([replica])
        assert approve(self.federation, last, draft).returncode == 0
        await_adoption(draft, self.federation.replicas)
        self.publish()

    def install_keys_in_turn(self, replicas):
        for replica in replicas:
            packed = self.federation.pack("area-1", replica.replica, self.new_path())
            shutil.copytree(packed.folder / "keys", replica.folder / "keys", dirs_exist_ok=True)
            self.federation.kill(replica)
            replica.token = packed.token
            self.federation.restart([replica])
        self.publish()

    def publish(self, through=0):
        self.snapshot += 1
        others = [self.federation.centers[center][0] for center in ("area-2", "area-3")]
        self.federation.must_publish(self.snapshot, [self.own[through], *others])


@pytest.fixture
def guide(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders(*federation.centers)
    with federation.running():
        yield Guide(federation)


def test_a_center_changes_its_authority_twice_and_shuts_out_a_machine(program, guide):
    dropped = []
    for _ in range(2):
        dropped.append((guide.center / "keys/authority.pem").read_text().strip())
        program.succeed("renew", guide.center, "--authority")
        guide.amend()
        program.succeed("renew", guide.center)
        guide.install_keys_in_turn(guide.own)
        program.succeed("renew", guide.center, "--drop-old-authority")
        guide.amend()
    program.succeed("retire", guide.center, 1)
    program.succeed("renew", guide.center, "--tokens")
    guide.install_keys_in_turn([guide.own[index] for index in (1, 0, 2)])

    in_force = guide.own[0].get("/v1/charter")["charter"]
    assert "revision = 4" in in_force and not any(authority in in_force for authority in dropped)
    assert guide.federation.charter.read_text() == in_force


@in_namespaces
def test_over_https_a_machine_that_was_off_for_the_whole_change_returns(program, study, tmp_path):
    host = "10.9.0.1"
    subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)
    (tmp_path / "hosts").write_text(host)
    federation = Deployment(program, study, tmp_path, "--hosts", tmp_path / "hosts")
    federation.move_to_own_folders(*federation.centers)
    with federation.running():
        guide = Guide(federation)
        *present, absent = guide.own
        federation.kill(absent)
        federation.replicas.remove(absent)
        program.succeed("renew", guide.center, "--authority")
        guide.amend()
        program.succeed("renew", guide.center)
        guide.install_keys_in_turn(present)
        program.succeed("renew", guide.center, "--drop-old-authority")
        guide.amend()

        federation.replicas.append(absent)
        guide.install_keys_in_turn([absent])
        guide.publish(through=2)
        program.succeed("retire", guide.center, 0)
        for folder in (guide.center, absent.folder):
            assert "certificate is retired" in program.run("status", folder).stdout
            with tieline.Client.from_folder(folder) as client:
                assert client.status()["healthy"]


def test_every_folder_finds_the_replicas_after_a_move_and_a_growth(program, guide):
    guide.federation.kill(guide.own[1])
    program.succeed("place", guide.center, 1, next(guide.addresses))
    guide.amend(new_replicas=[1])
    for index in (3, 4):
        program.succeed("place", guide.center, index, next(guide.addresses))
    guide.amend(new_replicas=[3, 4])
    machine = guide.own[0].folder
    warnings = json.loads(program.run("status", machine, "--json").stdout)["warnings"]
    assert not [warning for warning in warnings if "does not answer" in warning]

    guide.federation.kill(guide.own[0], guide.own[2])
    guide.publish(through=3)
    for command in ("status", "show", "alarms", "causes", "history", "study", "advisory", "token", "audit"):
        for folder in (machine, guide.center):
            program.succeed(command, folder)
    with tieline.Client.from_folder(machine) as client:
        assert client.status()["healthy"]
    packed = guide.federation.pack("area-1", 0, guide.new_path())
    assert "revision = 2" in (packed.folder.parents[1] / "federation.toml").read_text()


def test_pack_takes_an_outage_list_whose_name_has_another_letter_case(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    center = federation.center_folder("area-1")
    listed = (center / "contingencies.csv").rename(center / "Contingencies.CSV")
    assert (federation.pack("area-1", 0, tmp_path / "machine").folder / listed.name).read_text() == listed.read_text()
