"""Every route gets the costliest inputs that its limits let in, while snapshots publish."""

import json
import re
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from http.client import HTTPException
from itertools import count
from pathlib import Path

import pytest
from deployment import Deployment
from raw_calls import begin, body_on
from studying import HEADER, tomorrow
from tiny import Network

from harness.federation import now

MOST_BYTES = 1400 << 20
"""Two thirds of the machine that the docs ask for."""
MOST_CPU_S = 30
"""For one call."""
MOST_HELD_BYTES = 384 << 20
MOST_AT_ONCE = 16
NAMED = "tieline model,1\nbase_mva,100\n"
CASE = "function mpc = a\nmpc.version = '2';\nmpc.baseMVA = 100;\n"


def repeated(head, item, tail=""):
    """Gives the text of nearly a size, also once it is escaped. A `#` in `item` counts up."""

    def text(size):
        times = (size - len(json.dumps(head + tail)) - 60) // (len(json.dumps(item.replace("#", "0" * 8))) - 2)
        if "#" not in item:
            return head + item * times + tail
        before, after = item.split("#")
        return head + before + (after + before).join(map(str, range(10**7, 10**7 + times))) + after + tail

    return text


def inside(member, text, **others):
    return lambda size: json.dumps({**others, member: text(size - len(json.dumps(others)))})


ANY = {
    "nesting": repeated("", "["),
    "one long word": repeated('{"', "a", '": 1}'),
    "many members": repeated("{", '"#":1,', '"a":1}'),
}
ROWS = {
    "one row again": repeated(HEADER, "bus,1,pd,1\n", "end,,,\n"),
    "unknown buses": repeated(HEADER, "bus,#,pd,1\n", "end,,,\n"),
    "empty rows": repeated(HEADER, ",\n", "end,,,\n"),
    "one wide row": repeated(HEADER, ",", "\n"),
    "one long cell": repeated(HEADER + "bus,", "a", ",pd,1\nend,,,\n"),
}
MODELS = {
    "buses": repeated(CASE + "mpc.bus = [\n", "# 1 0 0 0 0 1 1 0 1 1 2 0;", "];\n"),
    "short rows": repeated(CASE + "mpc.bus = [\n", "1;", "];\n"),
    "one wide row": repeated(CASE + "mpc.bus = [\n", "1 ", "];\n"),
    "unknown table": repeated(CASE + "mpc.other = [\n", "1;", "];\n"),
    "unknown fields": repeated(CASE, "mpc.a#=1;"),
    "names": repeated(CASE + "mpc.bus_name = {\n", "'';", "};\n"),
    "named buses": repeated(NAMED + "[bus]\nname,base_kv\n", "b#,1\n", "[end]\n"),
    "nameless buses": repeated(NAMED + "[bus]\nbase_kv\n", "1\n", "[end]\n"),
    "named branches": repeated(
        NAMED + "[bus]\nname,base_kv\na,1\nb,1\n[branch]\nname,from_bus,to_bus,x_pu\n", "c#,a,b,1\n", "[end]\n"
    ),
}


def bodies_for(route, model):
    outages = repeated("id,kind,element\n", "#,branch,1\n", "end,,\n")
    return ANY | {
        "PUT /v1/snapshots/{id}": ROWS,
        "PUT /v1/forecast": ROWS,
        "POST /v1/studies": {name: inside("changes", rows, snapshot=1) for name, rows in ROWS.items()},
        "POST /v1/models": {name: inside("case", text) for name, text in MODELS.items()}
        | {"outages": inside("contingencies", outages, case=model)},
        "POST /v1/approvals": {
            "keys": repeated("", "a#=1\n"),
            "deep keys": repeated("", "a.", "a=1\n"),
            "centers": repeated("", "[[centers]]\n"),
            "lists": repeated("a=[", "[],", "]\n"),
        },
    }.get(route, {})


with (Path(__file__).parents[2] / "src/api/openapi.json").open() as file:
    ROUTES = {
        f"{verb.upper()} {path}": call
        for path, calls in json.load(file)["paths"].items()
        for verb, call in calls.items()
    }


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as started:
        started.snapshots = count(1)
        started.must_publish(next(started.snapshots))
        yield started


def cost_of(federation, call, times):
    """The replica's greatest size, and the mean time that the calls took of it."""
    replica = federation.replicas[0]

    def make():
        with suppress(OSError, HTTPException):  # At the limit on bytes, it may make way for a snapshot.
            answer = replica.call(*call)
            assert answer.status != 500, answer.body[:300]
            assert len(answer.body) < 2**20, answer.body[:300]

    peak, before_s = 0, replica.cpu_s()
    with ThreadPoolExecutor(times + 1) as pool:
        calls = [pool.submit(make) for _ in range(times)]

        def publish():
            federation.must_publish(next(federation.snapshots))
            while wait(calls, 0.3).not_done:
                federation.must_publish(next(federation.snapshots))

        tasks = [*calls, pool.submit(publish)]
        while wait(tasks, 0.01).not_done:
            peak = max(peak, replica.anonymous_bytes())
        for task in tasks:
            task.result()
    return peak, (replica.cpu_s() - before_s) / times


@pytest.mark.parametrize("route", [route for route, call in ROUTES.items() if "requestBody" in call])
def test_the_largest_bodies(federation, route):
    replica, (method, path) = federation.replicas[0], route.replace("{id}", "999999").split()
    path += {"/v1/forecast": f"?for={tomorrow()}", "/v1/snapshots/999999": f"?measured_at={now()}"}.get(path, "")
    limit = int(re.findall(rb"limit of (\d+)", body_on(begin(replica, f"{method} {path}", replica.token, 2**40)))[0])
    for name, text in bodies_for(route, replica.model()).items():
        body = text(limit).encode()
        assert limit / 3 < len(body) <= limit, name
        federation.kill(replica)
        federation.restart([replica])
        size, cpu_s = cost_of(federation, (method, path, body), min(MOST_HELD_BYTES // limit, MOST_AT_ONCE))
        assert size < MOST_BYTES, name
        assert cpu_s < MOST_CPU_S, name


@pytest.mark.parametrize("value", ["0", "-1", "4294967296", "18446744073709551615", "1e308", "a," * 5000], ids=len)
def test_the_most_extreme_parameters(federation, value):
    replica = federation.replicas[0]
    study = replica.succeed("POST", "/v1/studies", b'{"snapshot": 1}').json()["study"]
    assert replica.get(f"/v1/studies/{study}?wait=60")["state"] == "done"
    for route, call in ROUTES.items():
        if route == "GET /v1/events":  # Its answer has no end, and its one parameter is a flag.
            continue
        method, path = route.replace("{id}", study if "studies" in route else "1").split()
        taken = replica.call(method, f"{path}?unknown=1").body.decode().partition("this call takes ")[2]
        for name in re.findall(r"\w+", taken.split('"')[0]):
            size, cpu_s = cost_of(
                federation, (method, f"{path}?{name}={value}", b"" if "requestBody" in call else None), 2
            )
            assert (size < MOST_BYTES, cpu_s < 1) == (True, True), (route, name)
