"""A base case whose units cannot make a third of its load is a shortfall, whatever its lines could carry."""

import pytest
from small_networks import deploy


def reason_behind(x_pu, program, folder, load_mw=3000):
    buses = [(3, 200, 0, 0, 1), (1, 0, 0, 0, 1), (1, load_mw, load_mw / 6, 0, 2)]
    branches = [(1, 2, 0, 0.001, 0), (2, 3, 0, x_pu, 0)]
    with deploy(
        program, folder, buses, [(1, 700, 9999, -9999, 1)], branches, outage="branch-2"
    ).running() as federation:
        outcome = federation.decide(1)
    assert outcome["state"] == "incomplete", outcome
    return outcome["reason"]


def test_behind_a_line_that_could_carry_the_load(program, tmp_path):
    assert reason_behind(0.01, program, tmp_path) == "shortfall"


@pytest.mark.parametrize("x_pu", [0.03, 0.05, 1])
def test_behind_a_line_that_could_not(program, tmp_path, x_pu):
    assert reason_behind(x_pu, program, tmp_path) == "shortfall"


def test_a_load_that_the_units_could_cover_is_none(program, tmp_path):
    assert reason_behind(1, program, tmp_path, load_mw=480) == "diverged"
