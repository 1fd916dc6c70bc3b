"""A federation comes back from backups that are older than a center's authority, by amending again."""

import shutil

from amendments import approve, await_adoption, change_authority
from deployment import Deployment, synth
from open_bugs import promised


def test_two_centers_come_back_though_neither_can_record_an_approval_alone(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 80 --ties 4 --contingencies 6")
    with Deployment(program, study, tmp_path).running() as federation:
        federation.must_publish(1)
        backed_up, draft = federation.one_per_center(), tmp_path / "next.toml"
        for replica in backed_up:
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        change_authority(federation, "area-1", draft, federation.replicas)

        federation.wipe(*federation.replicas)
        for replica in backed_up:
            assert program.run("restore", "--config", replica.settings, tmp_path / replica.center).returncode == 0
        shutil.copy(tmp_path / "area-1/federation.toml", federation.charter)
        federation.start(federation.replicas)

        approval = approve(federation, "area-2", draft)
        promised(approval.returncode == 0, approval.stderr)
        assert approve(federation, "area-1", draft).returncode == 0
        await_adoption(draft, federation.replicas)
        assert federation.replicas[1].get("/v1/solutions/1/area")
        federation.must_publish(2)
