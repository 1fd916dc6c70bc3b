"""An advisory study leans on the last solution, though the asker's own readings may have changed since."""

import re
import subprocess

import pytest
from scene import rows_text
from studying import done, with_rows
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import split


def estimate_and_truth(scene, *rows):
    """Area-1's results for those rows of its own: first without area-2, which does not change, then as published."""
    scene.last += 1
    scene.submit(1, rows)
    estimate = scene.study(1, absent=["area-2"])["area"]
    scene.publish({1: rows})
    return estimate, scene.read(1)


def collapses(area):
    return {outage["contingency"] for outage in area["no_solution"] if outage["reason"] == "collapse"}


def test_a_blackout_is_not_hidden_once_the_askers_load_has_fallen(stage):
    buses = [Bus(1, PV), Bus(1, pd=300), Bus(2, REFERENCE, pd=250)]
    lines = [Line(x=0.01), Line(x=0.01), Line(2, 3, 0.02)]
    scene = stage(Network(buses, [Unit(1, 250, 900), Unit(3, 300, 900)], lines), ["Tie,branch,3"])
    scene.publish()
    estimate, truth = estimate_and_truth(scene, "bus,2,pd,200")
    assert [loss["lost_load_mw"] for loss in truth["losses"]] == [200]
    assert estimate["losses"] or estimate["no_solution"], "an outage that darkens the center is shown as harmless"


def test_a_collapse_that_the_askers_own_switching_causes_is_shown(stage):
    buses = [Bus(1, REFERENCE), Bus(1, pd=300), Bus(2, PV, pd=200)]
    lines = [Line(x=0.05), Line(x=0.05), Line(x=0.3), Line(1, 3, 0.02)]
    scene = stage(Network(buses, [Unit(1, 400), Unit(3, 100)], lines), ["Line,branch,1"])
    scene.publish()
    estimate, truth = estimate_and_truth(scene, "branch,2,status,0")
    assert collapses(truth)
    assert collapses(estimate) == collapses(truth), estimate["no_solution"]


def invented_collapses(program, folder, more_mw):
    """In the estimate of a snapshot that has more load at one of the asker's buses than the last solution."""
    subprocess.run([program.path.with_name("solve_study"), "--random", "46", "1", "--write", folder], check=True)
    options = ("--replicas", 1, "--slack", "shared", "--contingencies", "all")
    with split(program, folder / "46", folder / "federation", *options).running() as federation:
        files, replica = federation.snapshot_files(1), federation.replicas[0]
        federation.publish(1, files)
        if more_mw is None:
            study = done(replica, snapshot=1, absent=["area-4"])["study"]
            return collapses(replica.get(f"/v1/studies/{study}/area")) - collapses(replica.get("/v1/solutions/1/area"))
        bus, load_mw = re.search(r"bus,(\d+),pd,(\S+)", files["area-1"].decode()).groups()
        changes = rows_text(f"bus,{bus},pd,{float(load_mw) + more_mw}")
        study = done(replica, snapshot=1, absent=["area-4"], changes=changes)["study"]
        federation.publish(2, files | {"area-1": with_rows(files["area-1"], changes)})
        return collapses(replica.get(f"/v1/studies/{study}/area")) - collapses(replica.get("/v1/solutions/2/area"))


@pytest.mark.parametrize("more_mw", [None, 0], ids=["no change", "a load that is stated again"])
def test_an_estimate_of_a_published_snapshot_has_no_other_collapses(program, tmp_path, more_mw):
    assert not invented_collapses(program, tmp_path, more_mw)


def test_an_estimate_with_a_little_more_load_has_no_other_collapses(program, tmp_path):
    assert not invented_collapses(program, tmp_path, 0.5)
