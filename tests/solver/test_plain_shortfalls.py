"""A base case whose units cannot make a third of its load is a shortfall, however weak its lines are."""

from open_bugs import open_bug, promised
from small_networks import deploy


def reason_behind(x_pu, program, folder):
    buses = [(3, 200, 0, 0, 1), (1, 0, 0, 0, 1), (1, 3000, 500, 0, 2)]
    branches = [(1, 2, 0, 0.001, 0), (2, 3, 0, x_pu, 0)]
    with deploy(
        program, folder, buses, [(1, 700, 9999, -9999, 1)], branches, outage="branch-2"
    ).running() as federation:
        outcome = federation.decide(1)
    assert outcome["state"] == "incomplete", outcome
    return outcome["reason"]


def test_behind_a_line_that_could_carry_the_load(program, tmp_path):
    assert reason_behind(0.01, program, tmp_path) == "shortfall"


@open_bug("shortfall-behind-a-weak-line-is-diverged")
def test_behind_a_line_that_could_not(program, tmp_path):
    reason = reason_behind(0.03, program, tmp_path)
    promised(reason == "shortfall", reason)
