"""A center approves the changes that it is shown."""

import shutil

from amendments import amend, draft_command, write_cards
from deployment import Deployment
from open_bugs import promised


def test_an_old_card_that_brings_an_authority_back_is_not_shown_as_dropping_it(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        center, cards = federation.center_folder("area-1"), write_cards(federation)
        old_authority = (center / "keys/authority.pem").read_text().strip()
        program.succeed("renew", center, "--authority")
        old_card = shutil.copy(cards[0], tmp_path / "card-with-both-authorities.toml")
        amend(federation, cards, tmp_path / "1.toml")
        program.succeed("renew", center)
        for replica in federation.centers["area-1"]:
            federation.kill(replica)
            federation.restart([replica])
        program.succeed("renew", center, "--drop-old-authority")
        amend(federation, cards, tmp_path / "2.toml")
        assert old_authority not in federation.charter.read_text()

        draft = tmp_path / "3.toml"
        drafted = program.run(*draft_command(federation, [old_card, *cards[1:]], draft, "--deadline", 20))
        promised(drafted.returncode == 2 and "brings back an authority" in drafted.stderr, drafted)


def test_a_card_that_lacks_the_newest_authority_is_not_shown_as_adding_one(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    cards = write_cards(federation)
    old_card = shutil.copy(cards[0], tmp_path / "card-with-the-first-authority.toml")
    program.succeed("renew", federation.center_folder("area-1"), "--authority")
    assert "adds a new authority" in program.succeed(*draft_command(federation, cards, tmp_path / "1.toml"))
    drafted = program.run(
        "federate", old_card, *cards[1:], "--amend", tmp_path / "1.toml", "--out", tmp_path / "2.toml"
    )
    assert drafted.returncode == 2 and "lacks the center's newest authority" in drafted.stderr, drafted
