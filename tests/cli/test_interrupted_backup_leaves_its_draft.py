"""A backup that is interrupted removes what it has copied."""

import signal
import subprocess

import pytest
from deployment import Deployment

from harness.replica import PATIENCE_S, wait_until


@pytest.mark.parametrize("interruption", [signal.SIGINT, signal.SIGTERM])
def test_nothing_is_left_beside_the_destination(program, study, tmp_path, interruption):
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        federation.must_publish(1)
    for blob in replica.blobs():  # The backup then waits some seconds for them.
        blob.unlink()
    backups = tmp_path / "backups"
    command = [program.path, "backup", "--config", replica.settings, backups / "tonight"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as backup:
        wait_until(lambda: list(backups.glob("*/rows.db")), "the copy has begun")
        backup.send_signal(interruption)
        assert "interrupted" in backup.communicate(timeout=PATIENCE_S)[1] and backup.returncode == 1
    assert not list(backups.iterdir())
