"""A feeder of 200 W loses one of two parallel cables, or the main grid loses a line."""

import numpy as np
from open_bugs import promised
from tiny_feeder import FIRST_CABLE, assessments

OUTAGES = [f"branch-{row}" for row in (1, 2, 3, 4, *range(FIRST_CABLE + 1, FIRST_CABLE + 7))]


def check_all_are_solved(program, folder, idle_buses):
    loadings = np.linspace(0.5, 0.8, 7)
    unsolved = [
        (outage, entry["reason"])
        for assessment in assessments(program, folder, loadings, OUTAGES, size=0.05, idle_buses=idle_buses)
        for outage, entry in assessment.outages.items()
        if entry["status"] != "solved"
    ]
    promised(not unsolved, (len(unsolved), unsolved))


def test_they_are_solved_in_a_small_area(program, tmp_path):
    check_all_are_solved(program, tmp_path, 0)


def test_they_are_solved_in_an_area_of_over_100_buses(program, tmp_path):
    check_all_are_solved(program, tmp_path, 120)
