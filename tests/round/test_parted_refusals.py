"""A refusal that one replica has shown holds for its whole center."""

from contextlib import closing, suppress

from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import within
from wide_area import WideArea

from harness.replica import wait_until


def answer_at(replica, wait_s=0):
    return replica.call("GET", f"/v1/snapshots/1?wait={wait_s}").json()


def tells_of_a_refusal(replica):
    if replica.call("GET", "/v1/status").json().get("recent"):
        return True
    with closing(replica.connect()) as connection, suppress(TimeoutError):
        connection.timeout = 4
        connection.request(
            "GET", "/v1/events", headers={"Authorization": f"Bearer {replica.token}", "Last-Event-ID": "0"}
        )
        return any(b'"incomplete"' in line for line in connection.getresponse())
    return False


@in_namespaces
def test_a_refusal_shown_by_a_parted_replica_is_not_pending_at_its_siblings(program, study, tmp_path):
    with WideArea(program, study, tmp_path, "--deadline", 300).running() as federation:
        parted, *siblings = center = federation.centers["area-1"]
        _, second, third = federation.one_per_center()
        federation.submit(1, [parted, second])
        for replica in federation.others(*center):
            wait_until(lambda each=replica: answer_at(each).get("missing_areas") == ["area-3"], "it has heard")
        wait_until(lambda: all(answer_at(each).get("state") for each in siblings), "the siblings have heard")

        federation.part(siblings, federation.others(*siblings))
        federation.submit(1, [third], "2020-01-01T00:00:00Z")
        assert third.outcome(1)["reason"] == "measurements_apart"
        states = [answer_at(parted, 60).get("state"), *(answer_at(each).get("state") for each in siblings)]
        assert states[0] != "incomplete" or "pending" not in states, states
        assert not tells_of_a_refusal(parted) or "pending" not in states


def test_a_center_shows_a_refusal_that_came_while_it_was_away(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--deadline", 2).running() as federation:
        *present, _ = federation.one_per_center()
        away = federation.centers["area-3"]
        for replica in away:
            federation.kill(replica)
        federation.submit(1, present)
        assert present[0].outcome(1)["state"] == "incomplete"
        wait_until(lambda: present[0].get("/v1/status")["recent"], "the ledger has the refusal")
        federation.restart(away)
        assert [replica.outcome(1)["state"] for replica in away] == ["incomplete"] * 3


def test_a_lone_centers_refusal_is_counted_at_once_and_only_once(program, study, tmp_path):
    with Deployment(program, study, tmp_path, "--replicas", 1, "--deadline", 2).running() as federation:
        alone, *others = federation.replicas
        first = federation.publish_first()
        counted, position = alone.metric("snapshots_incomplete_total"), alone.position()
        federation.kill(*others)
        assert federation.decide(first + 1, [alone])["provisional"]
        assert within(10, lambda: alone.metric("snapshots_incomplete_total") == counted + 1)
        federation.restart(others)
        wait_until(lambda: not alone.outcome(first + 1)["provisional"], "the refusal is recorded")
        assert alone.position() > position
        assert alone.metric("snapshots_incomplete_total") == counted + 1
