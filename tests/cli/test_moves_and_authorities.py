"""The commands that move a center's replicas or change its authority."""

import json
import shutil
import subprocess
import tomllib

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from growth import grow, place, start_new_replica
from namespaces import in_namespaces
from open_bugs import within
from tiny import Network

import tieline
from harness.replica import PATIENCE_S


def adopt(federation, draft):
    for center in reversed(federation.centers):
        is_approved = within(PATIENCE_S, lambda center=center: approve(federation, center, draft).returncode == 0)
        assert is_approved, f"{center} cannot approve"
    await_adoption(draft, federation.replicas)


def move_the_first(federation, folder):
    cards, draft = write_cards(federation), folder / "moved.toml"
    federation.kill(federation.replicas[0])
    assert place(federation, 0).returncode == 0
    federation.program.succeed(*draft_command(federation, cards, draft))
    new = federation.replicas[0] = federation.pack("area-1", 0, folder / "moved")
    shutil.copy(draft, folder / "moved/federation.toml")
    federation.start([new])
    adopt(federation, draft)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def test_among_three_centers_one_of_two_replicas_moves(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 2)
    federation.move_to_own_folders("area-1")
    with federation.running():
        move_the_first(federation, tmp_path)
        federation.must_publish(1)


def test_one_of_a_pair_is_told_to_grow_first_and_that_works(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 2)
    federation.move_to_own_folders("area-1")
    with federation.running():
        federation.kill(old := federation.replicas[0])
        before = contents(federation.center_folder("area-1"))
        refusal = place(federation, 0)
        assert refusal.returncode != 0, "a move is prepared that can never be approved"
        assert "without area-1/0" in refusal.stderr and "to three replicas" in refusal.stderr
        assert contents(federation.center_folder("area-1")) == before
        federation.restart([old])

        grow(federation, 2, draft := tmp_path / "grown.toml")
        start_new_replica(federation, 2, draft)
        adopt(federation, draft)
        move_the_first(federation, tmp_path)
        federation.must_publish(1)


def test_moves_that_together_leave_no_quorum_get_no_draft(program, study, tmp_path):
    federation, addresses = Deployment(program, study, tmp_path, "--replicas", 2), free_addresses()
    cards, draft = write_cards(federation), tmp_path / "next.toml"
    for center in ("area-1", "area-2"):
        program.succeed("place", federation.center_folder(center), 1, next(addresses))
    refusal = program.run(*draft_command(federation, cards, draft))
    assert not draft.exists(), "an amendment is drafted that can never be approved"
    assert refusal.returncode != 0 and "without area-1/1 and area-2/1" in refusal.stderr


def test_a_replica_of_a_pair_may_be_placed_where_it_is(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 2)
    folder = federation.center_folder("area-1")
    program.succeed("place", folder, 0, tomllib.loads((folder / "replica-0.toml").read_text())["address"])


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
