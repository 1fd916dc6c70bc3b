"""Verdicts on random networks that the oracle's exact curve contradicts."""

import subprocess

from open_bugs import open_bug, promised


def audit(program, seed, *options):
    command = [program.path.with_name("solve_study"), "--random", str(seed), "1", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "solved by both" in result.stdout, result.stderr
    promised("FAULT" not in result.stdout, result.stdout)


def test_a_margin_is_the_first_turn_in_any_island(program):
    """One island turns at 0.029 and has another state beyond. The other collapses at 0.149."""
    audit(program, 710010581, "--only", "busbar-1")


def test_a_connected_state_is_the_curves_end(program):
    """Five plants switch on the way, and another legal state lies 0.0012 pu from the end."""
    audit(program, 710013682, "--only", "branch-29")


def test_the_last_plants_limit_ends_the_curve_however_little_it_is_passed(program):
    """Its output moves by 6e-5 pu over the whole outage, and reaches QMAX at 0.973."""
    audit(program, 851001933, "--narrow-ranges", "--only", "branch-5")


def test_a_curve_is_followed_where_two_plants_reach_their_limits_together(program):
    """With one plant switched early, the curve seems to turn at 0.877. It has only a switch at 0.879."""
    audit(program, 831001611, "--narrow-ranges", "--only", "branch-7")


def test_a_curve_is_followed_where_the_corrector_stalls(program):
    """A plant beside a stiff tie is at the wrong limit in the state from which lockstep sets out."""
    audit(program, 710000953, "--only", "branch-44")


@open_bug("unbroken-curve-is-not-connected")
def test_a_curve_counts_whose_ends_only_the_five_signs_take_for_lower(program):
    """The chain reaches the whole outage, and the oracle finds its end upper."""
    audit(program, 421132588, "--only", "branch-12")


def test_a_curve_is_linked_where_one_plant_hands_over_to_another(program):
    """Between the two no plant regulates, and the voltages fall by 0.01 pu in 0.0001 of the outage."""
    audit(program, 710000992, "--only", "generator-2")


def test_a_base_case_with_an_ordinary_root_is_solved_beside_idle_buses(program):
    """Its root lies between 0.965 and 1.053 pu."""
    audit(program, 740000662, "--idle-buses", "8000")
