"""A nose whose last state holds only far before it was not located, and its margin must not be cut to fit."""

from dataclasses import replace

import numpy as np
import pytest
from strained_cases import check_collapse
from verdicts import PUBLIC_CASES, scaled, with_idle_buses

from harness.case import read_case

AREAS = "411111113343444441114444241112222222444244444433333113324"
LOADING = 1.45
MARGIN = 0.263


def loaded(loading, capacity):
    case = scaled(read_case(PUBLIC_CASES / "case57.m"), "bus", pd=loading, qd=loading)
    case = replace(case, bus=case.bus | {"area": np.array(list(AREAS), float)})
    return scaled(case, "gen", pg=loading, pmax=capacity)


@pytest.mark.parametrize("idle_buses", [0, 120])
def test_the_margin_is_the_same_in_long_steps(program, tmp_path, idle_buses):
    check_collapse(program, tmp_path, with_idle_buses(loaded(LOADING, 4), idle_buses), [("generator", 7)], MARGIN)


def test_that_holds_where_the_network_is_too_large_for_lockstep(program, tmp_path):
    case = with_idle_buses(loaded(1.01 * LOADING, 4.04), 8100, row=11)
    check_collapse(program, tmp_path, case, [("generator", 7)], 0.239)
