"""With no outages, nothing in a solve needs the other centers' equivalents. An advisory study still does."""

import subprocess

import pytest
from scene import rows_text
from studying import ask, outcome, with_rows

from harness.federation import split


@pytest.mark.parametrize("federation_number", range(8))
def test_the_first_solution_leaves_an_equivalent(program, tmp_path, federation_number):
    """A new federation has no earlier equivalent to hide a lost race, so each gives one try."""
    writer = program.path.with_name("solve_study")
    subprocess.run([writer, "--random", "66", "1", "--feeders", "--write", tmp_path], check=True)
    options = "--replicas", 1, "--contingencies", "none"
    with split(program, tmp_path / "66", tmp_path / str(federation_number), *options).running() as federation:
        files, replica = federation.snapshot_files(1), federation.centers["area-1"][0]
        files["area-1"] = with_rows(files["area-1"], rows_text("branch,25,status,0"))
        assert federation.publish(1, files).solution
        reason = outcome(replica, ask(replica, snapshot=1, absent=["area-2"]))["reason"]
    assert reason is None
