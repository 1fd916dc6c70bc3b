"""A solved outage is within 1e-4 pu of exact, even if it leaves a feeder on a path of high impedance."""

from open_bugs import promised
from small_networks import deploy
from steps import publish

BUSES = [(3, 0, 0, 0, 1), (1, 100, 20, 0, 2), (1, 0.005, 0.0015, 0, 2), (1, 0.005, 0.0015, 0, 2)]
UNITS = [(1, 100, 300, -300, 1.04)]
BRANCHES = [(1, 2, 0.01, 0.1, 0.02)] * 2 + [(2, 3, 1, 3, 0), (3, 4, 0.5, 0.2, 0), (2, 4, 1050, 315, 0)]
TRANSFORMER = "branch-3"
EXACT_PU = 0.89778  # By a central Newton's method, to a mismatch of 1e-11 pu.


def test_a_board_that_is_left_on_its_reserve_cable_has_its_exact_voltage(program, tmp_path):
    with deploy(program, tmp_path, BUSES, UNITS, BRANCHES, outage=TRANSFORMER).running() as federation:
        areas = publish(federation, 1).areas_after(TRANSFORMER)
        (board_pu,) = [bus["vm_pu"] for area in areas for bus in area["buses"] if bus["bus"] == 3]
        promised(abs(board_pu - EXACT_PU) < 1e-4, board_pu)
