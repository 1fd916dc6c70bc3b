"""What holds for every call that is not a read: its token, its entry in the audit log, and its place in the order."""

import json
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from itertools import count

import pytest
from deployment import Deployment, with_rows
from raw_calls import bearer, begin, status_on
from studying import HEADER, done, put_advisory, put_forecast, ranked, tomorrow
from tiny import Network

import tieline
from harness.federation import now
from harness.replica import wait_until


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as started:
        started.must_publish(1)
        started.await_token_lists()
        yield started


def add_token(replica, name, role):
    token = secrets.token_hex(32)
    replica.succeed("PUT", f"/v1/tokens/{name}?role={role}", token.encode())
    wait_until(lambda: replica.call("GET", "/metrics", headers=bearer(token)).status == 200, "the token works")
    return token


def writing_routes(replica):
    paths = replica.get("/v1/openapi.json")["paths"]
    return [
        f"{method.upper()} {path.replace('{id}', '7')}" for path in paths for method in paths[path] if method != "get"
    ]


def entries(replica, name):
    return replica.get(f"/v1/audit?name={name}")["entries"]


def test_no_open_call_outlasts_its_token_and_each_write_is_logged(federation):
    replica, sibling, _ = federation.centers["area-1"]
    anna, routes = add_token(replica, "anna", "admin"), writing_routes(replica)
    with_body = [call for call in routes if not call.startswith(("DELETE", "POST /v1/recovery", "POST /v1/takeover"))]
    writes = [begin(replica, call, anna, 1) for call in with_body]
    read = begin(replica, "GET /v1/snapshots/2?wait=600", anna)
    sibling.succeed("DELETE", "/v1/tokens/anna")
    for link in writes:
        link.sendall(b" ")
    writes += [begin(replica, call, anna) for call in routes if call not in with_body]
    federation.must_publish(2)
    assert {status_on(link) for link in [*writes, read]} == {401}
    assert {(each["call"], each["status"]) for each in entries(replica, "anna")} == {(call, 401) for call in routes}


def test_a_write_whose_replica_dies_is_in_the_log(federation):
    replica, witness, paused = federation.centers["area-1"]
    token = secrets.token_hex(32)
    paused.pause()
    wait_until(paused.is_paused, "it is paused")
    with begin(replica, "PUT /v1/tokens/spare", replica.token, len(token)) as link:
        link.sendall(token.encode())
        wait_until(lambda: witness.call("GET", "/metrics", headers=bearer(token)).status == 200, "it has acted")
        federation.wipe(replica)
    paused.resume()
    assert "PUT /v1/tokens/spare" in [each["call"] for each in entries(witness, "admin")]


def test_refusals_at_the_door_are_logged_within_a_bound(federation):
    replica = federation.replicas[0]
    feed = add_token(replica, "feed", "submit")
    calls = {"POST /v1/models": 0, "PUT /v1/advisory?typo=1": 0, "PUT /v1/advisory": 1 << 20}
    refused = {(call, status_on(begin(replica, call, feed, length))) for call, length in calls.items()}
    assert {status for _, status in refused} == {403, 400, 413}
    assert {(each["call"], each["status"]) for each in entries(replica, "feed")} == refused
    for _ in range(90):
        replica.call("POST", "/v1/recovery", headers=bearer(feed))
    assert len(entries(replica, "feed")) < 50


def test_the_log_has_all_of_a_call_and_no_token(federation):
    replica = federation.replicas[0]
    padded = f"/v1/snapshots/{'0' * 300}2?measured_at={now()}"
    assert replica.call("PUT", padded, federation.readings("area-1")).status == 400
    replica.succeed("PUT", "/v1/tokens/bert?r%6fle=%61dmin", b"b" * 32)
    anna, foreign = add_token(replica, "anna", "admin"), federation.centers["area-2"][0].token
    assert replica.call("PUT", f"/v1/tokens/{anna}", b"c" * 32).status == 400
    assert replica.call("PUT", f"/v1/advisory?token={anna}", b"").status == 400
    given = [anna, replica.token, foreign]
    assert [replica.call("DELETE", f"/v1/tokens/{token}").status for token in given] == [200, 400, 404]
    assert replica.call("GET", "/metrics", headers=bearer(anna)).status == 401
    logs = json.dumps(entries(replica, "admin")) + federation.log(replica)
    assert "bert?role=admin" in logs
    assert not [token for token in given if token in logs]


def forecast(load_mw):
    return f"{HEADER}bus,2,pd,{load_mw}\n".encode()


def studied_load(replica):
    return round(done(replica, snapshot=1, forecast_for=tomorrow())["ties"][0]["p_from_mw"])


