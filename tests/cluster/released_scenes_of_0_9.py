"""What only release 0.9.0 stores: its book of alarms, with inboxes and ended alarms. To write it again:

PYTHONPATH=.:python:tests/support python3 tests/cluster/released_scenes_of_0_9.py PROGRAM_OF_0_9
"""

import json
import sys
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

from constraining import OUTAGES, SHIRE, acknowledge, acknowledge_all, handover, live, lose_the_far_center
from released_data import keep
from released_scenes import KEPT, SCENES, running
from scene import Scene, write_study

from harness.federation import Program
from harness.replica import wait_until

SHOPS = range(120)
WITH_SHOPS = SHIRE | {
    "bus": [*SHIRE["bus"], *(f"Shop {shop},110,2,," for shop in SHOPS)],
    "branch": [*SHIRE["branch"], *(f"Cable {shop},,Vale,Shop {shop},0.01,1" for shop in SHOPS)],
}
OUTAGES_WITH_A_SPUR = [*OUTAGES, "Both,branch,South", "Both,branch,Cable 0"]
STANDING = {2: ["load,1,p,150"]}


def estimate(scene, snapshot, measured_at, rating_mva):
    """It raises the tie's alarm, also if it is late."""
    scene.last, raised = snapshot, live(scene[2])["alarms"]["raised"]
    for center, rows in ((1, []), (2, [*STANDING[2], f"branch,Tie 3,rate_a,{rating_mva}"])):
        scene.submit(center, rows, measured_at.isoformat().replace("+00:00", "Z"))
    wait_until(lambda: live(scene[2])["alarms"]["raised"] > raised, "the list has taken the estimate")


def shift(program, work, ends_in_an_estimate):
    """The cables' alarms end, North's and South's stand, and the lane's returns."""
    write_study(work / "study", WITH_SHOPS, OUTAGES_WITH_A_SPUR)
    with running(program, work) as federation:
        scene = Scene(federation)
        scene.publish({2: [f"bus,Shop {shop},pd,2" for shop in SHOPS]})
        acknowledge_all(scene[2], note="Sale")
        scene.publish({2: [*STANDING[2], "load,2,p,130"]})
        for note in ("Called North", "They are on it"):
            assert acknowledge(scene, "South", note=note).status == 200
        scene.publish(STANDING)
        if ends_in_an_estimate:
            lose_the_far_center(scene)
            began = datetime.now(UTC)
            estimate(scene, 5, began + timedelta(milliseconds=1), rating_mva=9.8)
            assert acknowledge(scene, "Tie 3", note="Only just over").status == 200
            estimate(scene, 4, began, rating_mva=5)
        (work / "answers.txt").write_text(json.dumps({"live": live(scene[2]), "handover": handover(scene[2])}))


if __name__ == "__main__":
    for name in ("shift", "shift_with_an_estimate"):
        with tempfile.TemporaryDirectory() as scratch:
            shift(Program(Path(sys.argv[1]).resolve()), Path(scratch), name != "shift")
            keep(Path(scratch), (*KEPT, "study/contingencies.csv"), SCENES / f"{name}.tar.xz")
