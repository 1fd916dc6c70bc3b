"""P4. The commands name the center that is cut off, also when that is the one they ask first."""

import json
import subprocess

from namespaces import in_namespaces
from open_bugs import promised, within
from tiny import Bus, Line, Network
from wide_area import WideArea

import tieline
from harness.case import REFERENCE


@in_namespaces
def test_the_ledgers_outcome_comes_before_a_cut_off_centers_own(program, tmp_path):
    network = Network([Bus(1, REFERENCE), Bus(2, pd=50), Bus(3, pd=50)], lines=[Line(), Line(2, 3)])
    options = "--replicas", 1, "--deadline", 3
    with WideArea(program, network.write(tmp_path / "study"), tmp_path, *options).running() as federation:
        lone, *others = federation.replicas
        snapshot = federation.publish_first() + 1
        assert within(30, lambda: lone.position() == max(other.position() for other in others))
        command = program.path, "watch", federation.folder, "--count", "1"
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watch:
            try:
                assert "Watching at area-1" in watch.stderr.readline()
                federation.part([lone], others)

                replayed = json.loads(program.run("replay", federation.folder, "--json").stdout)
                promised(replayed["missing_areas"] == ["area-1"], replayed)
                assert lone.outcome(snapshot)["missing_areas"] == ["area-2", "area-3"]
                for center, missing in ("area-1", ("area-2", "area-3")), ("area-2", ("area-1",)):
                    with tieline.Client.from_folder(federation.center_folder(center)) as client:
                        outcome = client.wait(snapshot)
                    promised((outcome.missing_areas, outcome.overdue) == (missing, center == "area-1"), outcome)
                told = program.run("status", federation.folder, snapshot).stdout
                promised("missing: area-1; call them first" in told, told)
                told = program.run("status", federation.center_folder("area-1"), snapshot).stdout
                promised("may be the one cut off" in told and "call them" not in told, told)
                promised("missing: area-1" in watch.communicate(timeout=60)[0], "watch names another")
            finally:
                watch.kill()
