"""A center of two replicas moves one, or is told in time why it cannot."""

import shutil
import tomllib

from amendments import approve, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from growth import grow, place, start_new_replica
from open_bugs import promised, within
from tiny import Network

from harness.replica import PATIENCE_S


def adopt(federation, draft):
    for center in reversed(federation.centers):
        is_approved = within(PATIENCE_S, lambda center=center: approve(federation, center, draft).returncode == 0)
        promised(is_approved, f"{center} cannot approve")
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


def test_among_three_centers_it_moves(program, study, tmp_path):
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
        promised(refusal.returncode != 0, "a move is prepared that can never be approved")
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
    promised(not draft.exists(), "an amendment is drafted that can never be approved")
    assert refusal.returncode != 0 and "without area-1/1 and area-2/1" in refusal.stderr


def test_a_replica_of_a_pair_may_be_placed_where_it_is(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 2)
    folder = federation.center_folder("area-1")
    program.succeed("place", folder, 0, tomllib.loads((folder / "replica-0.toml").read_text())["address"])
