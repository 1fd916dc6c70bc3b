"""Twins that differ only in the neighbours' limits beyond the span give the same answers to any study.

TIELINE_TWIN_STUDIES=FIRST,COUNT makes an audit of them.
"""

import os
from collections import Counter
from random import Random

import pytest
from deployment import Deployment
from scene import rows_text
from studying import HEADER, ask, outcome, put_forecast, tomorrow
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import now

FIRST, COUNT = map(int, os.environ.get("TIELINE_TWIN_STUDIES", "1,120").split(","))

# The asker has buses 1 to 3. At each neighbour, the first unit is within an eighth of both its limits. The next two
# are the secret, and the last, which shares no slack, makes up for them. No published outage moves the slack far.
# The setpoints differ, or rounding would choose which end of a line is relieved.
NETWORK = Network(
    [
        Bus(1, REFERENCE, pd=200),
        Bus(1, PV, pd=20),
        Bus(1, pd=130),
        Bus(2, PV, pd=700),
        Bus(3, PV, pd=700),
        Bus(2, pd=20),
    ],
    [Unit(1, 250, 600), Unit(1, 60, 200), Unit(2, 60, 100, vg=1.003)]
    + [
        Unit(bus, pg, pmax, vg=1 + bus / 1000)
        for bus in (4, 5)
        for pg, pmax in ((90, 100), (200, 500), (150, 300), (260, 0))
    ],
    [
        Line(*ends, x=0.02, r=0.002, rate_c=150)
        for ends in ((1, 2), (1, 3), (2, 3), (1, 4), (3, 5), (4, 5), (4, 6), (4, 6))
    ],
    ["gen-2", "gen-3", "gen-4", "gen-8", *(f"branch-{line}" for line in range(1, 8))],
)
#: By the asker's load at bus 1. Only the first are published, since the others are measured too far apart.
TWINS = {200: (1, 2), 1100: (3, 4), 30_000: (5, 6)}
#: They name the study, or its snapshot's inputs.
OWN_TO_EACH = {"study", "snapshot", "asked_at", "age_s", "inputs", "message", "measured_at", "forecast_given_at"}


def neighbours_rows(first_unit, loading, dice):
    outputs = [(loading + dice.uniform(0, 0.1)) * pmax for pmax in (500, 300)]
    rows = [f"gen,{first_unit},pmin,80", f"gen,{first_unit + 3},pg,{610 - sum(outputs)}"]
    for unit, pg in enumerate(outputs, first_unit + 1):
        rows += [f"gen,{unit},pg,{pg}", f"gen,{unit},pmin,{dice.uniform(0, 0.4) * pg}"]
    return rows


@pytest.fixture(scope="module")
def asker(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("twins")
    federation = Deployment(program, NETWORK.write(folder / "study"), folder, "--replicas", 1)
    for replica in federation.replicas:
        replica.set("studies_per_minute", 10_000)
    with federation.running():
        for load_mw, snapshots in TWINS.items():
            for loading, snapshot in zip((0.35, 0.65), snapshots, strict=True):
                dice, measured_at = Random(loading), now()
                files = [[f"bus,1,pd,{load_mw}"], *(neighbours_rows(unit, loading, dice) for unit in (4, 8))]
                times = [measured_at if load_mw == 200 else "2020-01-01T00:00:00Z", measured_at, measured_at]
                for replica, rows, time in zip(federation.replicas, files, times, strict=True):
                    replica.submit(snapshot, time, rows_text(*rows, "end,,,").encode(), "&partial=true")
                assert (federation.replicas[0].outcome(snapshot)["state"] == "published") == (load_mw == 200)
        yield federation.replicas[0]


def drawn_rows(dice):
    mw = dice.choice([50, 200, 600, 1500])
    moved, output = dice.uniform(-mw, mw), dice.uniform(0, mw)
    steps = [
        [f"bus,3,pd,{130 + moved}"],
        [f"gen,2,pg,{60 + output}", f"gen,2,pmax,{200 + output}", f"bus,2,pd,{20 + output}"],
        [f"gen,1,pg,{250 + output}", f"gen,1,pmax,{250 + output}"],
        [f"branch,{dice.randint(1, 5)},status,0"],
        [f"bus,3,qd,{dice.uniform(0, 9000)}"],
        # The interconnection becomes a minor island.
        ["branch,1,status,0", "branch,3,status,0", "bus,2,pd,50000", "gen,3,pg,50000", "gen,3,pmax,60000"],
    ]
    rows = [
        row
        for step, odds in zip(steps, (0.7, 0.4, 0.2, 0.4, 0.1, 0.2), strict=True)
        if dice.random() < odds
        for row in step
    ]
    return dict(row.rsplit(",", 1) for row in ["bus,1,pd,200", *rows])


def drawn_order(dice, asker):
    rows = HEADER + "".join(f"{reading},{value}\n" for reading, value in drawn_rows(dice).items())
    order = {"changes": rows, "outages": dice.choice(["all", "all", [], ["gen-2"]])}
    if dice.random() < 0.2:
        put_forecast(asker, tomorrow(), order.pop("changes").encode())
        order["forecast_for"] = tomorrow()
    if dice.random() < 0.25:
        order["relieve"] = {"kind": "flow", "element": dice.randint(1, 5), "contingency": dice.choice([None, "gen-2"])}
    return order


def leaves(value, path=""):
    if isinstance(value, dict | list):
        for key, each in value.items() if isinstance(value, dict) else enumerate(value):
            if key not in OWN_TO_EACH:
                yield from leaves(each, f"{path}/{key}")
    else:
        yield path, value


def all_that_is_told(asker, snapshot, order):
    state = outcome(asker, ask(asker, snapshot=snapshot, **order))
    told, path = {"": state}, f"/v1/studies/{state['study']}"
    if state["state"] == "done":
        keys = [each["key"] for each in asker.get(f"{path}/contingencies")["contingencies"]]
        for read in ("area", "contingencies", "relief", *(f"area?contingency={key}&last_state=true" for key in keys)):
            answer = asker.call("GET", f"{path}/{read}")
            told[read] = answer.json() if answer.status == 200 else answer.status
    return state, dict(leaves(told))


def test_no_answer_depends_on_them(asker):
    ends = Counter()
    for seed in range(FIRST, FIRST + COUNT):
        dice = Random(seed)
        order = drawn_order(dice, asker)
        (state, one), (_, other) = (all_that_is_told(asker, each, order) for each in dice.choice([*TWINS.values()]))
        pairs = {path: (one.get(path, "missing"), other.get(path, "missing")) for path in one | other}
        assert not {path: pair for path, pair in pairs.items() if pair[0] != pytest.approx(pair[1], abs=1e-3)}, seed
        ends["in part" if state.get("outages_beyond_bound") else state["reason"] or state["state"]] += 1
    print(ends)
    assert ends.keys() >= {"done", "in part", "unbalanced", "diverged"}
