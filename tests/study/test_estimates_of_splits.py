"""A split whose survivor depends on the absent center's load, which is ten times the asker's."""

import pytest
from test_stand_ins import estimate, verdicts
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


@pytest.mark.parametrize("load_mw", [100, 105])
def test_a_pocket_whose_load_has_grown_does_not_outweigh_the_interconnection(stage, load_mw):
    buses = [Bus(1, PV, pd=100), Bus(1, PV, pd=30), Bus(2, REFERENCE, pd=1500)]
    units = [Unit(1, 100, 300), Unit(2, 30, 300), Unit(3, 1500, 3000)]
    scene = stage(Network(buses, units, [Line(x=0.01), Line(2, 3, 0.01)]), ["Link,branch,1"])
    row = f"bus,1,pd,{load_mw}"
    scene.publish({1: [row]})
    assert [each["lost_load_mw"] for each in scene.read(1)["losses"]] == [load_mw]
    scene.publish()
    study = estimate(scene, row)
    lost_mw = [each["lost_load_mw"] for each in study["area"]["losses"]]
    assert lost_mw == [load_mw] or verdicts(study) == ["undetermined"]
