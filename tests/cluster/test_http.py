"""Every HTTP call, and its errors."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count, islice

import pytest
from steps import publish

from harness.checker import Assessment
from harness.federation import now, split
from harness.replica import at_once

OLD_TIME = "2020-01-01T00:00:00Z"
fresh_ids = count(100)


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        for number in (1, 2, 3):
            publish(started, number, number)
        yield started


@pytest.fixture
def replica(federation):
    return federation.centers["area-1"][0]


@pytest.fixture
def body(federation):
    return federation.snapshot_files(1)["area-1"]


def assert_refused(answer, status, cause):
    assert answer.status == status, answer
    assert cause.lower() in answer.json()["message"].lower()


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


def test_nodes_file_lists_healthy_replicas_with_absolute_paths(federation):
    assert len(federation.replicas) == 9
    for replica in federation.replicas:
        assert replica.is_healthy()
        assert replica.data_dir.startswith("/")
        assert replica.command[0].startswith("/")


@pytest.mark.parametrize("path", ["snapshots/1", "solutions/latest", "solutions/1/area", "events"])
def test_reading_needs_this_centers_token(federation, replica, path):
    assert_refused(replica.call("GET", f"/v1/{path}", headers={}), 401, "Authorization")
    assert_refused(
        replica.call("GET", f"/v1/{path}", headers=bearer(federation.centers["area-2"][0].token)), 401, "token"
    )


@pytest.mark.parametrize(
    ("path", "status", "cause"),
    [
        ("/v1/nothing", 404, "/v1/nothing"),
        ("/v1/snapshots/77", 404, "77"),
        ("/v1/snapshots/77?wait=0.1", 404, "77"),
        ("/v1/solutions/77", 404, "77"),
        ("/v1/solutions/77/area", 404, "77"),
        ("/v1/solutions/1/area?contingency=0123456789abcdef", 404, "key"),
        ("/v1/snapshots/0", 400, "positive"),
        ("/v1/solutions/first", 400, "first"),
        ("/v1/snapshots/1?wait=soon", 400, "wait"),
        ("/v1/solutions/1?colour=red", 400, "colour"),
    ],
)
def test_a_bad_read_names_its_cause(replica, path, status, cause):
    assert_refused(replica.call("GET", path), status, cause)


@pytest.mark.parametrize(
    ("query", "edit", "cause"),
    [
        ("", lambda body: body, "measured_at"),
        ("measured_at=yesterday", lambda body: body, "measured_at"),
        ("measured_at=2999-01-01T00:00:00Z", lambda body: body, "future"),
        (f"measured_at={OLD_TIME}&model_version=abcdef", lambda body: body, "abcdef"),
        (f"measured_at={OLD_TIME}", lambda body: body.replace(b"\n", b"\nbus,999999,pd,1\n", 1), "line 2"),
        (f"measured_at={OLD_TIME}", lambda body: body.replace(b",pd,", b",pd,x", 1), "line 2"),
        (f"measured_at={OLD_TIME}", lambda body: body.splitlines(True)[0], "end"),
        (f"measured_at={OLD_TIME}", lambda body: body[: len(body) // 2], "end"),
        (f"measured_at={OLD_TIME}", lambda body: body[: body.index(b"\nend") - 1], "end"),
        (f"measured_at={OLD_TIME}", lambda body: body[: body.index(b"\ngen")] + b"\n", "end"),
        (f"measured_at={OLD_TIME}", lambda body: body[: body.index(b"\ngen")] + b"\nend,,,\n", "pg"),
    ],
)
def test_a_bad_or_truncated_submission_names_its_cause_and_stores_nothing(replica, body, query, edit, cause):
    assert_refused(replica.call("PUT", f"/v1/snapshots/50?{query}", edit(body)), 400, cause)
    assert replica.call("GET", "/v1/snapshots/50").status == 404


def test_the_same_submission_is_accepted_again_anywhere_and_a_different_one_is_not(federation, body):
    snapshot, measured_at = next(fresh_ids), now()
    path = f"/v1/snapshots/{snapshot}?measured_at="
    for replica in federation.centers["area-1"]:
        replica.submit(snapshot, measured_at, body)
        replica.submit(snapshot, measured_at, b"\xef\xbb\xbf" + body.replace(b"\n", b"\r\n"))
        assert_refused(replica.call("PUT", path + measured_at, federation.snapshot_files(2)["area-1"]), 409, "")
        assert_refused(replica.call("PUT", path + OLD_TIME, body), 409, "")
        assert replica.get(f"/v1/snapshots/{snapshot}")["state"] == "pending"
    later = next(fresh_ids)
    publish(federation, later)
    outcome = federation.replicas[0].outcome(snapshot)
    assert (outcome["state"], outcome["reason"]) == ("incomplete", "superseded")


def test_wait_holds_until_a_snapshot_not_yet_heard_of_is_published(federation, replica):
    snapshot = next(fresh_ids)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(replica.outcome, snapshot)
        time.sleep(0.2)
        assert not waiting.done()
        publish(federation, snapshot)
        assert waiting.result()["state"] == "published"
    assert {each.get("/v1/solutions/latest")["solution"]["snapshot"] for each in federation.centers["area-1"]} == {
        snapshot
    }


def test_measurements_over_a_cycle_apart_are_refused(federation):
    snapshot, files = next(fresh_ids), federation.snapshot_files(1)
    for replica in federation.one_per_center():
        replica.submit(snapshot, OLD_TIME if replica.center == "area-3" else now(), files[replica.center])
    outcome = federation.replicas[0].outcome(snapshot)
    assert (outcome["state"], outcome["reason"]) == ("incomplete", "measurements_apart")


def test_a_partial_submission_marks_its_area_and_age_counts_from_the_measurement(federation):
    snapshot, files = next(fresh_ids), federation.snapshot_files(1)
    first, *others = federation.one_per_center()
    first.submit(snapshot, OLD_TIME, b"table,element,field,value\nend,,,\n", "&partial=true")
    at_once(others, lambda replica: replica.submit(snapshot, OLD_TIME, files[replica.center]))
    assert first.outcome(snapshot)["state"] == "published"
    read = first.get(f"/v1/solutions/{snapshot}")
    assert [area["center"] for area in read["solution"]["areas"] if area["partial"]] == [first.center]
    assert read["age_s"] == pytest.approx(time.time() - 1577836800, abs=60)


def test_reads_carry_their_age_and_their_named_members(replica):
    solution, outages, area = (replica.get(f"/v1/solutions/1{tail}") for tail in ("", "/contingencies", "/area"))
    assert min(solution["age_s"], outages["age_s"], area["age_s"]) > 0
    assert solution["solution"].keys() >= {
        "snapshot",
        "digest",
        "max_tie_mismatch_pu",
        "areas",
        "ties",
        "contingencies",
    }
    assert all(each["model_version"] for each in solution["solution"]["areas"])
    assert all(tie["mismatch_pu"] < 1e-3 for tie in solution["solution"]["ties"])
    assert area.keys() >= {"no_solution", "lost_load_mw", "slack_mw", "unrated_branches"}
    assert area["violations"][0].keys() >= {"contingency", "kind", "element", "value", "base_value", "limit", "center"}


def test_outages_can_be_filtered_and_paged_and_keep_their_keys(replica):
    def outages(snapshot, query=""):
        return replica.get(f"/v1/solutions/{snapshot}/contingencies?{query}")["contingencies"]

    everything = outages(1)
    assert [entry["key"] for entry in outages(2)] == [entry["key"] for entry in everything]
    assert outages(1, "offset=5&limit=7") == everything[5:12]
    assert outages(1, "center=area-2") == [entry for entry in everything if entry["center"] == "area-2"]
    assert outages(1, "islanding=true") == [entry for entry in everything if entry["islanding"]]


def events(replica, last_id=None):
    """Connects at once, and then yields each event's ID and data, without its age."""
    connection = replica.connect()
    connection.request(
        "GET", "/v1/events", headers=bearer(replica.token) | ({"Last-Event-ID": last_id} if last_id else {})
    )
    response = connection.getresponse()
    assert response.getheader("Content-Type").startswith("text/event-stream")

    def read():
        with closing(connection):
            for line in map(bytes.decode, response):
                if line.startswith("id:"):
                    event_id = line[3:].strip()
                elif line.startswith("data:"):
                    yield event_id, json.loads(line[5:]) | {"age_s": None}

    return read()


