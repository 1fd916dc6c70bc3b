"""A short seeded run keeps every promise, and the check rejects that record once it has been doctored."""

from __future__ import annotations

import copy
import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from history.check import violations
from history.equations import Equations
from history.record import Fault, Record
from history.safety import is_sure_latest, shows_published

ROOT = Path(__file__).resolve().parents[2]
FAULTS = (
    "kill_minority pause_minority cut_minority_one_way cut_inside_centers empty_disks old_disks damaged_disks "
    "fill_center wrong_clocks pause_center_briefly kill_center kill_everything"
)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history") / "run"
    program = os.environ.get("TIELINE", ROOT / "build/bin/tieline")
    command = [sys.executable, "-m", "history", "run", folder, "--tieline", program, "--period", "0.4"]
    result = subprocess.run(
        [*command, "--faults", *FAULTS.split()], cwd=ROOT, capture_output=True, text=True, timeout=900
    )
    return folder, result


def test_a_short_run_keeps_every_promise(run):
    _, result = run
    assert result.returncode == 0, result.stdout + result.stderr
    assert "every promise was kept" in result.stdout


class Doctored(Record):
    def __init__(self, folder):
        super().__init__(folder)
        self.forged = {}
        self.published = sorted({call.snapshot for call in self.answered("event") if shows_published(call)})

    def body(self, digest):
        return self.forged[digest] if digest in self.forged else super().body(digest)

    def forge(self, calls, change):
        for call in list(calls):
            body = copy.deepcopy(self.body(call.body))
            change(body)
            call.body = f"forged {len(self.forged)}"
            self.forged[call.body] = body

    def reads(self, snapshot, *whats):
        return [call for call in self.answered(*whats) if call.snapshot == snapshot]

    def last(self, what, **members):
        return [call for call in self.answered(what) if members.items() <= vars(call).items()][-1]

    def refuse(self, snapshot, reason, missing):
        """As if it had been refused at its deadline, and nobody had seen it published."""
        self.calls = [c for c in self.calls if c.snapshot != snapshot or c.what in ("submit", "event")]
        for event in self.reads(snapshot, "event"):
            event.answer |= {"state": "incomplete", "reason": reason, "missing_areas": missing}
            event.end_s += self.run.deadline_s

    def refusals_during_the_absence(self):
        start_s, end_s = next(fault.absent_s for fault in self.faults if fault.absent_s)
        begun = {call.snapshot for call in self.calls if call.what == "submit" and call.start_s < start_s}
        events = [call for call in self.answered("event") if call.answer["reason"] == "unreachable"]
        late = {call.snapshot for call in events if call.end_s < end_s} - begun
        return [call for call in events if call.snapshot in late]


def one_area_from_the_snapshot_before(record):
    older, newer = record.published[-2:]
    body = next(c.body for c in record.reads(older, "area") if c.center == "area-2" and "contingency" not in c.sent)
    for call in record.reads(newer, "area"):
        if call.center == "area-2" and "contingency" not in call.sent:
            call.body = body


def every_area_from_the_snapshot_before(record):
    """It solves the AC equations, but of other inputs."""
    older, newer = record.published[-2:]
    bodies = {call.center: call.body for call in record.reads(older, "area") if "contingency" not in call.sent}
    ties = record.body(record.reads(older, "solution")[0].body)["solution"]["ties"]
    record.forge(record.reads(newer, "solution", "latest"), lambda body: body["solution"].update(ties=ties))
    for call in record.reads(newer, "area"):
        call.body = bodies[call.center]


def solved_with_another_model(record):
    for call in record.answered("model"):
        call.sent["impedance_scale"] *= 1.01


def base_case_given_for_an_outage(record):
    bases = {(c.center, c.snapshot): c.body for c in record.answered("area") if "contingency" not in c.sent}
    for call in record.answered("area"):
        call.body = bases.get((call.center, call.snapshot), call.body)


def names_another_model(record):
    reads = record.reads(record.published[-1], "solution", "latest")
    record.forge(reads, lambda body: body["solution"]["areas"][0].update(model_version="0" * 16))


def leaves_an_area_out(record):
    record.forge(record.reads(record.published[-1], "solution", "latest"), lambda body: body["solution"]["areas"].pop())


def fills_in_for_a_silent_center(record):
    silent = ("submit", "area-3", record.published[-1])
    record.calls = [call for call in record.calls if (call.what, call.center, call.snapshot) != silent]


def tie_mismatch_too_large(record):
    reads = record.reads(record.published[-1], "solution", "latest")
    record.forge(reads, lambda body: body["solution"]["ties"][0].update(mismatch_pu=0.001))


def outage_mismatch_too_large(record):
    reads = record.reads(record.published[-1], "contingencies")
    record.forge(reads, lambda body: body["contingencies"][0].update(status="solved", max_tie_mismatch_pu=0.002))


