"""Ways to doctor a sound record, at least one for each rule."""

from __future__ import annotations

import copy
from dataclasses import replace
from datetime import UTC, datetime

from history.answers import ERROR_WORDS
from history.evidence import is_sure_latest, shows_published
from history.record import Fault, Layout, Record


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

    def fail(self, call, status):
        """With an error that is well formed, so that only its being false is left to find."""
        call.status, call.answer = status, {"error": ERROR_WORDS[status], "message": "forged"}

    def strike(self, call, **members):
        """As if a fault had been in force during this call."""
        self.faults.append(Fault("forged", call.start_s - 0.001, call.end_s + 0.001, **members))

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


def refuses_every_rival_of_a_published_snapshot(record):
    calls = record.reads(record.published[-1], "submit")
    for call in (call for call in calls if call.center == calls[0].center):
        call.status = 409
    record.calls.append(replace(calls[0], sent=calls[0].sent | {"draft": 7}))


def calls_a_beaten_rival_expired(record):
    call = record.reads(record.published[-1], "submit")[0]
    record.calls.append(replace(call, sent=call.sent | {"draft": 7}, status=410))


def one_center_reads_another_solution(record):
    record.forge([record.last("solution")], lambda body: body["solution"].update(digest="0" * 64))


def one_center_reads_other_outages(record):
    record.forge([record.last("contingencies")], lambda body: body["contingencies"][0].update(overloaded_ties=[0]))


def forgets_a_solution(record):
    record.last("solution", snapshot=record.published[-1]).status = 404


def gives_no_latest_after_a_strained_run_ends_diverged(record):
    record.run.strained = True
    record.refuse(record.ending.snapshot, "diverged", [])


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
    call.sent = {"after": "0"}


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


def serves_what_was_refused(record):
    """Every state and event says `incomplete`."""
    record.last("solution").snapshot = record.refusals_during_the_absence()[0].snapshot


def blames_a_healthy_center(record):
    for event in record.refusals_during_the_absence():
        event.answer["missing_areas"] = record.layouts[0].centers


def refuses_long_after_the_deadline(record):
    for event in record.refusals_during_the_absence():
        event.end_s += record.run.deadline_s


def refuses_late_after_a_minority_restarted(record):
    restarted_s = min(event.end_s for event in record.refusals_during_the_absence())
    refuses_long_after_the_deadline(record)
    record.faults[0].restarts += [(node, restarted_s) for node in record.ending.nodes if node.endswith("/0")]


def refuses_only_after_a_later_power_cut(record):
    refused_s = min(event.end_s for event in record.refusals_during_the_absence()) + record.run.deadline_s
    refuses_long_after_the_deadline(record)
    restarts = [(node, refused_s - 0.1) for node in record.ending.nodes]
    record.faults.append(Fault("forged", refused_s - 0.2, refused_s, restarts=restarts))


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
    record.fail(record.last("area"), 500)


def a_replica_stays_down(record):
    record.faults[0].complaints.append("area-1/0 is not healthy after 90 s")


def solved_with_another_outage_list(record):
    """Every model that a center sent lacked an outage that the solutions have."""
    areas = {call.center: record.body(call.body) for call in record.reads(record.published[-1], "area")}
    for call in record.answered("model"):
        call.sent["left_out"] = next((entry["id"] for entry in areas[call.center]["contingencies"]), None)


def gives_a_wrong_tie_flow_in_an_area(record):
    reads = [call for call in record.reads(record.published[-1], "area") if call.center == "area-1"]
    record.forge(reads, lambda body: body["ties"][0].update(p_mw=body["ties"][0]["p_mw"] + 1))


def misreports_islanding(record):
    def turn(body):
        for outage in body["contingencies"]:
            outage["islanding"] = not outage["islanding"]

    inspected = [call.snapshot for call in record.answered("area") if "contingency" in call.sent]
    record.forge(record.reads(max(inspected), "contingencies"), turn)


def decides_what_nobody_submitted(record):
    record.calls = [call for call in record.calls if (call.what, call.snapshot) != ("submit", 1)]


def gives_two_models_one_version(record):
    call = record.last("model")
    record.calls.append(replace(call, sent=call.sent | {"fingerprint": "another"}))


