"""A margin is that of the first nose, whatever the size of the areas.

The first network is that of `solve_study --random 92000021 1 --more-buses 250 --write`.
"""

import lzma

import pytest
from deployment import Deployment
from open_bugs import promised
from steps import publish
from strained_cases import check_margin
from verdicts import NETWORKS, collapses_at, with_idle_buses

from harness.case import read_case, write_case, write_outages

BUSBAR = [("branch", row) for row in (22, 23, 26, 30, 36)]
MARGIN = 0.407


@pytest.mark.parametrize("idle_buses", [0, 1500])
def test_a_margin_is_that_of_the_first_nose(program, tmp_path, idle_buses):
    case = tmp_path / "case.m"
    case.write_bytes(lzma.decompress((NETWORKS / "92000021.m.xz").read_bytes()))
    write_case(with_idle_buses(read_case(case), idle_buses), case)
    write_outages({"busbar": BUSBAR}, tmp_path / "contingencies.csv")
    with Deployment(program, tmp_path, tmp_path, "--replicas", 1).running() as federation:
        assessment = publish(federation, 1)
        promised(collapses_at(assessment, "busbar", MARGIN), assessment.outages["busbar"])


def test_that_holds_where_the_owner_has_8000_buses_more(program, tmp_path):
    check_margin(program, tmp_path, "case59-corridor", 8000, idle_row=2)