def test_events_come_in_order_and_resume_at_another_replica(federation):
    first, second, _ = federation.centers["area-3"]
    live = events(first)
    snapshots = [next(fresh_ids) for _ in range(3)]
    for snapshot in snapshots:
        publish(federation, snapshot)
    heard = list(islice((event for event in live if event[1]["snapshot"] >= snapshots[0]), 3))
    assert [(data["snapshot"], data["state"]) for _, data in heard] == [(each, "published") for each in snapshots]
    assert list(islice(events(second, heard[0][0]), 2)) == heard[1:]


def test_a_question_that_could_only_get_an_empty_answer_is_told_so(federation):
    replica, snapshot = federation.replicas[0], next(fresh_ids)
    key = next(iter(publish(federation, snapshot).outages.values()))["key"]
    path = f"/v1/solutions/{snapshot}"
    assert "no tie 999999" in replica.get(f"{path}/contingencies?tie=999999")["remark"]
    assert_refused(replica.call("GET", f"{path}/area?contingency={key}&lists=base_violations"), 400, "base case")
    with closing(replica.connect()) as connection:
        connection.request("GET", "/v1/events", headers=bearer(replica.token) | {"Last-Event-ID": f"999999-{0:016}"})
        assert connection.getresponse().status == 503


def test_metrics_count_the_bytes_sent_to_other_centers(federation):
    before = sum(replica.sent_bytes() for replica in federation.replicas)
    publish(federation, next(fresh_ids))
    assert sum(replica.sent_bytes() for replica in federation.replicas) > before + 1000


