"""Two units with one setpoint stand on a ring bus whose breakers have a resistance and no reactance."""

import pytest
from deployment import Deployment
from open_bugs import promised
from pytest import approx
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE


def check_ring(program, folder, idle_buses, breaker, idle_ties=0):
    """Idle buses change no flow. The first of them lie across idle ties."""
    buses = [Bus(1, REFERENCE), Bus(2, pd=100, qd=30), Bus(2, PV), Bus(2, PV), Bus(2), Bus(2)]
    buses += [Bus(1 if each < idle_ties else 2) for each in range(idle_buses)]
    units = [Unit(1, 60), *(Unit(bus, 20, pmax=100, vg=0.98, qmin=-50, qmax=500) for bus in (3, 4))]
    ring = [Line(start, end, **breaker) for start, end in ((3, 4), (4, 5), (5, 6), (6, 3))]
    lines = [Line(), Line(2, 6, 0.08, r=0.02), *ring, *(Line(2, 7 + each) for each in range(idle_buses))]
    study = Network(buses, units, lines).write(folder / "study")
    with Deployment(program, study, folder, "--replicas", 1).running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
        generators = federation.centers["area-2"][0].get("/v1/solutions/1/area")["generators"]
        assert sum(unit["q_mvar"] for unit in generators) == approx(3.6, abs=0.1)


@pytest.mark.parametrize(("idle_buses", "breaker"), [(0, {"x": 0, "r": 1e-5}), (1600, {"x": 1e-5})])
def test_it_is_solved_in_a_small_network_or_with_reactances(program, tmp_path, idle_buses, breaker):
    check_ring(program, tmp_path, idle_buses, breaker)


def test_it_is_solved_in_a_large_network(program, tmp_path):
    check_ring(program, tmp_path, 1600, {"x": 0, "r": 1e-5})


def test_it_is_solved_with_over_100_ties(program, tmp_path):
    check_ring(program, tmp_path, 1600, {"x": 0, "r": 1e-5}, idle_ties=120)
