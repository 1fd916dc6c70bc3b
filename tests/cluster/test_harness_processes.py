"""The harness keeps its replicas from signals that are meant for itself, leaves none behind, and says how one ended."""

import os
import signal
import subprocess
import sys

import pytest
from deployment import Deployment
from tiny import Network

from harness.replica import PATIENCE_S, wait_until

RUNS_AND_PAUSES_A_REPLICA = """
import signal, sys
from pathlib import Path
from deployment import Deployment
from harness.federation import Program

federation = Deployment(Program(Path(sys.argv[1])), sys.argv[2], Path(sys.argv[3]), "--replicas", 1)
federation.restart(federation.replicas)
federation.replicas[0].pause()
signal.signal(signal.SIGHUP, signal.SIG_IGN)
print(*(replica.pid for replica in federation.replicas), flush=True)
for line in sys.stdin:
    federation.replicas[0].resume()
    print(all(replica.is_healthy() for replica in federation.replicas), flush=True)
"""


def is_gone(pid):
    try:
        with open(f"/proc/{pid}/status") as status:
            return "\nState:\tZ" in status.read()
    except OSError:
        return True


@pytest.fixture
def run(program, tmp_path):
    """A harness in a process group of its own, and its replicas' process IDs."""
    words = sys.executable, "-c", RUNS_AND_PAUSES_A_REPLICA, program.path, Network().write(tmp_path / "study"), tmp_path
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(words, env=environment, process_group=0, **pipes) as harness:
        replicas = [int(word) for word in harness.stdout.readline().split()]
        assert replicas
        yield harness, replicas


def test_a_hangup_of_its_group_reaches_no_replica(run):
    harness, _ = run
    os.killpg(harness.pid, signal.SIGHUP)
    assert harness.communicate("go on\n", PATIENCE_S)[0] == "True\n"


def test_no_replica_outlives_a_harness_that_is_killed(run):
    harness, replicas = run
    harness.kill()
    wait_until(lambda: all(map(is_gone, replicas)), "the replicas have ended")


def test_a_failure_says_how_a_replica_ended_unless_the_test_killed_it(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    killed, struck, _ = federation.centers["area-1"]
    with pytest.raises(ConnectionError) as failure, federation.running():
        federation.kill(killed)
        os.kill(struck.pid, signal.SIGKILL)
        wait_until(struck.has_ended, "it has ended")
        struck.get("/v1/status")
    assert failure.value.__notes__ == [f"area-1/1 (process {struck.pid}) was ended by SIGKILL"]
