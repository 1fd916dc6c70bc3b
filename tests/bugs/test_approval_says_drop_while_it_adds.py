"""A center approves the changes that it is shown."""

import shutil

from amendments import amend, approve, draft_command, write_cards
from deployment import Deployment
from open_bugs import open_bug, promised


@open_bug("approval-says-drop-while-it-adds")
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
        if drafted.returncode == 0 and old_authority in draft.read_text():
            said = drafted.stdout + approve(federation, "area-1", draft).stdout
            promised("drops its old authority" not in said, said)
