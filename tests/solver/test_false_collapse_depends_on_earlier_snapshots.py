"""An outage that has a solution is no `collapse`, whichever snapshots came before."""

from dataclasses import replace

import numpy as np
from verdicts import OUTAGE, check_repeatedly, claims_nothing, is_solved_at, public_case, scaled

SPAN_PU = (0.905, 1.094)
"""By plain Newton, and by the central continuation."""


def with_little_reactive_reserve():
    case = scaled(scaled(public_case("case3120sp", "case3120sp-strained"), "bus", qd=1.135), "gen", pmax=2)
    return replace(case, gen=case.gen | {"qmax": np.maximum(case.gen["qmax"] / 1.462135375, case.gen["qmin"])})


def is_right(assessment):
    return claims_nothing(assessment, OUTAGE) or is_solved_at(assessment, OUTAGE, SPAN_PU)


def test_the_loss_of_a_line_is_no_collapse_from_the_first_snapshot_on(program, tmp_path):
    check_repeatedly(program, with_little_reactive_reserve(), [("branch", 54)], tmp_path, is_right)
