"""A restored disk among sound siblings is no worse than an empty one."""

from deployment import Deployment
from open_bugs import promised, within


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


def test_empty_siblings_do_not_vouch_for_a_backup(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path)
    for replica in federation.replicas:
        replica.set("grace_s", 1)
    with federation.running():
        federation.must_publish(1)
        for replica in federation.one_per_center():
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        federation.wipe(*federation.replicas)
        for replica in federation.one_per_center():
            program.succeed("restore", "--config", replica.settings, tmp_path / replica.center)

        late = federation.centers["area-3"]
        federation.start(early := [each for each in federation.replicas if each not in late])
        assert not within(6, lambda: any(each.is_healthy() for each in early))
        federation.start(late)
        assert federation.is_healthy_within(60)
