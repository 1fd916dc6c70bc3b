"""What an outage of the latest solution proves about an absent center's headroom, which is 110 MW here."""

import pytest
from open_bugs import open_bug, promised
from scene import rows_text
from test_stand_ins import ABSENT, chain, estimate, verdicts
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE

OPEN = open_bug("advisory-credits-the-wrong-headroom")


@pytest.mark.parametrize("own", [[], pytest.param(["Own,generator,1"], marks=OPEN)], ids=["alone", "beside its proof"])
def test_a_third_centers_unit_does_not_make_up_for_itself(stage, own):
    buses = [Bus(1, REFERENCE, pd=1000), Bus(2, PV, pd=890), Bus(3, PV, pd=200)]
    units = [Unit(1, 900, 900), Unit(1, 100, 300), Unit(2, 850, 900), Unit(2, 40, 100), Unit(3, 200, 1200)]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(1, 3, 0.01)]), [*own, "Third,generator,5"])
    derated = "gen,2,pmax,100"
    scene.publish({1: [derated]})
    assert [(each["center"], each["reason"]) for each in scene.read(1)["no_solution"]] == [("area-3", "shortfall")]
    scene.publish()
    unsolved = scene.study(1, absent=ABSENT, changes=rows_text(derated))["area"]["no_solution"]
    promised("area-3" in [each["center"] for each in unsolved], "110 MW of headroom have made up for 200 MW")


@pytest.mark.parametrize("pump_mw", [0, pytest.param(450, marks=OPEN)])
def test_a_pump_that_trips_with_a_unit_is_no_headroom(stage, pump_mw):
    station = [Unit(1, 50 + pump_mw, 700), Unit(1, -pump_mw, 0)]
    units = [*station, Unit(2, 100, 100), Unit(3, 850, 900), Unit(3, 40, 100)]
    scene = stage(chain(units, (0, 150, 890), reference=3), ["Station,generator,1", "Station,generator,2"])
    heavier = [f"gen,1,pg,{250 + pump_mw}", "bus,2,pd,350"]
    scene.publish({1: heavier})
    assert [each["reason"] for each in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    promised(verdicts(estimate(scene, *heavier)), "110 MW of headroom have made up for 250 MW")
