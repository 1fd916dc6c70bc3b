"""Studies through the HTTP API."""

import json
from datetime import UTC, datetime, timedelta

import pytest

HEADER = "table,element,field,value\n"


def ask(replica, **body):
    return replica.succeed("POST", "/v1/studies", json.dumps(body).encode()).json()["study"]


def outcome(replica, study):
    return replica.get(f"/v1/studies/{study}?wait=100")


def done(replica, **body):
    state = outcome(replica, ask(replica, **body))
    assert state["state"] == "done", state
    return state


def ranked(replica, path):
    """The path of a forecast or of the advisory setting, with the rank that lets it replace the last."""
    call, _, query = path.partition("?")
    rank = replica.get(f"{call}/rank?{query}")["next_rank"]
    return f"{path}{'&' if query else '?'}rank={rank}"


def put_forecast(replica, time, rows):
    return replica.succeed("PUT", ranked(replica, f"/v1/forecast?for={time}"), rows)


def put_advisory(replica, wanted):
    return replica.succeed("PUT", ranked(replica, "/v1/advisory"), json.dumps({"every_cycle": wanted}).encode())


def counted(replica, event):
    prefix = f'tieline_events_total{{event="{event}"}} '
    lines = replica.succeed("GET", "/metrics").body.decode().splitlines()
    return sum(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))


def with_rows(file, changes):
    """A center's snapshot file, with those rows in place of its own."""
    rows = dict(row.rsplit(",", 1) for row in file.decode().splitlines()[1:-1] + changes.splitlines()[1:])
    return (HEADER + "".join(f"{reading},{value}\n" for reading, value in rows.items()) + "end,,,\n").encode()


def expect_same_state(actual, expected, power=0.02, voltage=1e-5):
    tolerances = {"vm_pu": voltage, "va_deg": 200 * voltage, "loading_percent": 10 * power}
    for table in ("buses", "generators", "branches", "ties"):
        for row, wanted in zip(actual[table], expected[table], strict=True):
            near = {name: pytest.approx(value, abs=tolerances.get(name, power)) for name, value in wanted.items()}
            assert row == near, (row, near)


def violations(area):
    return {(each["contingency"], each["kind"], each["element"]): each["value"] for each in area["violations"]}


def stress(replica):
    """Opens the busiest branch that darkens nothing, and lowers the rating of the next."""
    area = replica.get("/v1/solutions/1/area")
    ends = [bus for branch in area["branches"] for bus in (branch["from_bus"], branch["to_bus"])]
    meshed = [each for each in area["branches"] if min(ends.count(each["from_bus"]), ends.count(each["to_bus"])) > 2]
    first, second, *_ = sorted(meshed, key=lambda branch: -abs(branch["p_from_mw"]))
    return f"{HEADER}branch,{first['element']},status,0\nbranch,{second['element']},rate_c,1\n"


def tomorrow():
    return (datetime.now(UTC) + timedelta(days=1)).strftime("%Y-%m-%dT18:00:00Z")
