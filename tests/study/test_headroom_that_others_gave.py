"""An outage of the latest solution may have been made up for by something other than the absent center's units."""

import pytest
from open_bugs import promised
from scene import rows_text
from test_stand_ins import ABSENT, estimate
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE

with_and_without_proof = pytest.mark.parametrize(
    "proof", [[], ["Large,generator,2"]], ids=["alone", "beside its proof"]
)


def reason_for_small(area):
    (key,) = (each["key"] for each in area["contingencies"] if each["id"] == "Small")
    return next((each["reason"] for each in area["no_solution"] if each["contingency"] == key), None)


@with_and_without_proof
def test_headroom_that_a_third_center_has_spent_is_not_the_absent_ones(stage, proof):
    buses = [Bus(1, REFERENCE, pd=1020), Bus(2, PV, pd=900), Bus(3, PV, pd=3900)]
    own = [Unit(1, 900, 900), Unit(1, 100, 100), Unit(1, 20, 20)]
    units = [*own, Unit(2, 895, 900), Unit(2, 5, 30), Unit(3, 3900, 4000)]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(1, 3, 0.01)]), [*proof, "Small,generator,3"])
    heavier = "bus,1,pd,1145"
    scene.publish({1: [heavier]})
    assert reason_for_small(scene.read(1)) == "shortfall"
    scene.publish()
    area = scene.study(1, absent=ABSENT, changes=rows_text(heavier))["area"]
    promised(reason_for_small(area), "130 MW of headroom have made up for 145 MW")


@with_and_without_proof
def test_load_that_fell_with_the_voltage_is_no_headroom(stage, proof):
    buses = [Bus(1, REFERENCE, pd=819), Bus(2, PV, pd=900), Bus(1, PV, gs=400)]
    units = [Unit(1, 1140, 1140), Unit(3, 100, 100, vg=1.05), Unit(1, 20, 20), Unit(2, 895, 900), Unit(2, 5, 60)]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(1, 3, 0.05)]), [*proof, "Small,generator,3"])
    heavier = ["gen,3,pg,85", "gen,3,pmax,85", "bus,1,pd,884"]
    scene.publish({1: heavier})
    assert reason_for_small(scene.read(1)) == "shortfall"
    scene.publish()
    promised(reason_for_small(estimate(scene, *heavier)["area"]), "60 MW of headroom have made up for 85 MW")
