"""A center's interchange is public, so its neighbours can be told when it jumps."""

import re

import pytest
from open_bugs import open_bug, promised
from test_long_absence import loop


def test_a_neighbour_is_cautioned_when_all_of_a_centers_loads_read_zero(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    assert scene.read(1)["cautions"] == []
    scene.publish({2: ["bus,3,pd,0", "bus,4,pd,0"]})
    [caution] = scene.read(1)["cautions"]
    export_mw = -sum(tie["p_mw"] for tie in scene.read(1)["ties"])
    told = re.search(r"area-2 from (\S+) to (\S+) MW", caution["message"])
    assert caution["kind"] == "jump"
    assert [float(mw) for mw in told.groups()] == pytest.approx([0, export_mw], abs=5)


def test_an_ordinary_change_of_load_gives_no_caution(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    scene.publish({2: ["bus,3,pd,150"]})
    assert scene.read(1)["cautions"] == []


@open_bug("vanished-load-gives-neighbours-no-caution")
def test_the_caution_stays_while_the_loads_read_zero(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    for _ in range(2):
        scene.publish({2: ["bus,3,pd,0", "bus,4,pd,0"]})
    promised(scene.read(1)["cautions"], "the second wrong solution has no caution")
