"""No result depends on where the borders run, even where a plant behind a series capacitor has two legal states."""

import subprocess
from pathlib import Path

import pytest
from open_bugs import promised
from steps import publish

from harness.federation import split

CASE = Path(__file__).with_name("networks") / "two-legal-base-states.m"


def base_voltages(program, folder, *cut):
    with split(program, CASE, folder, "--replicas", 1, "--contingencies", "none", *cut).running() as federation:
        return {bus["bus"]: bus["vm_pu"] or 0 for area in publish(federation, 1).areas for bus in area["buses"]}


def test_three_cuts_give_one_base_case(program, tmp_path):
    first, *others = (
        base_voltages(program, tmp_path / str(index), *cut)
        for index, cut in enumerate([(), ("--areas", 2), ("--areas", 3)])
    )
    gap_pu = max(abs(other[bus] - first[bus]) for other in others for bus in first)
    promised(gap_pu < 1e-4, gap_pu)


@pytest.mark.parametrize("seed", [805633084, 805884159, 61009740])
def test_cuts_agree_where_neither_switching_nor_relaxing_finds_a_state(program, seed):
    options = ["--random", str(seed), "1", "--outages", "0", "--other-cuts", "4"]
    command = [program.path.with_name("solve_study"), *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == ("FAULT" in result.stdout), result.stderr
    promised("FAULT" not in result.stdout, result.stdout)
