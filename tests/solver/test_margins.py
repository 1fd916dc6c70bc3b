"""A collapse's margin is that of the first nose of its curve."""

import lzma
import tarfile
from dataclasses import replace

import numpy as np
import pytest
from deployment import Deployment
from open_bugs import promised
from steps import publish
from strained_cases import STRAINS, check_collapse, check_margin
from verdicts import (
    NETWORKS,
    OUTAGE,
    PUBLIC_CASES,
    check_repeatedly,
    claims_nothing,
    collapses_at,
    public_case,
    scaled,
    with_idle_buses,
)

from harness.case import read_case, write_case, write_outages

STATION_BUS = 428
STATION_MARGIN = 0.413
"""By the central continuation."""


def is_right(assessment):
    return claims_nothing(assessment, OUTAGE) or collapses_at(assessment, OUTAGE, STATION_MARGIN)


def test_the_loss_of_a_busbar_has_its_margin_from_the_first_snapshot_on(program, tmp_path):
    """The same readings give the same margin, whichever snapshots came before."""
    case = scaled(public_case("case_ACTIVSg500", "ACTIVSg500"), "bus", pd=1.17, qd=1.17)
    case = scaled(case, "gen", pg=1.168, pmax=2)
    rows = np.flatnonzero((case.branch["from"] == STATION_BUS) | (case.branch["to"] == STATION_BUS)) + 1
    check_repeatedly(program, case, [("branch", row) for row in rows], tmp_path, is_right)


# A margin is that of the first nose, whatever the size of the areas.
#
# The first network is that of `solve_study --random 92000021 1 --more-buses 250 --write`.

BUSBAR = [("branch", row) for row in (22, 23, 26, 30, 36)]


@pytest.mark.parametrize("idle_buses", [0, 1500])
def test_a_margin_is_that_of_the_first_nose(program, tmp_path, idle_buses):
    margin = 0.407
    case = tmp_path / "case.m"
    case.write_bytes(lzma.decompress((NETWORKS / "92000021.m.xz").read_bytes()))
    write_case(with_idle_buses(read_case(case), idle_buses), case)
    write_outages({"busbar": BUSBAR}, tmp_path / "contingencies.csv")
    with Deployment(program, tmp_path, tmp_path, "--replicas", 1).running() as federation:
        assessment = publish(federation, 1)
        promised(collapses_at(assessment, "busbar", margin), assessment.outages["busbar"])


def test_that_holds_where_the_owner_has_8000_buses_more(program, tmp_path):
    check_margin(program, tmp_path, "case59-corridor", 8000, idle_row=2)


# A nose whose last state holds only far before it was not located, and its margin must not be cut to fit.

AREAS = "411111113343444441114444241112222222444244444433333113324"
LOADING = 1.45


def loaded(loading, capacity):
    case = scaled(read_case(PUBLIC_CASES / "case57.m"), "bus", pd=loading, qd=loading)
    case = replace(case, bus=case.bus | {"area": np.array(list(AREAS), float)})
    return scaled(case, "gen", pg=loading, pmax=capacity)


@pytest.mark.parametrize("idle_buses", [0, 120])
def test_the_margin_is_the_same_in_long_steps(program, tmp_path, idle_buses):
    margin = 0.263
    check_collapse(program, tmp_path, with_idle_buses(loaded(LOADING, 4), idle_buses), [("generator", 7)], margin)


def test_that_holds_where_the_network_is_too_large_for_lockstep(program, tmp_path):
    case = with_idle_buses(loaded(1.01 * LOADING, 4.04), 8100, row=11)
    check_collapse(program, tmp_path, case, [("generator", 7)], 0.239)


@pytest.mark.parametrize("idle_buses", [120, 1600])
@pytest.mark.parametrize("name", STRAINS)
def test_a_margin_is_that_of_the_first_nose_among_plain_lines(program, tmp_path, name, idle_buses):
    """A margin is that of the first nose in a network of plain lines too, whatever the size of its areas."""
    check_margin(program, tmp_path, name, idle_buses)


MARGINS = {"branch-79": 0.713, "branch-82": 0.795}


@pytest.mark.parametrize("idle_buses", [0, 1500])
def test_a_margin_is_that_of_the_first_turn(program, tmp_path, idle_buses):
    """A margin is that of the curve's first turn, whatever the size of the area.

    The network is that of `solve_study --random 84000273 1 --more-buses 250 --write`.
    """
    with tarfile.open(NETWORKS / "random.tar.xz") as archive:
        archive.extractall(tmp_path)
    study = tmp_path / "84000273"
    write_case(with_idle_buses(read_case(study / "case.m"), idle_buses), study / "case.m")
    rows = "".join(f"{name},{name.replace('-', ',')}\n" for name in MARGINS)
    (study / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    with Deployment(program, study, study, "--replicas", 1).running() as federation:
        assessment = publish(federation, 1)
        for outage, margin in MARGINS.items():
            promised(collapses_at(assessment, outage, margin), assessment.outages[outage])
