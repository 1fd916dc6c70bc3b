"""Advisory studies of resistive feeders, whose limits allow several states."""

import subprocess

import pytest
from studying import done

from harness.federation import split


@pytest.mark.parametrize("absent", [[], ["area-2"]])
@pytest.mark.parametrize("seed", ["66", "1057"], ids=["a plant behind a resistance", "a resistance between two ties"])
def test_a_study_of_a_published_snapshot_has_its_state(program, tmp_path, seed, absent):
    writer = program.path.with_name("solve_study")
    subprocess.run([writer, "--random", seed, "1", "--feeders", "--write", tmp_path], check=True)
    with split(program, tmp_path / seed, tmp_path / "federation", "--replicas", 1).running() as federation:
        assert federation.publish(1, federation.snapshot_files(1)).solution
        replica = federation.centers["area-1"][0]
        study = done(replica, snapshot=1, absent=absent)["study"]
        differences = replica.get(f"/v1/studies/{study}/differences")
        assert seed != "66" or replica.get("/v1/solutions/1/area")["violations"], "there is something to clear"
        estimated, published = (
            [bus["vm_pu"] for bus in replica.get(f"/v1/{path}/area")["buses"]]
            for path in (f"studies/{study}", "solutions/1")
        )
    assert not differences["violation_counts"]["cleared"]
    assert estimated == pytest.approx(published, abs=1e-3)
