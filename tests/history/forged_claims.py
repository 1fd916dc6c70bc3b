"""Forgeries of what a replica says of itself, of a refusal's suspects, and of verdicts."""

from __future__ import annotations

from dataclasses import replace

from history.record import Call, Fault


def _probe(record, status, **answer):
    """After the last fault, and late enough in any forged one that ends with it."""
    start_s = record.calls[-1].end_s + 100
    answer = {"error": "unavailable", "message": "forged", **answer} if status == 503 else {"healthy": True}
    record.calls.append(call := Call("area-1", 0, "health", 0, {}, start_s, start_s + 0.01, status, answer))
    return call


def _forget(record, call):
    """As if the replica had lost the last submission, and its other holder were silent."""
    submits = [each for each in record.reads(record.published[-1], "submit") if each.center == call.center]
    forgotten_s = (record.reads(record.published[-2], "submit")[0].start_s, submits[-1].end_s + 1)
    silent_s = (call.start_s - 20, call.end_s + 1)
    members = {"forgetful": [call.node], "forgotten_s": forgotten_s, "silent": ["area-1/1"], "silent_s": silent_s}
    record.faults.append(Fault("forged", *silent_s, struck=[call.node], **members))


def is_healthy_alone(record):
    call = _probe(record, 200)
    record.strike(call, alone=[call.node], alone_s=(call.start_s - 4, call.end_s + 1))


def is_unhealthy_for_nothing(record):
    _probe(record, 503)


def awaits_the_wrong_sibling(record):
    _forget(record, _probe(record, 503, awaiting=["area-1/2"]))


def still_awaits_in_the_end(record):
    record.last("status").answer["awaiting"] = ["area-1/2"]


def is_healthy_on_an_old_disk(record):
    _forget(record, _probe(record, 200))


def confirms_on_an_old_disk(record):
    call, start_s = record.last("submit", center="area-1"), record.calls[-1].end_s + 100
    record.calls.append(call := replace(call, start_s=start_s, end_s=start_s + 0.01))
    _forget(record, call)


def finds_another_history(record):
    record.last("status").answer["other_histories"] = ["area-1/2"]


def forgets_a_model(record):
    record.last("status").answer["model_versions"].pop(0)


def publishes_a_submission_that_came_too_late(record):
    for call in record.calls:
        if (call.what, call.center, call.snapshot) == ("submit", "area-1", record.published[-1]):
            call.start_s += record.run.deadline_s + 5


def withholds_latest_after_a_restart_while_alone(record):
    record.fail(call := record.last("latest"), 503)
    serving_s = [(call.node, call.start_s - 0.001, call.end_s + 0.001)]
    record.strike(call, struck=[call.node], may_miss=[call.center], serving_s=serving_s)


def suspects_a_sound_center(record):
    snapshot = record.published[-1]
    next(call for call in record.reads(snapshot, "submit") if call.center == "area-1").sent["step"] = "overloaded"
    record.refuse(snapshot, "diverged", [])
    for event in record.reads(snapshot, "event"):
        event.answer["suspect_areas"] = ["area-2"]


def suspects_an_absent_center(record):
    for event in record.refusals_during_the_absence():
        event.answer["suspect_areas"] = event.answer["missing_areas"]


def names_other_suspects_than_the_event(record):
    record.last("state", final=True).answer["suspect_areas"] = ["area-1"]


def says_where_to_look_in_an_event(record):
    record.last("event").answer["where_to_look"] = {"buses": []}


def says_where_to_look_in_another_center(record):
    record.last("state").answer["where_to_look"] = {"buses": [10**9]}


def miscounts_the_collapses(record):
    reads = record.reads(record.published[-1], "solution", "latest")
    record.forge(reads, lambda body: body["solution"]["contingencies"].update(collapse=1000))


def gives_another_smallest_margin(record):
    reads = record.reads(record.published[-1], "solution", "latest")
    record.forge(reads, lambda body: body["solution"].update(smallest_margin=0.123))


def _collapse(record, margins, own_margins, gave_way=()):
    """The first outages of the last solution collapse, in the public list and in every center's own."""
    snapshot = record.published[-1]
    lists = record.reads(snapshot, "contingencies")
    outages = record.body(lists[0].body)["contingencies"]

    def in_public(body):
        for outage, margin in zip(body["contingencies"], margins, strict=False):
            outage.update(status="no_solution", reason="collapse", margin=margin)

    def in_the_counts(body):
        body["solution"]["smallest_margin"] = min(margins)
        body["solution"]["contingencies"]["collapse"] = len(margins)

    own = [
        {"contingency": e["key"], "center": e["center"], "reason": "collapse", "margin": m, "gave_way": gave_way}
        for e, m in zip(outages, own_margins, strict=False)
    ]
    record.forge(lists, in_public)
    record.forge(record.reads(snapshot, "solution", "latest"), in_the_counts)
    record.forge(record.reads(snapshot, "area"), lambda body: body.update(no_solution=own))


def one_center_has_another_margin(record):
    _collapse(record, [0.5], [0.6])


def lists_a_wider_margin_first(record):
    _collapse(record, [0.6, 0.5], [0.6, 0.5])


def names_a_foreign_bus_that_gave_way(record):
    _collapse(record, [0.5], [0.5], [{"bus": 10**9}])


def gives_last_states_of_two_shares(record):
    read = record.reads(record.published[-1], "area")[0]
    for share in (0.4, 0.5):
        record.calls.append(call := replace(read, what="last state", sent={"contingency": "0" * 16}))
        record.forge([call], lambda body, share=share: body.update(share=share))


def gives_a_last_state_past_the_margin(record):
    _collapse(record, [0.5], [0.5])
    snapshot = record.published[-1]
    key = record.body(record.reads(snapshot, "contingencies")[0].body)["contingencies"][0]["key"]
    record.calls.append(
        call := replace(record.reads(snapshot, "area")[0], what="last state", sent={"contingency": key})
    )
    record.forge([call], lambda body: body.update(share=0.6))


FORGED_CLAIMS = {
    "true health": [is_healthy_alone, is_unhealthy_for_nothing, awaits_the_wrong_sibling, still_awaits_in_the_end],
    "catches up": [is_healthy_on_an_old_disk, confirms_on_an_old_disk],
    "one history": [finds_another_history],
    "never forgotten": [forgets_a_model],
    "in time": [publishes_a_submission_that_came_too_late],
    "stays readable": [withholds_latest_after_a_restart_while_alone],
    "true suspect": [suspects_a_sound_center, suspects_an_absent_center],
    "one outcome": [names_other_suspects_than_the_event],
    "own area only": [
        says_where_to_look_in_an_event,
        says_where_to_look_in_another_center,
        names_a_foreign_bus_that_gave_way,
    ],
    "verdicts": [
        miscounts_the_collapses,
        gives_another_smallest_margin,
        one_center_has_another_margin,
        lists_a_wider_margin_first,
        gives_last_states_of_two_shares,
        gives_a_last_state_past_the_margin,
    ],
}
