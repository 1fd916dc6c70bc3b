"""Clients that ask for studies, and what must hold of their answers."""

from __future__ import annotations

import json
import threading
import time
from collections.abc import Iterator

from history.crowd import PATIENCE_S, Crowd
from history.evidence import SOLUTION_READS, distinct, grouped, shows_published, submissions
from history.inputs import Inputs
from history.readers import Readers
from history.record import DECISION_S, Call, Record, Violation

PERIOD_S = 1
NEVER_SUBMITTED = 4
"""The draft of the readings that what-if studies have. A solution with them would fail its equations."""


def study_on(crowd: Crowd, readers: Readers, center: str, inputs: Inputs, stopping: threading.Event) -> None:
    """Wants every advisory study, adds what-if studies, and reads each once it has ended."""

    def call(what: str, study: str, patience_s: float, body: object = None, wait_s: float = 0) -> Call:
        content, query = json.dumps(body).encode() if body else None, {"wait": wait_s} if wait_s else {}
        for node in crowd.in_turn(center, readers.last_id, patience_s):
            recipe = {"study": study} if study else {}
            if (made := node.call(crowd.recorder, what, 0, crowd.deadline_s + wait_s, query, content, recipe)).ok:
                break
        return made

    call("advise", "", PATIENCE_S, {"every_cycle": True})
    read: set[str] = set()
    is_last = False
    while not is_last:
        if is_last := stopping.wait(PERIOD_S):
            time.sleep(DECISION_S)  # For the advisory study of the last refusal to be ordered.
        if (snapshot := max(list(readers.published), default=0)) and not is_last:
            changes = inputs.snapshot(snapshot, NEVER_SUBMITTED, False).decode()
            call("start study", "", 0, {"snapshot": snapshot, "changes": changes, "outages": inputs.outages[:1]})
        for listed in call("studies", "", crowd.deadline_s).answer.get("studies", []):
            if (study := listed["study"]) not in read and (is_last or listed["state"] != "pending"):
                state = call("study", study, crowd.deadline_s, wait_s=PATIENCE_S).answer.get("state")
                if state == "failed" or (state == "done" and call("study outages", study, crowd.deadline_s).ok):
                    read.add(study)


def check_never_a_solution(record: Record) -> Iterator[Violation]:
    for call in distinct(record.answered(*SOLUTION_READS)) + list(record.answered("event", "state")):
        text = json.dumps([call.answer, record.body(call.body) if call.body else None])
        if any(f'"{word}"' in text for word in ("study", "advisory", "estimated")):
            yield Violation("never a solution", call.end_s, f"{call} has the marks of a study")
    submitted = submissions(record)
    shown = grouped(filter(shows_published, record.calls), lambda call: call.snapshot)
    for call in record.answered("study"):
        snapshot = call.answer["snapshot"]
        for published in shown.get(snapshot, [])[:1]:
            for center in call.answer["absent"]:
                sent = submitted.get((center, snapshot), [])
                if (
                    _is_down(record, center, min((each.start_s for each in sent), default=0), published.end_s)
                    or not sent
                ):
                    yield Violation("never a solution", published.end_s, f"{published}, though {center} was absent")


def _is_down(record: Record, center: str, start_s: float, end_s: float) -> bool:
    spans_s = [fault.absent_s for fault in record.faults if fault.absent_s and center in fault.may_miss]
    return any(down_s < start_s and end_s < back_s for down_s, back_s in spans_s)


def check_marks(record: Record) -> Iterator[Violation]:
    for call in record.answered("study", "study outages"):
        answer, absent = call.answer, call.answer["absent"]
        is_marked = answer["advisory"] == bool(absent) and list(answer["equivalent_age_s"]) == absent
        if call.what == "study outages":
            statuses = {"no_solution", "estimated" if absent else "solved"}
            is_marked &= all(age_s is not None for age_s in answer["equivalent_age_s"].values())
            is_marked &= all(
                row["status"] in statuses and row["center"] not in absent for row in answer["contingencies"]
            )
        elif answer["state"] == "done":
            everyone = {*absent, *(area["center"] for area in answer["areas"])}
            is_marked &= any(everyone == {*layout.centers} for layout in record.layouts)
            is_marked &= not (absent and answer["contingencies"]["solved"])
        if not is_marked:
            yield Violation("says advisory", call.end_s, str(call))


def cycles_without_a_center(record: Record) -> set[tuple[str, int]]:
    """Each center that submitted a snapshot which began and was refused while another was certainly away."""
    submitted = grouped((call for call in record.calls if call.what == "submit"), lambda call: call.snapshot)
    refusals = {
        call.snapshot: call for call in reversed(list(record.answered("event"))) if call.answer["missing_areas"]
    }
    return {
        (call.center, snapshot)
        for snapshot, refusal in refusals.items()
        for call in submitted.get(snapshot, [])
        if call.ok
        and call.center not in refusal.answer["missing_areas"]
        and all(each.sent["step"] != "overloaded" for each in submitted[snapshot])
        and any(
            _is_down(record, center, min(each.start_s for each in submitted[snapshot]), refusal.end_s)
            for center in refusal.answer["missing_areas"]
        )
    }


def cycles_with_a_troubled_feed(record: Record) -> set[tuple[str, int]]:
    """Each other center that submitted such a snapshot, unless it was published or others were suspected."""
    outcomes = {call.snapshot: call for call in record.answered("event")}
    submitted = grouped(record.answered("submit"), lambda call: call.snapshot)
    return {
        (call.center, snapshot)
        for fault in record.faults
        for center, snapshot in fault.owes_estimates
        if snapshot in outcomes and not shows_published(outcomes[snapshot])
        if outcomes[snapshot].answer["missing_areas"] or outcomes[snapshot].answer["suspect_areas"] == [center]
        for call in submitted.get(snapshot, [])
        if call.center != center
    }


def check_advised(record: Record) -> Iterator[Violation]:
    asked = {call.center for call in record.answered("advise")}
    done = [call for call in record.answered("study") if call.answer["advisory"] and call.answer["state"] == "done"]
    owed = cycles_without_a_center(record) | cycles_with_a_troubled_feed(record)
    for center, snapshot in owed - {(call.center, call.answer["snapshot"]) for call in done}:
        if center in asked:
            yield Violation("advised", record.calls[-1].end_s, f"{center} got no advisory study of snapshot {snapshot}")


def check_studies(record: Record) -> Iterator[Violation]:
    if any(record.answered("advise")):
        for check in (check_never_a_solution, check_marks, check_advised):
            yield from check(record)


CHECKS = (check_studies,)