def drops_an_outage(record):
    def drop_from_the_counts(body):
        body["solution"]["contingencies"]["total"] -= 1
        body["solution"]["contingencies"][dropped["status"]] -= 1

    reads = record.reads(record.published[-1], "contingencies")
    dropped = record.body(reads[0].body)["contingencies"][-1]
    record.forge(reads, lambda body: body["contingencies"].pop())
    record.forge(record.reads(record.published[-1], "solution", "latest"), drop_from_the_counts)


def miscounts_the_outages(record):
    reads = record.reads(record.published[-1], "solution", "latest")
    record.forge(reads, lambda body: body["solution"]["contingencies"].update(no_solution=1000))


def gives_a_solved_outage_a_margin(record):
    def add_margin(body):
        next(each for each in body["contingencies"] if each["status"] == "solved")["margin"] = 0.5

    record.forge(record.reads(record.published[-2], "contingencies"), add_margin)


def gives_numbers_without_a_solution(record):
    def leave_unsolved(body):
        body["contingencies"][0].update(status="no_solution", reason="diverged", max_tie_mismatch_pu=0)

    # The counts stay right, since they are in the solution.
    record.calls = [
        c for c in record.calls if c.snapshot != record.published[-2] or c.what not in ("solution", "latest")
    ]
    record.forge(record.reads(record.published[-2], "contingencies"), leave_unsolved)


def changes_a_key(record):
    reads = record.reads(record.published[-1], "contingencies")
    record.forge(reads, lambda body: body["contingencies"][0].update(key="0" * 16))


def swaps_two_keys(record):
    def swap(body):
        for one, other in zip(body["contingencies"][::2], body["contingencies"][1::2], strict=False):
            one["key"], other["key"] = other["key"], one["key"]

    record.forge(record.reads(record.published[-1], "area"), swap)


def gives_another_page(record):
    record.last("page").answer["matching"] += 1


def publishes_an_outages_name(record):
    reads = record.reads(record.published[-1], "contingencies")
    record.forge(reads, lambda body: body["contingencies"][0].update(id="branch-1"))


def two_centers_give_each_others_area(record):
    for call in record.reads(record.published[-1], "area"):
        call.center = {"area-1": "area-2", "area-2": "area-1"}.get(call.center, call.center)


def a_former_member_reads_on(record):
    record.layouts.append(Layout(record.layouts[0].centers[1:]))
    for call in record.calls:
        if (call.what, call.snapshot) == ("submit", record.published[-1]):
            call.sent["layout"] = 1


def an_impostor_gets_in(record):
    record.faults[0].intrusions.append("an impostor as area-1/0 became healthy")


def takes_a_flawed_submission(record):
    record.calls.append(replace(record.last("submit"), what="flawed submit", sent={"flaw": "cut off"}))


def publishes_measurements_apart(record):
    record.reads(record.published[-1], "submit")[0].sent["step"] = "measured apart"


def is_sure_of_latest_alone(record):
    call = [call for call in record.calls if is_sure_latest(call)][-1]
    record.strike(call, alone=[call.node], alone_s=(call.start_s - 0.001, call.end_s + 0.001))


def confirms_alone(record):
    call = min(record.reads(record.published[-1], "submit"), key=lambda call: call.start_s)
    own = [each for each in record.calls if each.what == "submit" and each.center == call.center]
    others = {id(each) for each in own if each.snapshot == call.snapshot and each is not call}
    record.calls = [each for each in record.calls if id(each) not in others and each.what != "latest"]
    record.strike(call, alone=[call.node], alone_s=(call.start_s - 0.001, call.end_s + 0.001))


def lacks_what_a_sibling_has_shown(record):
    call = record.last("solution", snapshot=record.published[-1])
    record.calls = [each for each in record.calls if each.what != "latest"]
    record.calls.append(replace(call, replica=9, status=404, start_s=call.end_s + 1, end_s=call.end_s + 2))


def lets_fresh_detail_expire(record):
    [call for call in record.answered("area") if "contingency" in call.sent][-1].status = 410


def counts_the_age_from_a_later_center(record):
    """One center had measured 10 s before the others."""
    for call in record.calls:
        if (call.what, call.center, call.snapshot) == ("submit", "area-1", record.published[-1]):
            call.sent["measured_at"] = datetime.fromtimestamp(call.start_s - 14, UTC).isoformat()


def withholds_latest_while_a_sibling_is_down(record):
    withholds_latest(record)
    call = next(call for call in reversed(record.calls) if call.status == 503)
    record.strike(call, struck=[f"{call.center}/9"])


