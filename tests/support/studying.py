"""Studies through the HTTP API."""

import json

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
            assert row == {
                name: pytest.approx(value, abs=tolerances.get(name, power)) for name, value in wanted.items()
            }


def violations(area):
    return {(each["contingency"], each["kind"], each["element"]): each["value"] for each in area["violations"]}
