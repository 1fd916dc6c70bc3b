"""The history checker watches while a loaded federation changes a setting, and then grows a center to five replicas."""

import subprocess
import sys
from pathlib import Path

from control_room import free_addresses

from harness.federation import split
from harness.replica import PATIENCE_S, wait_until

ROOT = Path(__file__).resolve().parents[2]


def amend(federation, name, *options):
    program, charter, amendment = federation.program, federation.folder / "federation.toml", federation.folder / name
    centers = sorted((federation.folder / "centers").iterdir())
    for center in centers:
        program.succeed("card", center)
    program.succeed(
        "federate", *(center / "card.toml" for center in centers), "--amend", charter, "--out", amendment, *options
    )
    for center in centers:
        program.succeed("approve", center, amendment)
    wait_until(lambda: charter.read_text() == amendment.read_text(), "the charter is saved")
    federation.up()


def await_publication(federation):
    def latest():
        answer = federation.replicas[-1].call("GET", "/v1/solutions/latest")
        return int(answer.json()["solution"]["snapshot"]) if answer.status == 200 else 0

    before = latest()
    wait_until(lambda: latest() > before + 2, "more snapshots are published")


def test_every_promise_is_kept_across_amendments(program, study, tmp_path):
    folder, record = tmp_path / "federation", tmp_path / "record"
    history = [sys.executable, "-m", "history"]
    with split(program, study, folder, "--deadline", 6).running() as federation:
        command = [*history, "record", folder, record, "--seconds", "40", "--outside-faults", "any"]
        with subprocess.Popen(command, cwd=ROOT) as load:
            await_publication(federation)
            amend(federation, "slower.toml", "--cycle", 45)
            await_publication(federation)
            for replica, address in zip((3, 4), free_addresses(), strict=False):
                program.succeed("place", folder / "centers/area-1", replica, address)
            amend(federation, "larger.toml")
            await_publication(federation)
            assert load.wait(3 * PATIENCE_S) == 0
    verdict = subprocess.run([*history, "check", study, folder, record], cwd=ROOT, capture_output=True, text=True)
    assert "every promise was kept" in verdict.stdout, verdict.stdout + verdict.stderr