def withholds_latest_while_its_center_is_cut_off(record):
    withholds_latest(record)
    call = next(call for call in reversed(record.calls) if call.status == 503)
    record.strike(call, struck=[call.node], may_miss=[call.center], still_serving=[call.center])


def withholds_a_solution_that_it_has_served(record):
    call = record.last("solution")
    record.calls.append(replace(call, status=503, start_s=call.end_s + 1, end_s=call.end_s + 2))


def withholds_a_solution_that_it_has_told_of_with_no_fault(record):
    event = record.last("event", snapshot=record.published[-1])
    record.calls = [
        c for c in record.calls if (c.node, c.snapshot) != (event.node, event.snapshot) or c.what == "submit"
    ]
    record.calls += [event, replace(event, what="solution", status=503, start_s=event.end_s + 1, end_s=event.end_s + 2)]


def disputes_a_sound_tie(record):
    record.refuse(record.published[-2], "tie_disagreement", [])


def is_overtaken_by_a_mistyped_id(record):
    last = record.published[-1]
    record.calls.append(replace(record.reads(last, "submit")[0], snapshot=10**12, status=503))
    record.refuse(last, "superseded", [])
    for event in record.reads(last, "event"):
        event.end_s -= record.run.deadline_s


def says_that_a_roomy_disk_is_full(record):
    record.fail(record.reads(record.published[-1], "submit")[0], 507)


def refuses_its_own_token(record):
    record.fail(record.last("area"), 401)


def gives_a_wrong_branch_flow(record):
    whole = [call for call in record.answered("area") if not call.sent]
    record.forge(whole[-1:], lambda body: body["branches"][0].update(p_to_mw=body["branches"][0]["p_to_mw"] + 1))


def hides_an_outage_without_a_solution(record):
    """The public list has one, which no center's own answer tells of."""

    def leave_unsolved(body):
        harmless = next(
            each
            for each in body["contingencies"]
            if not (each["islanding"] or each["overloaded_ties"] or each["key"] in named)
        )
        harmless.update(status="no_solution", reason="undetermined", max_tie_mismatch_pu=None)

    areas = [record.body(call.body) for call in record.reads(record.published[-1], "area")]
    named = {each["contingency"] for area in areas for each in [area, *area["violations"]]}
    record.forge(record.reads(record.published[-1], "contingencies"), leave_unsolved)


def hides_the_losses(record):
    record.forge(record.reads(record.published[-1], "area"), lambda body: body["losses"].clear())


def hides_an_overloaded_tie(record):
    """Of an outage whose state nobody asked for."""

    def overload(body):
        next(each for each in body["contingencies"] if each["key"] not in asked)["overloaded_ties"].append(0)

    asked = {call.sent.get("contingency") for call in record.reads(record.published[-1], "area")}
    record.forge(record.reads(record.published[-1], "contingencies"), overload)


def blames_another_center_for_a_loss(record):
    def blame(body):
        for loss in body["losses"]:
            loss["center"] = "area-9"

    record.forge(record.reads(record.published[-1], "area"), blame)


def lists_a_loss_that_the_state_lacks(record):
    def add(body):
        body["losses"].append({"contingency": key, "center": owner, "lost_load_mw": 5, "dark_buses": 1})

    after = max((call for call in record.answered("area") if "contingency" in call.sent), key=lambda c: c.snapshot)
    key = after.sent["contingency"]
    outages = record.body(record.reads(after.snapshot, "contingencies")[0].body)["contingencies"]
    owner = next(each["center"] for each in outages if each["key"] == key)
    record.forge(record.reads(after.snapshot, "area"), add)
    record.calls = [call for call in record.calls if (call.what, call.snapshot) != ("contingencies", after.snapshot)]


def misstates_the_lost_load(record):
    record.forge(record.reads(record.published[-1], "area"), lambda body: body.update(lost_load_mw=1e4))


def misstates_the_slack(record):
    record.forge(record.reads(record.published[-1], "area"), lambda body: body.update(slack_mw=body["slack_mw"] + 1))


def gives_two_solutions_one_digest(record):
    reads = [call for snapshot in record.published[-2:] for call in record.reads(snapshot, "solution", "latest")]
    record.forge(reads, lambda body: body["solution"].update(digest="0" * 64))


