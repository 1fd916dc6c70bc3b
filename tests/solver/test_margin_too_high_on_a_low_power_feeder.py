"""A margin is right also where the whole load of a feeder is less than the mismatch that a check point may have."""

import pytest
from strained_cases import check_collapse
from verdicts import NETWORKS, with_idle_buses

from harness.case import read_case

MARGIN = 0.143


@pytest.mark.parametrize("idle_buses", [0, 120])
def test_the_margin_is_the_same_in_long_steps(program, tmp_path, idle_buses):
    case = with_idle_buses(read_case(NETWORKS / "low-power-feeder.m"), idle_buses)
    check_collapse(program, tmp_path, case, [("branch", 4)], MARGIN, "--slack", "reference")


def test_that_holds_where_the_network_is_too_large_for_lockstep(program, tmp_path):
    case = with_idle_buses(read_case(NETWORKS / "low-power-feeder.m"), 8100, row=5)
    check_collapse(program, tmp_path, case, [("branch", 4)], MARGIN, "--slack", "reference")
