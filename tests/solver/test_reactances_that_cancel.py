"""A radial network has no resonance, even if the admittances at one bus add up to nothing."""

from open_bugs import promised
from small_networks import deploy


def test_a_series_capacitor_may_be_as_large_as_the_line_beside_it(program, tmp_path):
    buses = [(3, 0, 0, 0, 1), (1, 100, 20, 0, 2), (1, 0, 0, 0, 2), (1, 60, 15, 0, 2)]
    units = [(1, 220, 9999, -9999, 1)]
    branches = [(1, 2, 0, 0.05, 0), (1, 3, 0, -0.05, 0), (3, 4, 0, 0.1, 0)]
    with deploy(program, tmp_path, buses, units, branches, outage="branch-3").running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
