"""Reliefs of random networks among real processes, against a central power flow and against published snapshots.

TIELINE_RELIEF_NETWORKS=FIRST,COUNT makes an audit of them. Each check yields its complaints.
"""

import os
import subprocess
from collections import Counter
from contextlib import contextmanager
from math import isnan

import pytest
from central_factors import CentralFlow, dc_terminals
from deployment import Deployment
from relief_desk import Desk, name_of
from studying import HEADER

from harness.case import read_case, read_outages

FIRST, COUNT = map(int, os.environ.get("TIELINE_RELIEF_NETWORKS", "1,3").split(","))
WITH_FEATURES = 100_000_000
LIKE_A_MW = {"vg": 0.001, "tap": 0.001, "shift": 0.05}


def size_of(kind, field):
    """A factor of this size counts as 1."""
    return (1 if kind == "flow" else 0.001) / LIKE_A_MW.get(field, 1)


def controls_in(case, own):
    """Those that must be listed, unless their factors are small."""
    units = [row for row, bus in enumerate(case.gen["bus"], 1) if bus in own and case.gen["status"][row - 1] > 0]
    found = {(field, row) for row in units for field in ("pg", "vg")}
    for field in ("pd", "bs"):
        found |= {(field, int(bus)) for bus in case.bus["number"][case.bus[field] != 0] if bus in own}
    for field, neutral in (("tap", (0, 1)), ("shift", (0,))):
        rows = enumerate(zip(case.branch["from"], case.branch[field], strict=True), 1)
        found |= {(field, row) for row, (bus, value) in rows if bus in own and value not in neutral}
    return found


def case_of(desk, study, areas):
    case = read_case(study / "case.m")
    outage = read_outages(study, case)[desk.names[desk.key]] if desk.key else []
    for number, area in enumerate(areas):
        case.bus["area"][case.positions([bus["bus"] for bus in area["buses"]])] = number
    case = case.with_centers({desk.replicas.index(desk.asker): desk.rows})
    return case.without([each for each in outage if each[0] != "dcline"])


def check_factors(desk, study, slack, counts):
    areas, relieved = desk.areas(desk.path), (desk.kind, desk.element, desk.asker.center)
    case, own = case_of(desk, study, areas), {area["center"]: {bus["bus"] for bus in area["buses"]} for area in areas}
    ends = [case.branch[end][desk.element - 1] for end in ("from", "to")] if desk.kind == "flow" else [desk.element]
    root = next(bus for bus in ends if bus in own[desk.asker.center])
    flow = CentralFlow(case, dc_terminals((study / "case.m").read_text()), areas, root, slack == "shared")
    if flow.has_kink:
        return
    if desk.relief["value"] != pytest.approx(true := flow.value(*relieved, {}), rel=1e-3):
        yield f"the value is {desk.relief['value']} for {true}"
    for buses, relief in zip(own.values(), desk.reliefs, strict=True):
        told = {(each["field"], each["element"]): each["factor"] for each in relief["factors"]}
        told |= {("tie", each["element"]): each["factor"] for each in relief["ties"]}
        for field, number in told.keys() | controls_in(case, buses):
            is_open_here = field == "tie" and number - 1 in case.closed_ends and relief["element"] is not None
            if (true := 0 if is_open_here else flow.factor(relieved, field, number)) is None:
                continue
            size, said = size_of(desk.kind, field), told.get((field, number))
            largest = max([abs(told[each]) for each in told if each[0] == field], default=0)
            if abs((said or 0) - true) > 0.002 * max(size, largest if said is None else abs(true)):
                yield f"{field} of {number} has {said} for {true}"
            counts[field] += abs(true) > 0.01 * size


def slope_by_studies(desk, helper, row, step):
    """And by how much those of its two sides differ."""
    change = f"{row['table']},{row['element']},{row['field']}"
    lower, upper = (desk.value(desk.study_on_top(helper, f"{change},{row['value'] + by}\n")) for by in (-step, step))
    return (upper - lower) / (2 * step), abs(lower + upper - 2 * desk.relief["value"]) / step


def check_factors_by_studies(desk, counts):
    """The central power flow knows no named model. A study's own error leaves only twice the tolerance to be shown."""
    rows = [(helper, row) for helper, own in zip(desk.replicas, desk.reliefs, strict=True) for row in own["factors"]]
    desk.dice.shuffle(rows)
    for field, (helper, row) in {row["field"]: (helper, row) for helper, row in rows if row["field"] != "pg"}.items():
        size, step = size_of(desk.kind, field), 0.5 * LIKE_A_MW.get(field, 1)
        true, bend = slope_by_studies(desk, helper, row, step)
        if bend < 0.004 * size:
            tolerance = 0.004 * max(size, abs(true))
            # Kinks on both sides can cancel in the bend. A wrong factor is as wrong over a shorter step.
            if not (
                abs(row["factor"] - true) <= tolerance
                or abs(row["factor"] - slope_by_studies(desk, helper, row, step / 10)[0]) <= tolerance
            ):
                yield f"{row} for {true}"
            counts[field] += abs(true) > 0.01 * size


def is_past(relief, value):
    """Of the nodes that switches join, only one lists the violation. No upper limit here is as low as 1 pu."""
    limit = relief["limit"] or value
    return (limit - value if relief["kind"] == "voltage" and limit <= 1 else value - limit) > 1e-4 * limit


