"""The central oracle faults no verdict where the areas are as large, and the ties as many, as in a real federation."""

import re
import subprocess
from pathlib import Path

import pytest
from open_bugs import open_bug, promised
from verdicts import PUBLIC_CASES

KEPT = Path(__file__).with_name("cases")
WORKING_PLANTS = ["--pad-mva", 0.1, "--pad-loaded", 101, "--pad-ties", 0]

MANY_PLANTS = ["--narrow-ranges", "--padded", "--pad-plants", 201, "--pad-mva", 0.1]


def audit(program, *options, least_solved):
    command = [program.path.with_name("solve_study"), *map(str, options)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    promised("FAULT" not in result.stdout, result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
    assert int(re.search(r"solved by both (\d+)", result.stdout)[1]) >= least_solved
    return result.stdout


@pytest.mark.parametrize("padding", [[], WORKING_PLANTS], ids=["idle", "working"])
@pytest.mark.parametrize(
    "networks",
    [[100_000_000, 8], [1000, 12, "--narrow-ranges"], [1000, 6, "--feeders"]],
    ids=["small", "narrow-ranges", "feeders"],
)
def test_padded_random_networks(program, networks, padding):
    audit(program, "--random", *networks, "--padded", *padding, least_solved=40)


@pytest.mark.parametrize(
    ("seed", "outage"),
    [(983020066, "generator-1"), (983020068, "branch-6"), (983020072, "branch-2"), (983030002, "branch-3")],
)
def test_a_curve_is_connected_where_plants_hand_over_at_rough_states(program, seed, outage):
    audit(program, "--random", seed, 1, "--only", outage, *MANY_PLANTS, least_solved=2)


@pytest.mark.parametrize(("seed", "outage"), [(983030055, "branch-10"), (983060029, "branch-17")])
def test_an_outage_is_solved_whose_curve_is_a_staircase_of_turns(program, seed, outage):
    assert "MISSED" not in audit(program, "--random", seed, 1, "--only", outage, *MANY_PLANTS, least_solved=1)


def test_the_first_of_more_narrow_turns_than_a_search_can_pass_is_no_collapse(program):
    """The curve turns at 0.013, and goes on to 0.749."""
    told = audit(program, "--random", 1007160069, 1, "--only", "generator-1", *MANY_PLANTS, least_solved=0)
    assert "collapses 0" in told


def test_trials_of_a_few_among_many_plants_show_no_collapse(program):
    audit(program, "--random", 1090160061, 1, "--only", "generator-1", *MANY_PLANTS, least_solved=1)


@pytest.mark.parametrize(
    "seed", [1090160090, pytest.param(1090160145, marks=open_bug("unbroken-curve-is-not-connected"))]
)
def test_a_curve_is_connected_through_the_handovers_of_many_plants(program, seed):
    audit(program, "--random", seed, 1, "--only", "generator-1", *MANY_PLANTS, least_solved=2)


def test_no_link_rests_on_a_small_plant_that_crosses_its_range(program):
    audit(program, "--random", 1090160179, 1, "--only", "branch-16", *MANY_PLANTS, least_solved=2)


def test_a_margin_is_not_that_of_a_turn_on_the_way_back(program):
    options = "--only", "generator-2", "--narrow-ranges", "--padded", *WORKING_PLANTS
    audit(program, "--random", 993040074, 1, *options, least_solved=1)


@pytest.mark.parametrize("seed", [1090140637, 1005140040])
def test_a_base_case_is_solved_in_which_only_a_small_plant_holds_a_voltage(program, seed):
    options = "--outages", 0, "--narrow-ranges", "--padded", *WORKING_PLANTS
    audit(program, "--random", seed, 1, *options, least_solved=1)


@pytest.mark.parametrize(
    ("seed", "outage", "reason"),
    [
        (1125, "generator-3", "NONE"),
        (1090140577, "generator-2", "NONE"),
        (1090140642, "generator-1", "NONE"),
        (1090140023, "generator-2", "COLLAPSE"),
        (1090140035, "generator-1", "COLLAPSE"),
    ],
)
def test_small_plants_leave_no_doubt_once_they_are_tried(program, tmp_path, seed, outage, reason):
    options = "--only", outage, "--narrow-ranges", "--padded", *WORKING_PLANTS, "--verdicts", tmp_path / "verdicts"
    audit(program, "--random", seed, 1, *options, least_solved=0)
    assert f"{outage}\tREASON_{reason}\n" in (tmp_path / "verdicts").read_text()


def test_padded_named_models(program):
    audit(program, "--random", 100_000_000, 4, "--named", "--outages", 10, "--padded", least_solved=30)


@pytest.mark.parametrize(
    ("case", "outages"),
    [
        ("curve-runs-away/174001494", "busbar-2"),
        ("legal-state-behind-a-nose/5200753", "busbar-73"),
        ("interior-moves-more-than-the-x-nodes/705692", "branch-13"),
        ("limits-coupled-across-a-border/17561", "branch-21,branch-30,busbar-37"),
        ("long-way-among-limits/35185", "busbar-55"),
        ("only-the-lottery-finds-it/4116540", "generator-1"),
        ("only-many-draws-find-it/12577899", "generator-9"),
        ("shortfall-only-at-another-root/10809079", "generator-4"),
        ("shortfall-with-no-curve/170034181", "branch-31"),
    ],
)
def test_padded_outages_that_only_small_networks_used_to_get_right(program, case, outages):
    audit(program, "--kept", KEPT / f"{case}.m", "--only", outages, "--padded", least_solved=1)


@pytest.mark.parametrize("case", ["case1888rte", "case2383wp", "case3120sp"])
def test_weak_feeders_on_a_public_case(program, case):
    audit(program, PUBLIC_CASES / f"{case}.m", "--grafts", 0, 4, least_solved=40)


def test_three_narrow_turns_in_a_row_are_no_collapse_in_a_large_network(program):
    options = "--grafts", 1090220035, 1, "--only", "feeder-tower-2"
    audit(program, PUBLIC_CASES / "case_ACTIVSg2000.m", *options, least_solved=2)


@open_bug("unbroken-curve-is-not-connected")
def test_a_padded_curve_between_two_legal_states_is_connected(program):
    case = KEPT / "two-legal-states-at-normal-voltages/36870.m"
    audit(program, "--kept", case, "--only", "branch-13", "--padded", least_solved=2)


def test_many_ties_hide_no_turn_among_tangled_limits(program):
    case = KEPT / "limits-settle-only-by-relaxing/823756.m"
    audit(program, "--kept", case, "--only", "generator-13", "--padded", least_solved=1)


def test_a_padded_outage_that_only_a_draw_solves_is_solved(program):
    case = KEPT / "only-the-lottery-finds-it/500336.m"
    audit(program, "--kept", case, "--only", "generator-10", "--padded", least_solved=2)


def test_the_state_of_a_feeder_that_sinks_to_half_its_voltage_is_exact(program):
    audit(program, PUBLIC_CASES / "case2383wp.m", "--grafts", 1010240001, 1, least_solved=20)
