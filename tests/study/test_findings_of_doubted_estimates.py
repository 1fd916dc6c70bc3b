"""Doubt marks an estimate's findings, and never removes them."""

import pytest
from constraining import live
from pytest import approx
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.replica import wait_until


def without(scene, absent, rows=None):
    """Area-1's live list, once it has the estimate of the next snapshot."""
    scene.last += 1
    for center in set(range(1, len(scene.files) + 1)) - {absent}:
        scene.submit(center, (rows or {}).get(center, ()))
    wait_until(lambda: live(scene[1])["snapshot"] == scene.last, "the live list has the estimate")
    assert live(scene[1])["source"] == "estimate"
    return live(scene[1])


def warnings(listed):
    return " ".join(each["message"] for each in listed["cautions"] + listed["risks"])


def importing(load_mw, units, *lines):
    """Bus 4 is area-1's, and branch 1 is the tie that feeds it from area-3."""
    buses = [Bus(1, PV), Bus(2, REFERENCE, pd=100), Bus(3, PV, pd=100), Bus(1, pd=load_mw)]
    return Network(buses, units, [Line(3, 4, 0.01), *lines])


ROOMY = [Unit(1, 200, 2000), Unit(2, 100, 900), Unit(3, 300, 900)]
TIGHT = [Unit(1, 200, 300), Unit(2, 100, 150), Unit(3, 700, 900)]
BAD_ENDS = {
    "COLLAPSE": importing(400, ROOMY, Line(1, 4, 0.2), Line(1, 2, 0.01), Line(2, 3, 0.01)),
    "SHORTFALL": importing(800, TIGHT, Line(1, 4, 0.01), Line(1, 2, 0.01)),
    "400.0 MW": importing(400, [Unit(2, 100, 900), Unit(3, 500, 900)], Line(1, 4, 0.01), Line(2, 3, 0.01)),
}


@pytest.mark.parametrize("words", BAD_ENDS)
def test_the_absent_owners_tie_is_studied_whatever_its_loss_came_to(stage, words):
    scene = stage(BAD_ENDS[words], ["Import,branch,1"], "--deadline", 2)
    scene.publish()
    assert [outage["id"] for outage in scene.read(3)["contingencies"]] == ["Import"]
    listed = without(scene, 3)
    outages = scene[1].get(f"/v1/studies/{listed['study']}/area")["contingencies"]
    assert [outage["id"] for outage in outages] == ["absent-owners-tie-1"]
    assert words in warnings(listed)


def test_a_doubted_outage_keeps_its_loss_of_load(stage):
    buses = [Bus(1, REFERENCE, pd=100), Bus(1, pd=600, qd=200), Bus(1, pd=20), Bus(1, pd=50), Bus(2, PV, pd=300)]
    buses += [Bus(3, pd=100), Bus(3, PV, pd=100)]
    ends = [(1, 4), (1, 5), (4, 6), (6, 7), (5, 7)]
    lines = [Line(4, 2, 0.01), Line(4, 3, 0.01), *(Line(*each, 0.02) for each in ends)]
    units = [Unit(1, 170, 1500), Unit(5, 500, 1500), Unit(7, 600, 1500)]
    scene = stage(Network(buses, units, lines), ["City,branch,1", "Village,branch,2"], "--deadline", 2)
    scene.publish()
    listed = without(scene, 3, {1: ["bus,2,pd,610"]})
    assert "2 LOSE LOAD HERE. The worst is City, with 610.0 MW, and is undetermined" in warnings(listed)


RELAY = {
    "bus": ["name,base_kv,area,reference", "Hill,400,1,1", "Vale,400,1,", "East,400,2,", "West,400,2,", "Far,400,3,"],
    "branch": [
        "name,from_bus,to_bus,x_pu,rate_a_mva",
        *("North,Hill,Vale,0.015,300", "South,Hill,Vale,0.015,300", "Link,Hill,Far,0.01,"),
        *("Out,Hill,East,0.005,", "Across,East,West,0.005,", "In,West,Vale,0.005,"),
    ],
    "gen": ["name,bus,pg_mw,pmax_mw", "Dam,Hill,400,2000", "Steam,East,50,500", "Sea,Far,50,500"],
    "load": ["name,bus,p_mw", "Town,Vale,400", "Works,East,50", "Port,Far,50"],
    "scheme": ["name,watched_branch,unit,high", "Relay,Across,MVA,170"],
    "action": ["scheme,table,element,field,value", "Relay,branch,Across,status,0"],
}


@pytest.mark.parametrize(("absent", "settled"), [(2, "no_solution"), (3, "estimated")])
def test_a_stage_that_the_absent_centers_scheme_made_keeps_its_overload(stage, absent, settled):
    scene = stage(RELAY, ["North,branch,North"], "--settle", "--deadline", 2)
    scene.publish()
    (true,) = scene.read(1, "area?stage=settled")["violations"]
    listed = without(scene, absent)
    assert listed["levels"]["after_outage"] == 1
    path = f"/v1/studies/{listed['study']}"
    (outage,) = scene[1].get(f"{path}/contingencies")["contingencies"]
    assert (outage["status"], outage["settled"]["status"]) == ("estimated", settled)
    assert not scene[1].get(f"{path}/area")["violations"]
    (kept,) = scene[1].get(f"{path}/area?stage=settled")["violations"]
    assert (kept["name"], kept["value"]) == ("South", approx(true["value"], abs=1))


def test_a_recalled_overload_must_still_pass_the_limit(stage):
    scene = stage(RELAY, ["North,branch,North"], "--settle", "--deadline", 2)
    scene.publish()
    listed = without(scene, 2, {1: ["branch,South,rate_a,500"]})
    assert not scene[1].get(f"/v1/studies/{listed['study']}/area?stage=settled")["violations"]
    assert "NO SOLUTION ONCE SETTLED" in warnings(listed)


def test_an_estimate_clears_nothing(stage):
    scene = stage(RELAY, [], "--deadline", 2)
    scene.publish({1: ["branch,South,rate_a,100"]})
    scene.last += 1
    for center in (1, 2):
        scene.submit(center)
    (gone,) = scene.study(1, absent=["area-3"])["differences"]["violations"]
    assert (gone["name"], gone["change"], gone["why"]) == ("South", "unknown", "estimated")
