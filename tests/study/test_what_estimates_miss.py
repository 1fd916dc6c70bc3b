"""An advisory study beside the published solution of the same readings, with nothing changed at the absent center."""

import pytest
from pytest import approx
from test_stand_ins import chain, estimate, verdicts
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


def test_an_outage_that_lacks_headroom_is_not_estimated(stage):
    units = [Unit(1, 200, 400), Unit(2, 100, 100), Unit(3, 510, 780)]
    scene = stage(chain(units, (0, 300, 510), reference=3), ["Unit,generator,1"])
    heavier = ["gen,1,pg,300", "bus,2,pd,400"]
    scene.publish({1: heavier})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    assert not scene.read(1)["no_solution"]
    assert verdicts(estimate(scene, *heavier)) == ["undetermined"], "270 MW of headroom have made up for 300 MW"
    assert verdicts(estimate(scene, *heavier, "gen,2,pmax,220")) == [], "the asker's own headroom covers the doubt"


def test_a_shortfall_is_not_missed_where_only_a_small_unit_has_the_told_headroom(stage):
    units = [Unit(1, 50, 400), Unit(2, 100, 100), Unit(3, 850, 900), Unit(3, 40, 100)]
    scene = stage(chain(units, (0, 150, 890), reference=3), ["Unit,generator,1"])
    heavier = ["gen,1,pg,200", "bus,2,pd,300"]
    scene.publish({1: heavier})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    assert verdicts(estimate(scene, *heavier)) == ["undetermined"], "110 MW of headroom have made up for 200 MW"
    assert verdicts(estimate(scene, "gen,1,pg,40", "bus,2,pd,140")) == [], "the absent center has made up for 50 MW"


def test_a_base_case_that_needs_a_small_units_headroom_of_all_does_not_look_secure(stage):
    scene = stage(chain([Unit(1, 200, 200), Unit(3, 850, 900), Unit(3, 40, 100)], (0, 200, 890), reference=3), [])
    scene.publish()
    study = estimate(scene, "bus,2,pd,350")
    scene.submit(2)
    assert scene[1].outcome(scene.last)["reason"] == "shortfall"
    assert any("BASE CASE" in caution["message"] for caution in study["area"]["cautions"])


def test_a_collapse_that_the_absent_plants_reactive_limit_causes_is_not_missed(stage):
    buses = [Bus(1, REFERENCE), Bus(1, pd=100, qd=10), Bus(2, PV, pd=10)]
    units = [Unit(1, 100, 2000, qmax=2000), Unit(3, 10, 10, qmax=40)]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(x=0.3), Line(2, 3, 0.05)]), ["Line,branch,1"])
    heavier = ["bus,2,pd,230", "gen,1,pg,230"]
    scene.publish({1: heavier})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["collapse"]
    scene.publish()
    assert verdicts(estimate(scene, *heavier)) == ["undetermined"], "40 Mvar have held the voltage"
    assert verdicts(estimate(scene, "bus,2,pd,90", "gen,1,pg,90")) == [], "the absent center has given that much"


@pytest.mark.parametrize("outages", ["all", ["Line"]])
def test_nor_is_it_missed_behind_a_third_center(stage, outages):
    buses = [Bus(1, REFERENCE), Bus(1, pd=100, qd=10), Bus(2), Bus(3, PV, pd=10)]
    units = [Unit(1, 100, 2000, qmax=2000), Unit(4, 10, 10, qmax=40)]
    lines = [Line(x=0.01), Line(x=0.3), Line(2, 3, 0.02), Line(3, 4, 0.03)]
    scene = stage(Network(buses, units, lines), ["Line,branch,1"])
    scene.publish({1: ["bus,2,pd,230", "gen,1,pg,230"]})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["collapse"]
    scene.publish()
    assert verdicts(scene.study(1, snapshot=1, absent=["area-3"], outages=outages)) == ["undetermined"]


def test_the_trip_of_the_unit_that_took_the_slack_is_noticed(stage):
    units = [Unit(1, 300, 400), Unit(2, 100, 2500), Unit(2, 100, 1000), Unit(3, 500, 1500)]
    scene = stage(chain(units, (0, 500, 500)), ["Line,branch,1"], "--slack", "reference")
    both_off = ["gen,1,status,0", "gen,2,status,0"]
    scene.publish({1: both_off})
    true_mw = scene.read(1)["ties"][0]["p_mw"]
    assert abs(true_mw) > 300
    scene.publish({1: both_off[:1]})
    study = estimate(scene, *both_off)
    if study.get("reason") != "no_equivalent":
        estimated_mw = study["area"]["ties"][0]["p_mw"]
        assert estimated_mw == approx(true_mw, abs=5)


@pytest.mark.parametrize("before", [0, 1], ids=["starts", "trips"])
def test_a_third_center_notices_that_its_largest_unit_changes_who_takes_the_slack(stage, before):
    buses = [Bus(1, REFERENCE, pd=400), Bus(2, PV, pd=100), Bus(3, PV, pd=100)]
    units = [Unit(1, 0, status=0), Unit(2, 100, 1500), Unit(3, 50, 2500), Unit(3, 50, 1000)]
    scene = stage(Network(buses, units, [Line(x=0.02), Line(1, 3, 0.02)]), [], "--slack", "reference")
    scene.publish({3: [f"gen,3,status,{1 - before}"]})
    scene.publish({3: [f"gen,3,status,{before}", "bus,3,pd,120"]})
    scene.publish({3: [f"gen,3,status,{before}"]})
    assert scene.study(1, snapshot=1, absent=["area-2"])["reason"] == "no_equivalent"
    true_mw = [tie["p_mw"] for tie in scene[1].get("/v1/solutions/2/area")["ties"]]
    ties = scene.study(1, snapshot=2, absent=["area-2"])["area"]["ties"]
    assert [tie["p_mw"] for tie in ties] == approx(true_mw, abs=1)
