"""A solvable base case is published, whatever the size of its areas.

This one is at 1.003 to 1.004 pu. The first unit holds its voltage, and the others are at QMAX.
"""

from open_bugs import promised
from small_networks import deploy

BUSES = [(3, 22.5, 3.13, 0, 1), (2, 0, 0, 0, 1), (2, 6.18, 0.56, 0, 2)]
UNITS = [(1, 13.94, 2.09, -1.85, 1.0026), (2, 12.68, 3.8, -0.83, 1.0441), (3, 10.51, 1.58, -1.5, 1.0284)]
BRANCHES = [
    (1, 2, 0.0062, 0.0584, 0),
    (1, 3, 0.002, 0.022, 0),
    (3, 2, 0.0334, 0.1608, 0),
    (2, 3, 0.0072, 0.0547, 0),
    (3, 2, 0.0025, 0.0661, 0),
]


def test_idle_buses_do_not_get_a_snapshot_refused(program, tmp_path):
    with deploy(program, tmp_path, BUSES, UNITS, BRANCHES, outage="branch-3", stubs=130).running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
