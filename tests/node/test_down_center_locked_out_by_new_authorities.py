"""Every replica takes a new charter by itself, also if its whole center was down."""

import shutil

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from open_bugs import promised, within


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
