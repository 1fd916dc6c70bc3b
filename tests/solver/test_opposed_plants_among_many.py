"""One bare series capacitor between two plants does not make a large base case with narrow ranges take long."""

import re
import subprocess
from dataclasses import replace

import numpy as np
import pytest
from open_bugs import open_bug, promised
from verdicts import PUBLIC_CASES

from harness.case import read_case, write_case


@pytest.fixture
def solve(program, tmp_path):
    case = read_case(PUBLIC_CASES / "case6470rte.m")
    made = case.gen["qg"].clip(case.gen["qmin"], case.gen["qmax"])
    for limit in "qmin", "qmax":
        case.gen[limit] = made + (case.gen[limit] - made) / 10

    def solve(capacitors, *options):
        row = {"from": 6469, "to": 6468, "x": -0.02, "status": capacitors}
        branch = {name: np.append(column, row.get(name, 0)) for name, column in case.branch.items()}
        write_case(replace(case, branch=branch), tmp_path / "case.m")
        words = program.path.with_name("solve_study"), tmp_path / "case.m", "--areas", 8, "--outages", 0, *options
        told = subprocess.run([str(word) for word in words], capture_output=True, text=True, check=True).stdout
        return re.search(r"REASON_(\w+)", told)[1], int(re.search(r"base case.* (\d+) exchanges", told)[1])

    return solve


def test_switching_goes_on_until_hundreds_of_plants_have_settled(solve):
    reason, exchanges = solve(1, "--audit", "all")
    assert reason == "NONE"
    assert exchanges <= 35


def test_draws_that_get_nowhere_do_not_delay_a_refusal(solve):
    (plain, usual), (opposed, longer) = (solve(capacitors, "--load-factor", 1.1) for capacitors in (0, 1))
    assert plain == opposed == "DIVERGED"
    assert longer - usual <= 150


@open_bug("heavy-readings-end-as-late")
def test_a_refusal_fits_in_the_round_trips_of_a_deadline_between_distant_centers(solve):
    reason, exchanges = solve(1, "--load-factor", 1.02)
    assert reason == "DIVERGED"
    promised(exchanges * 0.2 < 30, f"{exchanges} exchanges")
