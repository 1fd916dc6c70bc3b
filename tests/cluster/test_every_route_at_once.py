"""Every route is called from many threads while snapshots are published and replicas restart.

It gives `make sanitize` the overlaps between threads that tests of one route at a time never make.
"""

import json
import os
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPException

import studying
from steps import publish

from harness.federation import split
from harness.replica import wait_until

CALLERS = 8


def calls_for(folder, snapshot, key, study, alarm):
    """Each is a method, a route of the OpenAPI document, what stands for its ID, a query and a body."""
    solution = "/v1/solutions/{id}"
    reads = ["/v1/health", "/v1/status", "/v1/charter", "/v1/models/ranks", "/v1/takeover", "/v1/events", "/metrics"]
    views = [("", "allow_stale=true"), ("/contingencies", ""), ("/area", ""), ("/case", "")]
    views += [(view, f"contingency={key}") for view in ("/area", "/case")]
    views += [("/alarms", ""), ("/causes", ""), ("/constraints", "")]
    bus = (folder / "snapshots/1.csv").read_text().split("\nbus,")[1].split(",")[0]
    seen = {"snapshot": snapshot}
    return [
        *(("GET", route, "", "", None) for route in reads),
        *(("GET", solution + view, which, query, None) for view, query in views for which in ("latest", snapshot)),
        ("GET", "/v1/snapshots/{id}", snapshot + 1, "wait=1", None),
        ("POST", "/v1/models", "", "", json.dumps({"case": (folder / "model.m").read_text()}).encode()),
        ("POST", "/v1/models/ranks", "", "", b'{"ranks": {}}'),
        ("POST", "/v1/approvals", "", "dry_run=true", (folder.parents[1] / "federation.toml").read_bytes()),
        ("POST", "/v1/certificates", "", "", b"no certificate"),
        *(("GET", route, "", "alarms=true", None) for route in ("/v1/solutions", "/v1/events")),
        ("GET", "/v1/constraints", "", "", None),
        ("GET", "/v1/constraints/handover", "", "since=2026-01-31T06:00:00Z", None),
        ("GET", "/v1/events", "", "estimates=true", None),
        ("PUT", "/v1/constraints/{id}/acknowledgement", alarm, "", json.dumps(seen).encode()),
        ("PUT", "/v1/constraints/acknowledgement", "", "", json.dumps(seen | {"constraints": [alarm]}).encode()),
        ("GET", "/v1/trend", "", f"bus={bus}", None),
        *(("GET", route, "", "", None) for route in ("/v1/tokens", "/v1/audit")),
        ("PUT", "/v1/tokens/{id}", f"shift-{snapshot}", "", f"{snapshot:032}".encode()),
        ("DELETE", "/v1/tokens/{id}", f"shift-{snapshot - 1}", "", None),
        ("POST", "/v1/recovery", "", "", None),
        ("POST", "/v1/studies", "", "", b'{"snapshot": 1, "outages": [], "deadline_s": 5}'),
        ("GET", "/v1/studies", "", "", None),
        *(
            ("GET", "/v1/studies/{id}" + view, study, "", None)
            for view in ("", "/area", "/contingencies", "/differences", "/relief")
        ),
        ("PUT", "/v1/forecast", "", f"for={studying.tomorrow()}", (folder / "snapshots/1.csv").read_bytes()),
        ("GET", "/v1/forecast/rank", "", f"for={studying.tomorrow()}", None),
        ("GET", "/v1/advisory/rank", "", "", None),
        ("PUT", "/v1/advisory", "", "", b'{"every_cycle": false}'),
    ]


def status_of(replica, folder, method, path, body):
    """It hangs up on the event stream after the first line."""
    headers = {"Authorization": f"Bearer {(folder / 'keys/admin.token').read_text().strip()}", "Last-Event-ID": "0"}
    if not path.startswith("/v1/events"):
        return replica.call(method, path, body, headers).status
    with closing(replica.connect()) as connection:
        connection.request(method, path, headers=headers)
        with connection.getresponse() as response:
            response.readline()
            return response.status


def test_no_replica_fails_under_every_route_at_once(program, study, tmp_path):
    with split(program, study, tmp_path).running() as federation, ThreadPoolExecutor(CALLERS) as pool:
        for center in federation.centers:
            federation.load_another_model(center)  # Submissions now name their model, whatever else is registered.
        keys = [outage["key"] for outage in publish(federation, 1).outages.values() if outage["status"] == "solved"]
        violation = federation.replicas[0].get("/v1/solutions/1/area")["violations"][-1]
        relieve = {name: violation[name] for name in ("kind", "element", "contingency")}
        studied = studying.done(federation.replicas[0], snapshot=1, outages="all", relieve=relieve)["study"]
        alarm = federation.replicas[0].get("/v1/constraints")["constraints"][0]["id"]
        victim, newest, done = federation.replicas[1], 1, threading.Event()
        seen = [Counter() for _ in range(CALLERS)]

        def call_on(caller):
            dice = random.Random(caller)
            while not done.is_set():
                replica = dice.choice([victim, *federation.replicas[:4]])
                folder = tmp_path / "centers" / replica.center
                method, route, which, query, body = dice.choice(
                    calls_for(folder, newest, dice.choice(keys), studied, alarm)
                )
                try:
                    path = f"{route.format(id=which)}?{query}"
                    seen[caller][route, status_of(replica, folder, method, path, body)] += 1
                except (OSError, HTTPException):
                    assert replica is victim
                    done.wait(0.05)

        callers = [pool.submit(call_on, caller) for caller in range(CALLERS)]
        try:
            for snapshot in range(2, 10):
                if snapshot == 3:
                    federation.kill(victim)
                elif snapshot == 7:
                    os.kill(victim.pid, signal.SIGTERM)
                    wait_until(lambda: not victim.is_running(), "it has stopped")
                elif snapshot in (5, 8):
                    federation.start([victim])
                publish(federation, snapshot, 1 + snapshot % 4, federation.one_per_center())
                newest = snapshot
            wait_until(victim.is_healthy, "it serves again")
            routes = set(victim.get("/v1/openapi.json")["paths"])
            served = routes - {"/v1/certificates", "/v1/recovery", "/v1/takeover"}  # It has no backup site.

            def has_called_all():
                answers = {answer for each in seen for answer in each.copy()}
                called = {route for route, _ in answers}
                return called == routes and served <= {route for route, status in answers if status == 200}

            wait_until(has_called_all, "every route has answered")
        finally:
            done.set()
        for caller in callers:
            caller.result()
        assert {status for each in seen for _, status in each if status >= 500} <= {503}
        assert all(replica.is_running() for replica in federation.replicas)
