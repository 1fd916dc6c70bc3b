"""A center of two replicas moves one, by the documented steps."""

import shutil

import pytest
from amendments import approve, await_adoption, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from open_bugs import open_bug, promised, within
from tiny import Network

from harness.replica import PATIENCE_S


@pytest.mark.parametrize("centers", [3, pytest.param(2, marks=open_bug("moving-one-of-two-replicas-stops-a-pair"))])
def test_the_amendment_is_adopted(program, study, tmp_path, centers):
    network, limit_s = (study, PATIENCE_S) if centers == 3 else (Network().write(tmp_path / "study"), 0)
    federation, draft = Deployment(program, network, tmp_path, "--replicas", 2), tmp_path / "next.toml"
    federation.move_to_own_folders("area-1")
    with federation.running():
        cards = write_cards(federation)
        federation.kill(federation.replicas[0])
        program.succeed("place", federation.center_folder("area-1"), 0, next(free_addresses()))
        program.succeed(*draft_command(federation, cards, draft))
        new = federation.replicas[0] = federation.pack("area-1", 0, tmp_path / "new")
        shutil.copy(draft, tmp_path / "new/federation.toml")
        federation.start([new])
        for center in reversed(federation.centers):
            is_approved = within(limit_s, lambda center=center: approve(federation, center, draft).returncode == 0)
            promised(is_approved, f"{center} cannot approve, and the old replica's key is retired")
        await_adoption(draft, federation.replicas)
        federation.must_publish(1)
