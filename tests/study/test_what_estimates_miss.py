"""An advisory study beside the published solution of the same readings, with nothing changed at the absent center."""

from open_bugs import open_bug, promised
from pytest import approx
from test_stand_ins import chain, estimate, verdicts
from tiny import Unit


@open_bug("advisory-misses-a-shortfall")
def test_an_outage_that_lacks_headroom_is_not_estimated(stage):
    units = [Unit(1, 200, 400), Unit(2, 100, 100), Unit(3, 510, 780)]
    scene = stage(chain(units, (0, 300, 510), reference=3), ["Unit,generator,1"])
    heavier = ["gen,1,pg,300", "bus,2,pd,400"]
    scene.publish({1: heavier})
    assert [outage["reason"] for outage in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    assert not scene.read(1)["no_solution"]
    promised(verdicts(estimate(scene, *heavier)), "270 MW of headroom have made up for 300 MW")


@open_bug("advisory-misses-the-trip-of-the-slacks-heir")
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
        promised(estimated_mw == approx(true_mw, abs=5), f"the tie has {estimated_mw} MW for {true_mw}")
