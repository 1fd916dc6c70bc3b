"""If the only unit that holds a voltage trips, and another can hold it in an ordinary state, that is the answer."""

import pytest
from open_bugs import promised
from small_networks import deploy
from steps import publish
from verdicts import is_solved_at

THREE_BUSES = (
    [(3, 0, 0, 0, 1), (2, 37.9, 14.91, 12.43, 1), (2, 0, 0, 0, 2)],
    [(1, 10.2, 30.59, -13.19, 1.0121), (3, 12.02, 9.61, -4.94, 1.0194), (2, 15.15, 2.27, -0.88, 1.0293)],
    [
        (1, 2, 0.0196, 0.1581, 0.0063),
        (3, 2, 0.0432, 0.1482, 0.018),
        (3, 1, 0.0576, 0.1953, 0.0213),
        (3, 1, 0.0321, 0.188, 0.0268),
    ],
)
FOUR_BUSES = (
    [(3, 81.1, 30.25, 25.07, 1), (1, 39.88, 11.25, 0, 1), (2, 119.7, 14.61, -18.05, 2), (2, 37.24, 7.58, 0, 2)],
    [(1, 72.67, 36.33, -20.36, 1.0393), (4, 126.32, 63.16, -46.51, 0.9925), (3, 94.46, 28.34, -16.32, 1.0247)],
    [
        (1, 2, 0.0153, 0.0924, 0.0361),
        (1, 3, 0.029, 0.1128, 0.1309),
        (4, 3, 0.0187, 0.2, 0.2352),
        (3, 4, 0.0409, 0.1759, 0.2365),
        (1, 4, 0.0143, 0.0774, 0.1179),
    ],
)
SEVEN_BUSES = (
    [
        (3, 0, 0, 0, 1),
        (1, 43.42, 15.02, 0, 1),
        (1, 47.96, 14.42, 26.1, 1),
        (1, 34.77, 8.11, 0, 1),
        (2, 32.57, 3.44, 9.23, 2),
        (2, 0, 0, 0, 2),
        (1, 46.32, 1.21, 5.19, 2),
    ],
    [(1, 91.78, 73.42, -19.87, 1.0286), (6, 58.85, 29.43, -7.81, 0.9943), (5, 72.95, 10.94, -9.7, 1.0445)],
    [
        (1, 2, 0.0082, 0.0554, 0),
        (1, 3, 0.0128, 0.1577, 0),
        (4, 2, 0.0213, 0.0931, 0),
        (2, 5, 0.0018, 0.0337, 0),
        (5, 6, 0.0333, 0.1748, 0),
        (7, 6, 0.0173, 0.1217, 0),
        (5, 7, 0.037, 0.1987, 0),
        (6, 7, 0.0337, 0.1293, 0),
        (7, 3, 0.0423, 0.1782, 0),
        (2, 5, 0.0316, 0.1133, 0),
        (4, 2, 0.0159, 0.0811, 0),
        (5, 1, 0.0144, 0.145, 0),
        (7, 1, 0.0286, 0.1139, 0),
    ],
)


# An owner searches less from 100 buses with a load on, and least from 1,500. A watt at each changes no voltage.
@pytest.fixture(params=[(0, 0), (520, 0), (130, 1e-6), (1600, 1e-6)], ids=["bare", "idle", "thorough", "sparing"])
def check(program, tmp_path, request):
    stubs, stub_mw = request.param

    def is_solved(network, *spans_pu, unit):
        with deploy(program, tmp_path, *network, outage=unit, stubs=stubs, stub_mw=stub_mw).running() as federation:
            assessment = publish(federation, 1)
            promised(any(is_solved_at(assessment, unit, span) for span in spans_pu), assessment.outages[unit])

    return is_solved


def test_a_root_with_every_unit_at_a_limit_does_not_hide_those_beside_it(check):
    check(FOUR_BUSES, (1.018, 1.039), (0.982, 1.004), unit="generator-3")


def test_a_curve_that_turns_with_no_voltage_held_is_no_collapse(check):
    check(SEVEN_BUSES, (0.971, 0.994), unit="generator-1")


def test_another_unit_takes_over(check):
    check(THREE_BUSES, (1.029, 1.033), unit="generator-1")
