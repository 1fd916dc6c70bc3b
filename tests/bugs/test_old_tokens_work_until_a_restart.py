"""A token that has been replaced opens nothing."""

from deployment import Deployment
from open_bugs import open_bug, promised, within
from tiny import Network


@open_bug("old-tokens-work-until-a-restart")
def test_a_running_replica_refuses_the_token_that_its_folder_no_longer_has(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        program.succeed("renew", replica.folder, "--tokens")
        assert (replica.folder / "keys/admin.token").read_text().strip() != replica.token
        promised(within(5, lambda: replica.call("GET", "/v1/status").status == 401), "the old admin token is taken")
