"""A base case on the upper branch is published.

A line with 70% series compensation feeds a load at 0.97 pu, well short of its nose. Between the capacitor and the line
is a small load, whose voltage falls with the current when the setpoint rises.
"""

from open_bugs import promised
from small_networks import deploy

BUSES = [(3, 0, 0, 0, 1), (1, 0.1, 0, 0, 1), (1, 335, 46.9, 73.7, 2), (2, 0, 0, 0, 2)]
UNITS = [(1, 335, 9999, -9999, 1.03), (4, 1, 82, -50, 1)]
BRANCHES = [(1, 2, 0, -0.28, 0), (2, 3, 0.02, 0.4, 0.1), (3, 4, 0, 0.05, 0)]


def test_a_load_beside_the_capacitor_does_not_get_a_snapshot_refused(program, tmp_path):
    with deploy(program, tmp_path, BUSES, UNITS, BRANCHES, outage="branch-3").running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
