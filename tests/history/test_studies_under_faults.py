"""With a center killed, its neighbours get an advisory study in every cycle, and none is shown as a solution."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from forgeries import Doctored

from history.record import Record
from history.schedule import TROUBLES
from history.studies import check_studies, cycles_with_a_troubled_feed, cycles_without_a_center

ROOT = Path(__file__).resolve().parents[2]


def run(folder, *names):
    program = os.environ.get("TIELINE", ROOT / "build/bin/tieline")
    command = [sys.executable, "-m", "history", "run", folder, "--tieline", program, "--period", "0.5", "--studies"]
    faults = ["--faults", *names]
    result = subprocess.run(command + faults, cwd=ROOT, capture_output=True, text=True, timeout=900)
    assert result.returncode == 0, result.stdout + result.stderr
    return folder / "record"


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    return run(tmp_path_factory.mktemp("studies") / "run", "kill_minority", "kill_center")


def test_every_cycle_of_a_members_trouble_has_an_estimate(tmp_path):
    doctored = Doctored(run(tmp_path / "run", *TROUBLES))
    owed = cycles_with_a_troubled_feed(doctored)
    for fault in doctored.faults:
        assert {snapshot for _, snapshot in fault.owes_estimates} & {snapshot for _, snapshot in owed}, fault.name
    for call in doctored.answered("study"):
        if (call.center, call.answer["snapshot"]) == min(owed):
            call.answer["state"] = "failed"
    assert {violation.rule for violation in check_studies(doctored)} == {"advised"}


def test_the_run_had_both_kinds_of_study(record):
    kept = Record(record)
    assert cycles_without_a_center(kept)
    assert {call.answer["advisory"] for call in kept.answered("study outages")} == {False, True}


def advisory_outages(record):
    return next(call for call in record.answered("study outages") if call.answer["advisory"]).answer


def the_refused_snapshot_is_published(record):
    _, snapshot = min(cycles_without_a_center(record))
    record.reads(snapshot, "event")[0].answer["state"] = "published"


def a_solution_has_an_estimate(record):
    record.forge([record.last("contingencies")], lambda body: body["contingencies"][0].update(status="estimated"))


def an_estimate_is_called_solved(record):
    advisory_outages(record)["contingencies"][0]["status"] = "solved"


def an_absent_centers_outage_is_listed(record):
    answer = advisory_outages(record)
    answer["contingencies"][0]["center"] = answer["absent"][0]


def one_center_gets_no_advice(record):
    cycle = min(cycles_without_a_center(record))
    for call in record.answered("study"):
        if (call.center, call.answer["snapshot"]) == cycle:
            call.answer["state"] = "failed"


@pytest.mark.parametrize(
    ("rule", "forge"),
    [
        ("never a solution", the_refused_snapshot_is_published),
        ("never a solution", a_solution_has_an_estimate),
        ("says advisory", an_estimate_is_called_solved),
        ("says advisory", an_absent_centers_outage_is_listed),
        ("advised", one_center_gets_no_advice),
    ],
)
def test_a_doctored_record_of_studies_is_rejected(record, rule, forge):
    doctored = Doctored(record)
    forge(doctored)
    assert {violation.rule for violation in check_studies(doctored)} == {rule}