def confirms_both_rivals(record):
    call = record.last("submit")
    record.calls.append(replace(call, sent=call.sent | {"draft": 7}))


def refuses_a_repeat(record):
    record.calls.append(replace(record.last("submit"), status=409))


def one_center_reads_another_solution(record):
    record.forge([record.last("solution")], lambda body: body["solution"].update(digest="0" * 64))


def one_center_reads_other_outages(record):
    record.forge([record.last("contingencies")], lambda body: body["contingencies"][0].update(overloaded_ties=[0]))


def forgets_a_solution(record):
    record.last("solution", snapshot=record.published[-1]).status = 404


def cannot_serve_a_solution_in_the_end(record):
    record.last("solution").status = 503


def stale_latest_at_a_sibling(record):
    call = [call for call in record.calls if is_sure_latest(call)][-1]
    older = record.reads(record.published[-2], "solution")[0]
    record.calls.append(
        replace(older, center=call.center, replica=9, what="latest", start_s=call.end_s + 1, end_s=call.end_s + 2)
    )


def skips_an_event(record):
    call = record.last("event")
    call.sent = {"after": 0}


def publishes_out_of_order(record):
    older, newer = record.published[-2:]
    for call in record.answered("event"):
        call.snapshot = {older: newer, newer: older}.get(call.snapshot, call.snapshot)


def gives_no_age(record):
    del record.last("area").answer["age_s"]


def gives_a_young_age(record):
    record.last("solution", snapshot=record.published[0]).answer["age_s"] = 0.1


def publishes_what_was_refused(record):
    record.last("state", snapshot=record.published[-1]).answer["state"] = "incomplete"


def blames_a_healthy_center(record):
    for event in record.refusals_during_the_absence():
        event.answer["missing_areas"] = list(record.run.replicas)


def refuses_long_after_the_deadline(record):
    for event in record.refusals_during_the_absence():
        event.end_s += record.run.deadline_s


def names_nobody(record):
    for event in record.refusals_during_the_absence():
        event.answer |= {"reason": "late", "missing_areas": []}


def refuses_under_a_minority_fault(record):
    snapshot = record.published[-2]
    start_s = record.reads(snapshot, "submit")[0].start_s
    record.faults.append(Fault("kill_minority", start_s - 1, start_s + 60, ["area-1/0"]))
    record.refuse(snapshot, "unreachable", ["area-1"])


def never_decides(record):
    record.calls = [call for call in record.calls if call.what == "submit" or call.snapshot != record.published[-2]]


def withholds_latest(record):
    record.last("latest").status = 503


def reports_broken_data(record):
    record.last("area").status = 500


def a_replica_stays_down(record):
    record.faults[0].complaints.append("area-1/0 is not healthy after 90 s")


FORGERIES = {
    "equations": [
        one_area_from_the_snapshot_before,
        every_area_from_the_snapshot_before,
        solved_with_another_model,
        base_case_given_for_an_outage,
    ],
    "named inputs": [names_another_model, leaves_an_area_out, fills_in_for_a_silent_center],
    "mismatch": [tie_mismatch_too_large, outage_mismatch_too_large],
    "one submission": [confirms_both_rivals, refuses_a_repeat],
    "identical": [one_center_reads_another_solution, one_center_reads_other_outages],
    "never forgotten": [forgets_a_solution],
    "reads back": [cannot_serve_a_solution_in_the_end],
    "latest rises": [stale_latest_at_a_sibling],
    "events": [skips_an_event, publishes_out_of_order],
    "age": [gives_no_age, gives_a_young_age],
    "one outcome": [publishes_what_was_refused],
    "names the absent": [blames_a_healthy_center, refuses_long_after_the_deadline, names_nobody],
    "publishes": [refuses_under_a_minority_fault],
    "decided": [never_decides],
    "stays readable": [withholds_latest],
    "no false error": [reports_broken_data],
    "recovers": [a_replica_stays_down],
}


def found_in(record, folder):
    return set(violations(record, Equations(record, folder / "study", folder / "federation")))


@pytest.fixture(scope="module")
def found_before(run):
    folder, _ = run
    return found_in(Record(folder / "record"), folder)


@pytest.mark.parametrize(("rule", "forge"), [(rule, each) for rule, group in FORGERIES.items() for each in group])
def test_a_doctored_record_is_rejected(run, found_before, rule, forge):
    folder, _ = run
    record = Doctored(folder / "record")
    forge(record)
    assert rule in {violation.rule for violation in found_in(record, folder) - found_before}


def test_the_docs_list_exactly_these_rules():
    table = (ROOT / "docs/guarantees.md").read_text().split("| Rule |")[1].split("\n\n")[0]
    assert {row.split("`")[1] for row in table.splitlines()[2:]} == FORGERIES.keys()


def test_recording_needs_no_package():
    """-S hides every installed package."""
    subprocess.run(
        [sys.executable, "-S", "-m", "history", "record", "--help"], cwd=ROOT, check=True, capture_output=True
    )