@pytest.mark.parametrize("through", ["commands", "python"])
def test_a_clients_try_that_arrives_again_undoes_no_later_write(program, federation, tmp_path, through):
    replica, center, file = federation.centers["area-2"][0], federation.center_folder("area-2"), tmp_path / "rows.csv"
    add_token(replica, "anna", "read")
    file.write_bytes(forecast(110))
    if through == "commands":
        program.succeed("forecast", center, tomorrow(), file)
        program.succeed("advisory", center, "off")
        program.succeed("token", center, "--withdraw", "anna")
    else:
        with tieline.Client(replica.url, replica.token) as client:
            client.studies.set_forecast(datetime.fromisoformat(tomorrow()), file)
            client.studies.advise_every_cycle(False)
            client.withdraw_token("anna")
    sent = {
        each["subject"]: each["call"].split()
        for each in reversed(entries(replica, "admin") + entries(replica, "submit"))
    }

    put_forecast(replica, tomorrow(), forecast(140))
    put_advisory(replica, True)
    anna = add_token(replica, "anna", "read")
    late = {"forecast": forecast(110), "advisory": b'{"every_cycle": false}', "tokens": None}
    assert [replica.call(*sent[subject], body).status for subject, body in late.items()] == [409, 409, 200]
    assert studied_load(replica) == 140
    assert replica.get("/v1/advisory")["every_cycle"]
    assert replica.call("GET", "/metrics", headers=bearer(anna)).status == 200


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_plain_call_that_waited_at_a_paused_replica_undoes_no_later_write(federation, hangs_up):
    paused, sibling, _ = federation.centers["area-2"]
    add_token(paused, "anna", "read")
    sibling.succeed("DELETE", "/v1/tokens/anna")
    slow = add_token(paused, "slow", "admin")
    paused.pause()
    wait_until(paused.is_paused, "it is paused")
    calls = {
        f"PUT /v1/forecast?for={tomorrow()}": forecast(110),
        "PUT /v1/advisory": b'{"every_cycle": false}',
        "DELETE /v1/tokens/anna": b"",
    }
    with ExitStack() as links:
        for call, body in calls.items():
            links.enter_context(begin(paused, call, slow, len(body))).sendall(body)
        if hangs_up:
            links.close()
        else:
            time.sleep(5)  # As behind a proxy that has not noticed.
        put_forecast(sibling, tomorrow(), forecast(140))
        put_advisory(sibling, True)
        anna = add_token(sibling, "anna", "read")
        paused.resume()
        wait_until(lambda: sum(each["status"] > 0 for each in entries(paused, "slow")) == 3, "the calls have ended")
    assert studied_load(sibling) == 140
    assert sibling.get("/v1/advisory")["every_cycle"]
    assert sibling.call("GET", "/metrics", headers=bearer(anna)).status == 200


def test_of_two_calls_for_one_name_one_gets_it(federation):
    def add(replica, name):
        return replica.call("PUT", f"/v1/tokens/{name}", secrets.token_hex(32).encode()).status

    first, second, _ = federation.centers["area-1"]
    with ThreadPoolExecutor() as pool:
        for turn in range(10):
            assert list(pool.map(add, [first, second], [f"anna-{turn}"] * 2)).count(200) < 2
    names = [token["name"] for token in first.get("/v1/tokens")["tokens"] if not token["withdrawn_at"]]
    assert 0 < len(names) == len(set(names))


def test_no_write_acts_without_its_entry_whenever_its_replica_dies(federation):
    """Each write's replica is killed ever later, until the call gets its answer."""
    replica, witness, _ = federation.centers["area-2"]

    def model(load_mw):
        return replica.post_model(with_rows(replica.model(), "bus", lambda rows: rows[0].__setitem__(2, str(load_mw))))

    def ranks():
        return witness.get("/v1/models/ranks")

    def readings(turn):
        return (
            "PUT",
            f"/v1/snapshots/{turn}?measured_at={now()}&model_version={version}",
            federation.readings("area-2"),
        )

    version = federation.model_versions["area-2"]
    writes = [
        (readings, lambda turn: witness.call("GET", f"/v1/snapshots/{turn}").status == 200),
        (
            lambda turn: ("PUT", ranked(witness, f"/v1/forecast?for={tomorrow()}"), forecast(turn)),
            lambda _: studied_load(witness),
        ),
        (
            lambda _: (
                "PUT",
                ranked(witness, "/v1/advisory"),
                json.dumps({k: not v for k, v in witness.get("/v1/advisory").items()}).encode(),
            ),
            lambda _: witness.get("/v1/advisory"),
        ),
        (lambda _: ("POST", "/v1/studies", b'{"snapshot": 1}'), lambda _: len(witness.get("/v1/studies")["studies"])),
        (lambda turn: ("PUT", f"/v1/tokens/t{turn}", b"%032d" % turn), lambda _: witness.get("/v1/tokens")),
        (model, lambda _: ranks()["ranks"]),
        (
            lambda _: ("POST", "/v1/models/ranks", json.dumps({"ranks": {version: ranks()["next_rank"]}}).encode()),
            lambda _: ranks()["ranks"],
        ),
    ]
    anna, turns = add_token(replica, "anna", "admin"), count(50)
    put_forecast(witness, tomorrow(), forecast(40))
    for call_of, effect in writes:
        turn = next(turns)
        (method, path, body), before, logged = call_of(turn), effect(turn), len(entries(replica, "anna"))
        for delay_s in (0, 0.002, 0.01, 0.05, None):
            wait_until(lambda: replica.call("GET", "/metrics", headers=bearer(anna)).status == 200, "the token works")
            with begin(replica, f"{method} {path}", anna, len(body)) as link:
                link.sendall(body)
                link.recv(1) if delay_s is None else time.sleep(delay_s)
                federation.kill(replica)
            federation.restart([replica])
            assert effect(turn) == before or len(entries(replica, "anna")) > logged, (path, delay_s)
        assert len(entries(replica, "anna")) > logged, path


def test_a_withdrawal_with_an_empty_id_does_not_pass_for_done(federation):
    replica = federation.replicas[0]
    assert replica.call("DELETE", "/v1/tokens/anna?only=").status == 404
    add_token(replica, "anna", "read")
    refusal = replica.call("DELETE", "/v1/tokens/anna?only=")
    assert (refusal.status, b"still in force" in refusal.body) == (400, True)
    assert replica.get("/v1/tokens")["tokens"][0]["withdrawn_at"] is None
