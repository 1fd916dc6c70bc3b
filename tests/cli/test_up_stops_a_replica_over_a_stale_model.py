"""A machine starts with `up`, whatever has become of the model that it was packed with."""

from deployment import Deployment
from tiny import Network


def test_up_starts_a_replica_whose_old_model_would_be_refused(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        replica = federation.centers["area-1"][0]
        machine = replica.folder.parents[1]
        (replica.folder / "model.m").write_text("no longer a case\n")
        federation.kill(replica)
        try:
            for _ in range(2):
                program.succeed("up", machine, "--only", "area-1/0")
                assert replica.is_healthy()
                program.succeed("down", machine)
                replica.hang_up()
        finally:
            program.run("down", machine)
