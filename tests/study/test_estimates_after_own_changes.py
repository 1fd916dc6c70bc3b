"""Advisory studies in which at most the asker's own readings have changed."""

import math

import pytest
from studying import done
from test_stand_ins import chain, estimate, verdicts
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


@pytest.mark.parametrize("was_fed", [1, 0])
def test_a_tie_that_the_asker_has_energised_draws_its_charging_current(stage, was_fed):
    buses = [Bus(1, REFERENCE, pd=50), Bus(1), Bus(2, PV, pd=100)]
    lines = [Line(), Line(2, 3, 0.05, b=1.2), Line(1, 3, 0.05)]
    scene, open_there = stage(Network(buses, [Unit(1, 100), Unit(3, 50)], lines), []), {2: ["branch,2,status,0"]}
    scene.publish(open_there)
    assert len(scene.read(1)["violations"]) == 1
    scene.publish(open_there | {1: [f"branch,1,status,{was_fed}"]})
    assert estimate(scene)["area"]["violations"], "1.14 pu at bus 2 is missed"


@pytest.mark.parametrize("outage", [["Unit,generator,1"], ["Lines,branch,1", "Lines,branch,2"]])
@pytest.mark.parametrize("pmax", [250, 400])
def test_a_unit_does_not_cover_its_own_loss(stage, pmax, outage):
    units = [Unit(1, 150, pmax), Unit(2, 100, 100), Unit(3, 580, 780)]
    scene = stage(chain(units, (0, 250, 580), reference=3), outage)
    heavier = ["gen,1,pg,220", "bus,2,pd,320"]
    scene.publish({1: heavier})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    assert verdicts(estimate(scene, *heavier)), "200 MW of headroom have made up for 220 MW"


@pytest.mark.parametrize(
    ("own", "absent", "harmless", "decisive"),
    [
        (200, 1500, [200, 200.1, 203, 255], [1600]),
        (200, 240, [150, 203, 239], [243]),
        (1500, 200, [2000, 1480, 256], [190]),
        (240, 200, [237, 203], [199]),
    ],
)
def test_a_new_pmax_fails_a_study_only_if_it_may_move_the_slack(stage, own, absent, harmless, decisive):
    units = [Unit(1, 50, 400), Unit(2, 100, own), Unit(3, 100, absent)]
    scene = stage(chain(units, (0, 150, 100)), [], "--slack", "reference")
    changes = {pmax: ["gen,1,status,0", f"gen,2,pmax,{pmax}"] for pmax in harmless + decisive}
    true_mw = {}
    for pmax, rows in changes.items():
        scene.publish({1: rows})
        true_mw[pmax] = scene.read(1)["ties"][0]["p_mw"]
    scene.publish({1: ["gen,1,status,0"]})
    last_mw = scene.read(1)["ties"][0]["p_mw"]
    for pmax in harmless:
        study = estimate(scene, *changes[pmax])
        assert study["state"] == "done", (pmax, study.get("reason"))
        assert study["area"]["ties"][0]["p_mw"] == pytest.approx(true_mw[pmax], abs=1)
    for pmax in decisive:
        assert abs(true_mw[pmax] - last_mw) > 40
        assert estimate(scene, *changes[pmax]).get("reason") == "no_equivalent"


def test_a_third_centers_new_pmax_is_weighed_against_the_absent_unit(stage):
    buses = [Bus(1, REFERENCE, pd=150), Bus(2, PV, pd=100), Bus(3, PV, pd=100)]
    units = [Unit(1, 150, 400), Unit(2, 100, 240), Unit(3, 100, 200)]
    scene = stage(Network(buses, units, [Line(1, 2, 0.02), Line(2, 3, 0.02)]), [], "--slack", "reference")
    off = ["gen,1,status,0"]
    scene.publish({1: off})
    for pmax, reason in [(230, None), (250, "no_equivalent")]:
        scene.last += 1
        scene.submit(1, off)
        scene.submit(3, [f"gen,3,pmax,{pmax}"])
        assert scene.study(1, absent=["area-2"]).get("reason") == reason


@pytest.mark.parametrize("qmax", [2000, 5])
def test_a_deep_collapse_of_an_own_feeder_is_told(stage, qmax):
    buses = [Bus(1, REFERENCE), Bus(1, pd=400), Bus(2, PV, pd=20, qd=10)]
    units = [Unit(1, 400, 20000, qmax=9000), Unit(3, 20, 40, qmax=qmax)]
    scene = stage(Network(buses, units, [Line(), Line(), Line(1, 3, 0.05)]), ["Line,branch,1"])
    heavier = ["bus,2,pd,900", "gen,1,pg,900"]
    scene.publish({1: heavier})
    assert scene.read(1)["no_solution"][0]["margin"] < 0.2
    scene.publish()
    told = verdicts(estimate(scene, *heavier))
    assert told == ["collapse"], told


def test_the_collapse_of_a_feeder_that_the_absent_center_supplies_is_told(stage):
    buses = [Bus(1), Bus(1, pd=300), Bus(2, REFERENCE)]
    lines = [Line(), Line(), Line(1, 3, 0.0005)]
    scene = stage(Network(buses, [Unit(3, 600, 2000, qmax=9000)], lines), ["Line,branch,1"])
    scene.publish({1: ["bus,2,pd,600"]})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["collapse"]
    scene.publish()
    assert verdicts(estimate(scene, "bus,2,pd,600")) == ["collapse"]


@pytest.mark.parametrize("pmax", [9999, math.inf])
def test_the_absent_reference_unit_may_be_unlimited(stage, pmax):
    scene = stage(chain([Unit(1, 100, 250), Unit(3, 100, pmax)], (0, 100, 100), reference=3), [])
    scene.publish()
    study = estimate(scene)
    assert study["state"] == "done", study.get("reason")


@pytest.mark.parametrize("more_mw", [147, 91])
def test_a_base_case_that_lacks_headroom_does_not_look_secure(stage, more_mw):
    scene = stage(chain([Unit(1, 200, 200), Unit(3, 130, 200)], (0, 200, 130), reference=3), [])
    scene.publish()
    study = estimate(scene, f"bus,2,pd,{200 + more_mw}")
    scene.submit(2)
    assert scene[1].outcome(scene.last)["reason"] == "shortfall"
    assert study.get("reason") == "shortfall" or "BASE CASE" in study["area"]["cautions"][0]["message"]
    assert estimate(scene, "bus,2,pd,240", "gen,1,pmax,250")["area"]["cautions"] == []


@pytest.mark.parametrize("owner", [1, 3], ids=["a redispatch that no tie shows", "a third center's unit"])
def test_a_third_center_covers_only_with_what_it_has_left(stage, owner):
    buses = [Bus(1, PV, pd=250), Bus(2, REFERENCE, pd=580), Bus(3, PV, pd=250)]
    small = [Unit(1, 30, 30), Unit(3, 30, 30)]
    units = [Unit(1, 220, 220), Unit(2, 580, 780), Unit(3, 220, 400 if owner == 3 else 220), *small]
    scene = stage(Network(buses, units, [Line(1, 2, 0.02), Line(2, 3, 0.02)]), [f"Unit,generator,{owner}"])
    scene.publish()
    assert [each["reason"] for each in scene.read(1, "contingencies")["contingencies"]] == ["shortfall"]
    scene.publish({3: ["gen,5,pmax,200"]})
    study = done(scene[1], snapshot=1, absent=["area-2"])["study"]
    told = scene[1].get(f"/v1/studies/{study}/contingencies")["contingencies"]
    assert [each["reason"] for each in told] == ["undetermined"]
