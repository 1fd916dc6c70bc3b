"""docs/joining.md to the letter, with a folder for each machine and an operator's folder that no replica sees."""

import json
import shutil
import subprocess

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from namespaces import in_namespaces

import tieline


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
    program.succeed("show", machine)
    with tieline.Client.from_folder(machine) as client:
        assert client.status()["healthy"]
    program.succeed("show", guide.center)
    packed = guide.federation.pack("area-1", 0, guide.new_path())
    assert "revision = 2" in (packed.folder.parents[1] / "federation.toml").read_text()


def test_pack_takes_an_outage_list_whose_name_has_another_letter_case(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    center = federation.center_folder("area-1")
    listed = (center / "contingencies.csv").rename(center / "Contingencies.CSV")
    assert (federation.pack("area-1", 0, tmp_path / "machine").folder / listed.name).read_text() == listed.read_text()
