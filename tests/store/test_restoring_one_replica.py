"""A restored disk among sound siblings is no worse than an empty one."""

from deployment import Deployment
from open_bugs import open_bug, promised, within


@open_bug("one-restored-replica-blocks-a-cold-start")
def test_a_cold_start_goes_on_without_one_center(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 1)
    with federation.running():
        restored = federation.replicas[0]
        federation.must_publish(1)
        program.succeed("backup", "--config", restored.settings, tmp_path / "backup")
        federation.down()
        federation.wipe(restored)
        program.succeed("restore", "--config", restored.settings, tmp_path / "backup")

        present = [each for each in federation.replicas if each.center != "area-3"]
        federation.start(present)
        promised(within(20, lambda: all(each.is_healthy() for each in present)), "all wait for the absent center")