def publishes_long_after_the_deadline(record):
    for event in record.reads(record.published[-1], "event"):
        event.end_s += 2 * record.run.deadline_s


def keeps_a_client_waiting_while_alone(record):
    call = record.last("latest")
    record.calls.append(slow := replace(call, status=503, start_s=call.end_s + 1, end_s=call.end_s + 5))
    record.strike(slow, struck=[call.node], alone=[call.node], alone_s=(slow.start_s - 0.001, slow.end_s))


def _read_alone(record, call, took_s, sent, **members):
    """That read again, a second later and from a replica that is on its own."""
    start_s = call.end_s + 1
    record.calls.append(lone := replace(call, sent=sent, start_s=start_s, end_s=start_s + took_s, final=False))
    record.strike(lone, struck=[lone.node], alone=[lone.node], alone_s=(start_s - 0.001, lone.end_s + 0.001), **members)
    return lone


def waits_for_siblings_that_have_stopped(record):
    record.fail(_read_alone(record, record.last("latest"), 2, {}, siblings_stopped=True), 503)


def keeps_a_read_by_id_waiting_while_alone(record):
    record.fail(_read_alone(record, record.last("solution"), 4, {}), 503)


def withholds_what_it_has_while_alone(record):
    record.fail(_read_alone(record, record.last("solution"), 0.1, {}), 503)


def gives_less_than_its_newest_while_alone(record):
    lone = _read_alone(record, record.last("latest"), 0.1, {"allow_stale": "true"})
    lone.snapshot, lone.answer = record.published[-2], lone.answer | {"possibly_stale": True}


def withholds_latest_just_after_a_cut(record):
    record.fail(call := record.last("latest"), 503)
    record.strike(call, struck=[call.node], healed_s=call.start_s - 0.0005)


def stays_pending_while_cut_off(record):
    submits = record.reads(record.published[-1], "submit")
    call = _pending(record, {})
    start_s = min(each.start_s for each in record.calls if each.snapshot == call.snapshot) - 0.001
    call.start_s = submits[-1].end_s + record.run.deadline_s + 5
    call.end_s = call.start_s + 0.1
    record.strike(call, may_miss=[call.center], still_serving=[call.center], absent_s=(start_s, call.end_s + 1))


def leaves_a_stream_silent(record):
    call = record.last("event")
    record.calls.append(replace(call, what="silence", status=0, answer={}, end_s=call.start_s + 15, final=False))


def calls_a_dead_center_late(record):
    for event in record.refusals_during_the_absence():
        event.answer["reason"] = "late"


def calls_a_late_center_unreachable(record):
    fills_in_for_a_silent_center(record)
    record.refuse(record.published[-1], "unreachable", ["area-3"])


def gives_an_unknown_reason(record):
    record.last("state", snapshot=record.published[-1]).answer["reason"] = "tired"


def names_other_centers_than_the_event(record):
    event = record.refusals_during_the_absence()[-1]
    answer = event.answer | {"missing_areas": []}
    record.calls.append(replace(event, what="state", answer=answer, start_s=event.end_s + 1, end_s=event.end_s + 2))


def has_another_outcome_in_its_status(record):
    record.last("status").answer["recent"][1].update(state="incomplete", reason="diverged", missing_areas=["area-9"])


def has_an_old_latest_in_its_status(record):
    record.last("status").answer["latest"]["snapshot"] -= 1


def _pending(record, sent, **members):
    """An answer just after the first center has begun to submit the last snapshot."""
    first = min(record.reads(record.published[-1], "submit"), key=lambda call: call.start_s)
    answer = {"state": "pending", "reason": None, "missing_areas": record.layouts[0].centers, "overdue": False}
    record.calls.append(replace(first, what="state", sent=sent, end_s=first.start_s + 1e-6, answer=answer | members))
    return record.calls[-1]


def is_pending_after_a_lone_refusal(record):
    later = _pending(record, {})
    shown = _pending(record, {}, state="incomplete", reason="unreachable", overdue=True)
    shown.start_s, shown.end_s = later.start_s - 2e-6, later.start_s - 1e-6


def does_not_wait(record):
    _pending(record, {"wait": 1})


def waits_for_nobody(record):
    _pending(record, {}, missing_areas=[])


def is_overdue_at_once(record):
    _pending(record, {}, overdue=True)


def has_heard_of_what_nobody_submitted(record):
    _pending(record, {}).snapshot += 1


