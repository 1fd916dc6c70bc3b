"""Advisory studies of resistive feeders, whose limits allow several states."""

import subprocess

import pytest
from open_bugs import open_bug, promised
from studying import done

from harness.federation import split


@pytest.mark.parametrize("absent", [[], pytest.param(["area-2"], marks=open_bug("advisory-leaves-a-feeders-state"))])
def test_a_study_of_a_published_snapshot_has_its_state(program, tmp_path, absent):
    writer = program.path.with_name("solve_study")
    subprocess.run([writer, "--random", "66", "1", "--feeders", "--write", tmp_path], check=True)
    options = "--replicas", 1, "--contingencies", "none"
    with split(program, tmp_path / "66", tmp_path / "federation", *options).running() as federation:
        assert federation.publish(1, federation.snapshot_files(1)).solution
        replica = federation.centers["area-1"][0]
        assert replica.get("/v1/solutions/1/area")["violations"]
        study = done(replica, snapshot=1, absent=absent)["study"]
        differences = replica.get(f"/v1/studies/{study}/differences")
    promised(not differences["violation_counts"]["cleared"], f"voltages have moved: {differences['buses']}")
