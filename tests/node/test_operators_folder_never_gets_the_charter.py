"""A change of authority must go through where the operator's folder is on none of the replicas' machines."""

from amendments import amend, write_cards
from deployment import Deployment
from open_bugs import promised


def test_retire_and_renew_work_once_the_new_authority_is_adopted(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    federation.move_to_own_folders(*federation.centers)
    with federation.running():
        center, cards = federation.center_folder("area-1"), write_cards(federation)
        program.succeed("renew", center, "--authority")
        amend(federation, cards, tmp_path / "next.toml")

        results = [program.run("retire", center, 1), program.run("renew", center)]
        promised(all(result.returncode == 0 for result in results), [result.stderr for result in results])
