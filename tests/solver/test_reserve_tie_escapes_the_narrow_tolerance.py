"""A solved outage is within 1e-4 pu of exact, even if it leaves a feeder behind a high impedance across a border."""

import pytest
from small_networks import deploy
from steps import publish

BUSES = [(3, 0, 0, 0, 1), (1, 100, 20, 0, 2), (1, 0.0099, 0.003, 0, 2), (1, 0, 0, 0, 1)]
UNITS = [(1, 100, 300, -300, 1.04)]
MAIN_FEED = [(1, 2, 0.01, 0.1, 0.02)] * 2 + [(2, 3, 1, 3, 0)]
CABLE, SHORT = (1050, 315, 0), (1, 3, 0)
TRANSFORMER = "branch-3"
EXACT_PU = 0.91599  # By a central Newton's method, to a mismatch of 1e-11 pu.


@pytest.mark.parametrize(("tie", "behind_it"), [(CABLE, SHORT), (SHORT, CABLE)], ids=["tie", "behind-the-tie"])
def test_a_board_that_is_left_on_a_neighbours_cable_has_its_exact_voltage(program, tmp_path, tie, behind_it):
    branches = [*MAIN_FEED, (4, 3, *tie), (1, 4, *behind_it)]
    with deploy(program, tmp_path, BUSES, UNITS, branches, outage=TRANSFORMER).running() as federation:
        areas = publish(federation, 1).areas_after(TRANSFORMER)
        (board_pu,) = [bus["vm_pu"] for area in areas for bus in area["buses"] if bus["bus"] == 3]
        assert board_pu == pytest.approx(EXACT_PU, abs=1e-4)
