"""What an advisory study loses when at most the asker's own readings have changed."""

import math

import pytest
from open_bugs import open_bug, promised
from test_stand_ins import chain, estimate, verdicts
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


@pytest.mark.parametrize("was_fed", [1, pytest.param(0, marks=open_bug("advisory-keeps-a-charged-tie-dead"))])
def test_a_tie_that_the_asker_has_energised_draws_its_charging_current(stage, was_fed):
    buses = [Bus(1, REFERENCE, pd=50), Bus(1), Bus(2, PV, pd=100)]
    lines = [Line(), Line(2, 3, 0.05, b=1.2), Line(1, 3, 0.05)]
    scene, open_there = stage(Network(buses, [Unit(1, 100), Unit(3, 50)], lines), []), {2: ["branch,2,status,0"]}
    scene.publish(open_there)
    assert len(scene.read(1)["violations"]) == 1
    scene.publish(open_there | {1: [f"branch,1,status,{was_fed}"]})
    promised(estimate(scene)["area"]["violations"], "1.14 pu at bus 2 is missed")


@pytest.mark.parametrize("pmax", [250, pytest.param(400, marks=open_bug("advisory-counts-a-lost-units-headroom"))])
def test_a_unit_does_not_cover_its_own_loss(stage, pmax):
    units = [Unit(1, 150, pmax), Unit(2, 100, 100), Unit(3, 580, 780)]
    scene = stage(chain(units, (0, 250, 580), reference=3), ["Unit,generator,1"])
    heavier = ["gen,1,pg,220", "bus,2,pd,320"]
    scene.publish({1: heavier})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    promised(verdicts(estimate(scene, *heavier)), "200 MW of headroom have made up for 220 MW")


@pytest.mark.parametrize("pmax", [200, pytest.param(200.1, marks=open_bug("advisory-fails-when-a-pmax-drifts"))])
def test_a_small_units_new_pmax_leaves_the_slack_with_a_large_one(stage, pmax):
    units = [Unit(1, 300, 400), Unit(2, 100, 200), Unit(3, 500, 1500)]
    scene = stage(chain(units, (0, 400, 500)), [], "--slack", "reference")
    scene.publish({1: ["gen,1,status,0"]})
    study = estimate(scene, "gen,1,status,0", f"gen,2,pmax,{pmax}")
    promised(study["state"] == "done", study.get("reason"))


@pytest.mark.parametrize("qmax", [2000, pytest.param(5, marks=open_bug("advisory-withholds-a-local-collapse"))])
def test_a_deep_collapse_of_an_own_feeder_is_told(stage, qmax):
    buses = [Bus(1, REFERENCE), Bus(1, pd=400), Bus(2, PV, pd=20, qd=10)]
    units = [Unit(1, 400, 20000, qmax=9000), Unit(3, 20, 40, qmax=qmax)]
    scene = stage(Network(buses, units, [Line(), Line(), Line(1, 3, 0.05)]), ["Line,branch,1"])
    heavier = ["bus,2,pd,900", "gen,1,pg,900"]
    scene.publish({1: heavier})
    assert scene.read(1)["no_solution"][0]["margin"] < 0.2
    scene.publish()
    told = verdicts(estimate(scene, *heavier))
    promised(told == ["collapse"], told)


@pytest.mark.parametrize("pmax", [9999, pytest.param(math.inf, marks=open_bug("advisory-fails-on-an-unlimited-unit"))])
def test_the_absent_reference_unit_may_be_unlimited(stage, pmax):
    scene = stage(chain([Unit(1, 100, 250), Unit(3, 100, pmax)], (0, 100, 100), reference=3), [])
    scene.publish()
    study = estimate(scene)
    promised(study["state"] == "done", study.get("reason"))


@pytest.mark.parametrize("more_mw", [147, pytest.param(91, marks=open_bug("advisory-hides-a-base-shortfall"))])
def test_a_base_case_that_lacks_headroom_does_not_look_secure(stage, more_mw):
    scene = stage(chain([Unit(1, 200, 200), Unit(3, 130, 200)], (0, 200, 130), reference=3), [])
    scene.publish()
    study = estimate(scene, f"bus,2,pd,{200 + more_mw}")
    scene.submit(2)
    assert scene[1].outcome(scene.last)["reason"] == "shortfall"
    promised(study["state"] == "failed" or study["area"]["cautions"], f"70 MW have made up for {more_mw} MW")
