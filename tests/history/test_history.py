"""A short seeded run keeps every promise, and the check rejects that record once it has been doctored."""

from __future__ import annotations

import multiprocessing
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest
from forged_claims import FORGED_CLAIMS
from forgeries import FORGERIES, Doctored

from history.check import strikes_mid_solve, violations
from history.equations import Equations
from history.record import Record

ROOT = Path(__file__).resolve().parents[2]
FAULTS = (
    "kill_minority pause_minority cut_minority_one_way cut_inside_centers empty_disks old_disks damaged_disks "
    "fill_center wrong_clocks pause_center_briefly kill_center kill_everything kill_mid_solve pause_mid_solve impostor "
    "old_disks_beside_silence mistyped_retention blackout restart_in_turn_while_alone lose_a_route"
)
SILENCES = ("--grace", "2", "--silence", "20")
EVERY_FORGERY = [(rule, each) for table in (FORGERIES, FORGED_CLAIMS) for rule in table for each in table[rule]]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history") / "run"
    program = os.environ.get("TIELINE", ROOT / "build/bin/tieline")
    command = [sys.executable, "-m", "history", "run", folder, "--tieline", program, "--period", "0.4"]
    result = subprocess.run(
        [*command, *SILENCES, "--faults", *FAULTS.split()], cwd=ROOT, capture_output=True, text=True, timeout=900
    )
    return folder, result


def test_a_short_run_keeps_every_promise(run):
    folder, result = run
    assert result.returncode == 0, result.stdout + result.stderr
    assert "every promise was kept" in result.stdout
    assert strikes_mid_solve(Record(folder / "record")) > 0


class LastEquations(Equations):
    """The forgeries are in the last few solutions, and the others would take most of the time."""

    @property
    def snapshots(self):
        return super().snapshots[-4:]


def found_in(record, folder):
    networks = [(folder / "study", folder / "federation")] * len(record.layouts)
    return set(violations(record, LastEquations(record, networks)))


def found_in_forgery(index, folder):
    record = Doctored(folder / "record")
    EVERY_FORGERY[index][1](record)
    return found_in(record, folder)


@pytest.fixture(scope="module")
def found_before(run):
    folder, _ = run
    return found_in(Record(folder / "record"), folder)


@pytest.fixture(scope="module")
def found_after(run):
    """A future for each forgery. They are checked side by side, since each takes seconds."""
    folder, _ = run
    pool = ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2), multiprocessing.get_context("spawn"))
    yield {pair: pool.submit(found_in_forgery, index, folder) for index, pair in enumerate(EVERY_FORGERY)}
    pool.shutdown(cancel_futures=True)


@pytest.mark.parametrize(("rule", "forge"), EVERY_FORGERY)
def test_a_doctored_record_is_rejected(found_after, found_before, rule, forge):
    assert rule in {violation.rule for violation in found_after[rule, forge].result() - found_before}


def test_the_docs_list_exactly_these_rules():
    table = (ROOT / "history/README.md").read_text().split("| Rule |")[1].split("\n\n")[0]
    assert {row.split("`")[1] for row in table.splitlines()[2:]} == {rule for rule, _ in EVERY_FORGERY}


def test_recording_needs_no_package():
    """-S hides every installed package."""
    subprocess.run(
        [sys.executable, "-S", "-m", "history", "record", "--help"], cwd=ROOT, check=True, capture_output=True
    )
