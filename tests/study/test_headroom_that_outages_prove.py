"""What an outage of the latest solution proves about an absent center's headroom, which is 110 MW here."""

import pytest
from scene import rows_text
from test_stand_ins import ABSENT, chain, estimate, verdicts
from tiny import Bus, DcLine, Line, Network, Unit

from harness.case import PV, REFERENCE


@pytest.mark.parametrize("own", [[], ["Own,generator,1"]], ids=["alone", "beside its proof"])
def test_a_third_centers_unit_does_not_make_up_for_itself(stage, own):
    buses = [Bus(1, REFERENCE, pd=1000), Bus(2, PV, pd=890), Bus(3, PV, pd=200)]
    units = [Unit(1, 900, 900), Unit(1, 100, 300), Unit(2, 850, 900), Unit(2, 40, 100), Unit(3, 200, 1200)]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(1, 3, 0.01)]), [*own, "Third,generator,5"])
    derated = "gen,2,pmax,100"
    scene.publish({1: [derated]})
    assert [(each["center"], each["reason"]) for each in scene.read(1)["no_solution"]] == [("area-3", "shortfall")]
    scene.publish()
    unsolved = scene.study(1, absent=ABSENT, changes=rows_text(derated))["area"]["no_solution"]
    assert "area-3" in [each["center"] for each in unsolved], "110 MW of headroom have made up for 200 MW"


@pytest.mark.parametrize("pump_mw", [0, 450])
def test_a_pump_that_trips_with_a_unit_is_no_headroom(stage, pump_mw):
    station = [Unit(1, 50 + pump_mw, 700), Unit(1, -pump_mw, 0)]
    units = [*station, Unit(2, 100, 100), Unit(3, 850, 900), Unit(3, 40, 100)]
    scene = stage(chain(units, (0, 150, 890), reference=3), ["Station,generator,1", "Station,generator,2"])
    heavier = [f"gen,1,pg,{250 + pump_mw}", "bus,2,pd,350"]
    scene.publish({1: heavier})
    assert [each["reason"] for each in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    assert verdicts(estimate(scene, *heavier)), "110 MW of headroom have made up for 250 MW"


def test_an_export_that_trips_with_a_unit_is_no_headroom(stage):
    buses = [Bus(1, PV), Bus(1, PV, pd=150), Bus(2, REFERENCE, pd=890), Bus(1, PV, pd=450)]
    units = [Unit(1, 500, 700), Unit(2, 100, 100), Unit(3, 850, 900), Unit(3, 40, 100), Unit(4, 10, 1000)]
    network = Network(buses, units, [Line(x=0.01), Line(2, 3, 0.02)], dc_lines=[DcLine(1, 4, 450)])
    scene = stage(network, ["Station,generator,1", "Station,dcline,1"])
    heavier = ["gen,1,pg,700", "bus,2,pd,350"]
    scene.publish({1: heavier})
    assert [each["reason"] for each in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    assert verdicts(estimate(scene, *heavier)), "110 MW of headroom have made up for 250 MW"


def test_a_third_centers_small_unit_does_not_speak_for_its_large_one(stage):
    buses = [Bus(1, REFERENCE, pd=150), Bus(2, PV, pd=890), Bus(3, PV, pd=890)]
    others = [Unit(bus, *powers) for bus in (2, 3) for powers in ((850, 900), (40, 100))]
    units = [Unit(1, 50, 400), Unit(1, 100, 100), *others]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(1, 3, 0.01)]), ["Unit,generator,1"])
    heavier = ["gen,1,pg,250", "bus,1,pd,350"]
    scene.publish({1: heavier})
    assert [each["reason"] for each in scene.read(1)["no_solution"]] == ["shortfall"]
    scene.publish()
    unsolved = scene.study(1, absent=ABSENT, changes=rows_text(*heavier))["area"]["no_solution"]
    assert [each["reason"] for each in unsolved] == ["undetermined"], "220 MW of headroom have made up for 250 MW"
    lighter = rows_text("gen,1,pg,40", "bus,1,pd,140")
    assert scene.study(1, absent=ABSENT, changes=lighter)["area"]["no_solution"] == []