def test_a_new_model_version_must_be_named_and_keeps_the_outage_keys(program, study, tmp_path):
    with split(program, study, tmp_path).running() as federation:
        first = publish(federation, 1)
        replica, *others = federation.one_per_center()
        folder = tmp_path / "centers" / replica.center
        admin = bearer((folder / "keys/admin.token").read_text().strip())
        outages = (folder / "contingencies.csv").read_text().splitlines(True)
        model = {"case": (folder / "model.m").read_text(), "contingencies": "".join([*outages[:-1], "end,,\n"])}
        assert_refused(replica.call("POST", "/v1/models", json.dumps(model).encode()), 403, "admin")
        assert_refused(replica.call("POST", "/v1/models", b'{"case": "mpc.bus = [1 x];"}', admin), 400, "line 1")
        version = replica.call("POST", "/v1/models", json.dumps(model).encode(), admin).json()["model_version"]

        files, measured_at = federation.snapshot_files(1), now()
        unnamed = replica.call("PUT", f"/v1/snapshots/2?measured_at={measured_at}", files[replica.center])
        assert_refused(unnamed, 400, "model_version")
        replica.submit(2, measured_at, files[replica.center], f"&model_version={version}")
        federation.publish(2, files, others)
        assert replica.outcome(2)["state"] == "published"
        second = Assessment([replica, *others], 2)
    assert second.solution["areas"][0]["model_version"] == version != first.solution["areas"][0]["model_version"]
    assert len(second.outages) == len(first.outages) - 1
    assert all(entry["key"] == first.outages[name]["key"] for name, entry in second.outages.items())