def gives_an_error_without_its_cause(record):
    del next(call for call in record.calls if call.status == 409).answer["message"]


def serves_a_neighbour(record):
    next(call for call in record.calls if call.what == "trespass").status = 200


FORGERIES = {
    "equations": [
        one_area_from_the_snapshot_before,
        every_area_from_the_snapshot_before,
        solved_with_another_model,
        solved_with_another_outage_list,
        base_case_given_for_an_outage,
        gives_a_wrong_tie_flow_in_an_area,
        misreports_islanding,
        gives_a_wrong_branch_flow,
    ],
    "nothing hidden": [
        hides_an_outage_without_a_solution,
        hides_the_losses,
        hides_an_overloaded_tie,
        blames_another_center_for_a_loss,
        lists_a_loss_that_the_state_lacks,
        misstates_the_lost_load,
        misstates_the_slack,
    ],
    "named inputs": [
        names_another_model,
        leaves_an_area_out,
        fills_in_for_a_silent_center,
        decides_what_nobody_submitted,
        gives_two_models_one_version,
        gives_two_solutions_one_digest,
    ],
    "mismatch": [tie_mismatch_too_large, outage_mismatch_too_large],
    "every outage": [
        drops_an_outage,
        miscounts_the_outages,
        gives_numbers_without_a_solution,
        gives_a_solved_outage_a_margin,
    ],
    "one submission": [confirms_both_rivals, refuses_a_repeat, refuses_every_rival_of_a_published_snapshot],
    "bad input": [takes_a_flawed_submission, publishes_measurements_apart],
    "identical": [
        one_center_reads_another_solution,
        one_center_reads_other_outages,
        changes_a_key,
        swaps_two_keys,
        gives_another_page,
    ],
    "needs a majority": [is_sure_of_latest_alone, confirms_alone],
    "never forgotten": [forgets_a_solution, lacks_what_a_sibling_has_shown, lets_fresh_detail_expire],
    "reads back": [cannot_serve_a_solution_in_the_end, gives_no_latest_after_a_strained_run_ends_diverged],
    "latest rises": [stale_latest_at_a_sibling, gives_less_than_its_newest_while_alone],
    "events": [skips_an_event, publishes_out_of_order, leaves_a_stream_silent],
    "age": [gives_no_age, gives_a_young_age, counts_the_age_from_a_later_center],
    "one outcome": [
        publishes_what_was_refused,
        serves_what_was_refused,
        names_other_centers_than_the_event,
        has_another_outcome_in_its_status,
        has_an_old_latest_in_its_status,
    ],
    "in time": [
        publishes_long_after_the_deadline,
        keeps_a_client_waiting_while_alone,
        keeps_a_read_by_id_waiting_while_alone,
        waits_for_siblings_that_have_stopped,
        stays_pending_while_cut_off,
    ],
    "true reason": [calls_a_dead_center_late, calls_a_late_center_unreachable, gives_an_unknown_reason],
    "pending": [
        does_not_wait,
        waits_for_nobody,
        is_overdue_at_once,
        has_heard_of_what_nobody_submitted,
        is_pending_after_a_lone_refusal,
    ],
    "names the absent": [
        blames_a_healthy_center,
        refuses_long_after_the_deadline,
        refuses_late_after_a_minority_restarted,
        refuses_only_after_a_later_power_cut,
        names_nobody,
    ],
    "publishes": [refuses_under_a_minority_fault, disputes_a_sound_tie, is_overtaken_by_a_mistyped_id],
    "decided": [never_decides],
    "stays readable": [
        withholds_latest,
        withholds_latest_while_a_sibling_is_down,
        withholds_latest_while_its_center_is_cut_off,
        withholds_latest_just_after_a_cut,
        withholds_what_it_has_while_alone,
        withholds_a_solution_that_it_has_served,
        withholds_a_solution_that_it_has_told_of_with_no_fault,
    ],
    "own area only": [publishes_an_outages_name, two_centers_give_each_others_area],
    "members only": [a_former_member_reads_on, an_impostor_gets_in, serves_a_neighbour],
    "no false error": [
        reports_broken_data,
        calls_a_beaten_rival_expired,
        says_that_a_roomy_disk_is_full,
        refuses_its_own_token,
        gives_an_error_without_its_cause,
    ],
    "recovers": [a_replica_stays_down],
}
