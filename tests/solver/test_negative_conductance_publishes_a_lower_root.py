"""A shunt's conductance, of either sign, hides no sign of the lower branch."""

import pytest
from deployment import Deployment
from open_bugs import promised
from small_networks import table
from steps import publish
from verdicts import spans, with_idle_buses

from harness.case import read_case, write_case, write_outages

# Buses are (type, PD, QD, GS, BS, area), units (bus, PG, QMAX, QMIN, VG, PMAX, PMIN), and branches
# (from, to, R, X, B, tap).
REDUCED_EQUIVALENT = (
    [
        (3, 61.5527, 6.0928, -123.1053, 0, 1),
        (1, 0, 0, -61.5916, 0, 1),
        (1, 29.3769, 3.3714, 0, 37.2556, 1),
        (1, 10.23, 0.9467, -20.4599, 0, 1),
        (1, 41.064, 1.5892, 0, 0, 1),
        (1, 22.6978, 4.2208, -45.3956, 11.9307, 1),
        (1, 62.275, 23.8426, 0, 0, 1),
        (2, 27.4722, 4.6453, -119.6561, 0, 1),
        (1, 0, 0, 0, 0, 1),
        (1, 109.1594, 27.0792, -83.2445, 0, 2),
    ],
    [(1, 85, 2000, -2000, 1.0235, 3000, -1000), (8, 0, 180.5593, -90.2797, 0.9884, 1, 0)],
    [
        (2, 1, 0.1007, 0.2518, 0.05, 0),
        (2, 1, 0.1254, 0.3136, 0, 0.9367),
        (2, 1, 0, 0.3144, 0, 0),
        (3, 2, 0.1917, 0.1917, 0.05, 0.9187),
        (4, 3, 0.0197, 0.1972, 0.05, 0.9023),
        (4, 3, 0.0117, 0.1174, 0, 1.0731),
        (5, 2, 0.2685, 0.2685, 0.05, 0),
        (6, 5, 0.0295, 0.0738, 0, 0),
        (6, 5, 0.0399, 0.3988, 0, 0.9561),
        (7, 5, 0.0775, 0.1938, 0, 0),
        (8, 6, 0.0166, 0.0416, 0.05, 0),
        (8, 6, 0.0047, 0.0472, 0.05, 0),
        (8, 6, 0, 0.0747, 0, 0),
        (9, 7, 0.1258, 0.3145, 0.05, 0),
        (10, 8, 0.0041, 0.0406, 0, 1.0616),
    ],
    (0.840, 1.036),
)
REMOTE_PLANT = (
    [(3, 600, 100, 0, 0, 2), (1, 200, 40, 0, 0, 1), (1, 0, 0, 0, 0, 1), (2, 0, 0, 197.4699, 26.7695, 1)],
    [
        (1, 500, 3000, -3000, 1.0479, 3000, -1000),
        (4, 418, 0, 0, 1.0367, 418.1, 0),
        (4, 0, 49.4808, -49.4808, 1.0367, 0.01, 0),
    ],
    [
        *[(1, 2, 0.002, 0.02, 0, 0)] * 2,
        (2, 3, 0.0449, 0.4494, 0, 0),
        (2, 3, 0.0899, 0.8988, 0, 0),
        *[(3, 4, 0.0203, 0.2032, 0, 0)] * 2,
    ],
    (0.969, 1.048),
)


@pytest.mark.parametrize(
    ("buses", "units", "branches", "upper_span_pu"), [REDUCED_EQUIVALENT, REMOTE_PLANT], ids=["negative", "positive"]
)
def test_the_upper_root_is_published(program, tmp_path, buses, units, branches, upper_span_pu):
    case = tmp_path / "case.m"
    case.write_text(
        "mpc.version = '2';\nmpc.baseMVA = 100;\n"
        + table("bus", [(number, *bus, 1, 0, 100, 1, 1.1, 0.9) for number, bus in enumerate(buses, 1)])
        + table("gen", [(*unit[:2], 0, *unit[2:5], 100, 1, *unit[5:]) for unit in units])
        + table("branch", [(*branch[:5], 0, 0, 0, branch[5], 0, 1, -360, 360) for branch in branches])
    )
    write_case(with_idle_buses(read_case(case), 120), case)
    write_outages({"a line": [("branch", 1)]}, tmp_path / "contingencies.csv")
    with Deployment(program, tmp_path, tmp_path, "--replicas", 1).running() as federation:
        promised(spans(publish(federation, 1).areas, upper_span_pu), "another root is published")