def check_plan(desk, counts):
    relief, moves = desk.relief, desk.relief["plan"]["moves"]
    published = desk.publish(relief["plan"]["changes"]) if moves else desk.path
    counts["cured" if relief["cured"] and moves else "eased" if moves else "no plan"] += 1
    if relief["after"] != pytest.approx(true := desk.value(published), rel=1e-3, abs=1e-4):
        yield f"after is {relief['after']} for {true}"
        return
    before, after = desk.violations(desk.path), desk.violations(published)
    clear = {name for name, each in after.items() if abs(each["value"] / each["limit"] - 1) > 1e-4}
    told = {
        name_of(each) for each in relief["new_violations"] if not each["contingency"] or each["stage"] == desk.stage
    }
    if not clear - before.keys() <= told <= after.keys() - before.keys():
        yield f"the new violations are {after.keys() - before.keys()}, not {relief['new_violations']}"
    stands = is_past(relief, true) or any(name[:3] == (desk.key, desk.kind, desk.element) for name in clear)
    if relief["cured"] and (stands or relief["new_violations"]):
        yield "it is not cured"
    rooms = {(each["table"], each["element"], each["field"]): each for each in relief["factors"]}
    for move in moves:
        room, by = rooms.get((move["table"], move["element"], move["field"]), {}), move["to"] - move["from"]
        if (most := room.get("up" if by > 0 else "down")) is not None and abs(by) > most + 1e-6:
            yield f"{move} leaves its room"
        if move["field"] == "pg" and move["from"] < 0 < by:
            yield f"{move} sheds load"
    if abs(sum(move["to"] - move["from"] for move in moves if move["field"] == "pg")) > 0.05:
        yield f"{moves} do not balance"


def traded(units, wanted):
    """Between the units whose factors differ most. Gives their moves, or none if their room is too small."""
    units = [each | {"up": 0} if each["value"] < 0 else each for each in units]  # That would shed load.
    units = sorted(units, key=lambda each: each["factor"] * wanted)
    falling, rising = ([[each, each[side]] for each in units if each[side]] for side in ("down", "up"))
    moves, left = Counter(), abs(wanted)
    while left > 1e-9 and falling and rising:
        low, high = falling[0], rising[-1]
        if (gain := (high[0]["factor"] - low[0]["factor"]) * wanted / abs(wanted)) <= 0:
            break
        mw = min(left / gain, low[1], high[1])
        left -= gain * mw
        for entry, by in ((low, -mw), (high, mw)):
            entry[1] -= mw
            moves[entry[0]["element"], entry[0]["value"]] += by
        falling, rising = ([each for each in side if each[1] > 0] for side in (falling, rising))
    return moves if left <= 1e-9 else {}


def check_against_a_rival(desk, counts):
    """Where a simple plan cures, Tieline's must too, with not much more for as much relief."""
    relief, before = desk.relief, desk.violations(desk.path)
    others = {name for name in before if name[:3] != (desk.key, desk.kind, desk.element)}
    if others == before.keys():
        return
    share = 0.98 if desk.kind == "flow" else 1.004 if relief["value"] < relief["limit"] else 0.996
    wanted = share * relief["limit"] - relief["value"]
    moves = traded([each for each in relief["factors"] if each["field"] == "pg"], wanted)
    rows = "".join(f"gen,{unit},pg,{value + by}\n" for (unit, value), by in moves.items())
    if not moves or isnan(reached := desk.value(path := desk.publish(HEADER + desk.rows + rows))):
        return
    if desk.violations(path).keys() <= others and (not relief["cured"] or (reached - relief["after"]) * wanted >= 0):
        counts["rivals"] += 1
        mw = sum(map(abs, moves.values())) / 2
        if not relief["cured"] or relief["plan"]["mw"] > 1.25 * mw + 0.05:
            yield f"{rows!r} reach {reached} with {mw} MW, and {relief['plan']} reaches {relief['after']}"


@contextmanager
def running(program, folder, seed, is_named, slack):
    """Every other plain network is cut anew, into few areas, so that its centers have enough units for plans."""
    writing = [program.path.with_name("solve_study"), "--random", str(seed), "1", "--write", folder]
    subprocess.run(writing + ["--named"] * is_named, check=True, capture_output=True)
    options = ["--settle"] if is_named else ["--areas", seed % 4] if seed % 4 > 1 else []
    options += ["--replicas", 1, "--slack", slack, "--deadline", 100]
    federation = Deployment(program, folder / str(seed), folder / f"run-{seed}", *options)
    for replica in federation.replicas:
        replica.set("studies_per_minute", 10_000)
    with federation.running():
        yield federation


@pytest.mark.parametrize("slack", ["shared", "reference"])
@pytest.mark.parametrize(("first", "is_named"), [(0, False), (WITH_FEATURES, False), (WITH_FEATURES, True)])
def test_factors_are_derivatives_and_plans_do_what_they_say(program, tmp_path, first, is_named, slack):
    counts, faults = Counter(), []
    for seed in range(first + FIRST, first + FIRST + COUNT):
        with running(program, tmp_path, seed, is_named, slack) as federation:
            desk = federation.publish(1, federation.snapshot_files(1)).solution and Desk(federation, seed)
            for stage in ["instant", "settled" if is_named else "instant"] * 4 if desk else []:
                if desk.draw(stage) and desk.relieve():
                    found = [*check_plan(desk, counts), *check_against_a_rival(desk, counts)]
                    study = tmp_path / str(seed)
                    found += (
                        check_factors_by_studies(desk, counts)
                        if is_named
                        else check_factors(desk, study, slack, counts)
                    )
                    faults += [f"seed {seed}, {desk}: {each}" for each in found]
    print(counts)
    assert not faults, "\n".join(faults)
    assert min(counts["vg"], counts["tap"], counts["p" if is_named else "tie"], counts["cured"] + counts["eased"]) > 0
