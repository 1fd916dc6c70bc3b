"""A base case that has an ordinary legal state is published.

This one has two, at 0.982 to 1.004 pu and at 1.018 to 1.039 pu. Between them lies a root with both units at limits.
"""

from open_bugs import promised
from small_networks import deploy

BUSES = [(3, 81.1, 30.25, 25.07, 1), (1, 39.88, 11.25, 0, 1), (1, 119.7, 14.61, -18.05, 2), (2, 37.24, 7.58, 0, 2)]
UNITS = [(1, 72.67, 36.33, -20.36, 1.0393), (4, 126.32, 63.16, -46.51, 0.9925)]
BRANCHES = [
    (1, 2, 0.0153, 0.0924, 0.0361),
    (1, 3, 0.029, 0.1128, 0.1309),
    (4, 3, 0.0187, 0.2, 0.2352),
    (3, 4, 0.0409, 0.1759, 0.2365),
    (1, 4, 0.0143, 0.0774, 0.1179),
]


def test_idle_buses_do_not_get_a_snapshot_refused(program, tmp_path):
    with deploy(program, tmp_path, BUSES, UNITS, BRANCHES, outage="branch-3", stubs=130).running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
