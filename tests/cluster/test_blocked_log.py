"""A replica whose log goes to a pipe that nobody reads."""

import fcntl
import os
import subprocess

from harness.federation import split
from harness.replica import PATIENCE_S, wait_until


def test_it_goes_on_serving_and_later_says_what_it_dropped(program, study, tmp_path):
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        federation.kill(replica)
        reading, writing = os.pipe()
        capacity = fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)
        os.write(writing, bytes(capacity))
        process = subprocess.Popen(replica.command, stderr=writing)
        os.close(writing)
        replica.pid = process.pid
        wait_until(replica.is_healthy, "it serves although its log is blocked")
        assert federation.publish(1, federation.snapshot_files(1)).solution is not None

        with os.fdopen(reading, "rb") as log:
            assert log.read(capacity) == bytes(capacity)
            assert federation.publish(2, federation.snapshot_files(2)).solution is not None
            process.terminate()
            assert process.wait(PATIENCE_S) == 0
            first, *later = log.read().decode().splitlines()
        assert "event=log_lines_dropped count=" in first
        assert any("snapshot=2" in line for line in later)
