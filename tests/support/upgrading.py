"""Two releases, of which the later has the earlier one's program, and the steps from one to the other."""

import json
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest
from built import TIELINE

from harness.federation import Program, now
from harness.replica import PATIENCE_S, at_once, wait_until

ROOT = Path(__file__).resolve().parents[2]
PROTOCOL = 11
LAST_RELEASE = ROOT / "build/released/tieline"
PREVIOUS = ROOT / f"build/lib/tieline/protocol-{PROTOCOL - 1}"


@dataclass(frozen=True)
class Upgrade:
    old: Program
    new: Program
    protocol: int
    """That of the new program."""

    @property
    def previous(self):
        """What the new program hands over to."""
        return self.new.path.parents[1] / f"lib/tieline/protocol-{self.protocol - 1}/tieline"


def require_last_release():
    if not (LAST_RELEASE.exists() and PREVIOUS.exists()):
        pytest.skip("this checkout lacks the history from which `make test` builds the last release")


def from_last_release(folder):
    require_last_release()
    return _installed(
        Upgrade(Program(LAST_RELEASE), Program(folder / "bin/tieline"), PROTOCOL), TIELINE, PREVIOUS / "tieline"
    )


def to_next_release(folder):
    """The next release is this one with another protocol version, whose messages this one cannot read."""
    upgrade = Upgrade(Program(TIELINE), Program(folder / "bin/tieline"), PROTOCOL + 1)
    return _installed(upgrade, TIELINE.with_name("next_tieline"), TIELINE)


def _installed(upgrade, new, previous):
    """A test may then damage either program."""
    for file in upgrade.new.path, upgrade.previous:
        file.parent.mkdir(parents=True)
    shutil.copy(new, upgrade.new.path)
    upgrade.previous.symlink_to(previous)
    return upgrade


def name(replica):
    return f"{replica.center}/{replica.replica}"


def protocol(replica):
    return again(lambda: replica.get("/v1/status")["protocol"])


def running_program(replica):
    return Path(f"/proc/{replica.pid}/exe").readlink()


def choose(replica, program):
    """From its next start."""
    replica.command[replica.command.index("node") - 1] = str(program.path)


def install(federation, replica, program):
    federation.kill(replica)
    choose(replica, program)
    federation.restart([replica])


def install_everywhere(federation, program):
    for replica in federation.replicas:
        install(federation, replica, program)
    wait_until(lambda: not any(protocol(each)["held_back_by"] for each in federation.replicas), "all are ready")


def again(call):
    """No replica takes connections for a moment of the activation."""
    results = []

    def succeeds():
        try:
            results.append(call())
        except ConnectionError:
            return False
        return True

    wait_until(succeeds, "the replica takes a call")
    return results[0]


def publish(federation, snapshot, through=()):
    """Gives the solution, which every center must read alike."""
    files, measured_at = federation.snapshot_files(1), now()

    def read(replica):
        outcome, body = again(lambda: federation.submit_and_read(replica, snapshot, measured_at, files[replica.center]))
        assert outcome["state"] == "published", outcome
        return json.loads(body)["solution"]

    first, *others = at_once(through or federation.one_per_center(), read)
    assert all(each == first for each in others)
    return first


def await_program(replicas, program):
    """Until they serve with that program itself."""
    wait_until(
        lambda: all(running_program(each) == program.path.resolve() and each.is_healthy() for each in replicas),
        f"they run {program.path}",
    )


def await_solutions(replica):
    def latest():
        return int(again(lambda: replica.get("/v1/solutions/latest"))["solution"]["snapshot"])

    wait_until(lambda: again(lambda: replica.call("GET", "/v1/solutions/latest")).status == 200, "there is a solution")
    before = latest()
    wait_until(lambda: latest() > before + 2, "more snapshots are published")


@contextmanager
def checked_load(federation, study, record):
    """The history checker's clients run for the length of the block, and no snapshot of theirs may be refused."""
    history = [sys.executable, "-m", "history"]
    command = [*history, "record", federation.folder, record, "--seconds", "1200", "--outside-faults", "minority"]
    with subprocess.Popen(command, cwd=ROOT) as load:
        try:
            await_solutions(federation.replicas[-1])
            yield
        finally:
            load.send_signal(signal.SIGUSR1)
        assert load.wait(3 * PATIENCE_S) == 0
    command = [*history, "check", study, federation.folder, record]
    verdict = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert "every promise was kept" in verdict.stdout, verdict.stdout + verdict.stderr
