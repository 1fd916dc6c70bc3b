"""A center's interchange is public, so its neighbours can be told when it jumps."""

from open_bugs import open_bug, promised
from test_long_absence import loop


@open_bug("vanished-load-gives-neighbours-no-caution")
def test_a_neighbour_is_cautioned_when_all_of_a_centers_loads_read_zero(stage):
    scene = stage(loop(), ["Line,branch,1"])
    scene.publish()
    assert scene.read(1)["cautions"] == []
    scene.publish({2: ["bus,3,pd,0", "bus,4,pd,0"]})
    promised(scene.read(1)["cautions"], "area-1 takes its wrong tie flows for true")
