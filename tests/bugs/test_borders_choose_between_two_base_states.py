"""No result depends on where the borders run, even where a plant behind a series capacitor has two legal states."""

from pathlib import Path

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
