"""A federation can come back from backups that are older than its charter, and is told how."""

import shutil

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from open_bugs import within


def test_restore_and_health_name_the_revision_and_the_backup_has_the_charter(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        federation.must_publish(1)
        backed_up, draft = federation.one_per_center(), tmp_path / "next.toml"
        for replica in backed_up:
            program.succeed("backup", "--config", replica.settings, tmp_path / replica.center)
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)

        federation.wipe(*federation.replicas)
        for replica in backed_up:
            kept = tmp_path / replica.center / "federation.toml"
            restored = program.run("restore", "--config", replica.settings, kept.parent)
            assert restored.returncode == 0 and "revision 0" in restored.stderr and str(kept) in restored.stderr
        federation.start(federation.replicas)
        assert within(20, lambda: "event=started" in federation.log(replica).rpartition("event=ready")[2])
        assert "revision 1" in replica.call("GET", "/v1/health").json()["message"]

        federation.kill(*federation.replicas)
        shutil.copy(kept, federation.charter)
        federation.restart(federation.replicas)
        assert replica.get("/v1/solutions/latest")["solution"]["snapshot"] == 1
        federation.must_publish(2)
