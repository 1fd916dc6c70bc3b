"""Variants of case39 in which buses fall faintly as the setpoints rise: on the lower branch, or beside a capacitor."""

import pytest
from deployment import Deployment
from steps import publish
from verdicts import NETWORKS, with_idle_buses

from harness.case import read_case, write_case

pytestmark = pytest.mark.parametrize("idle_buses", [0, 1600])
REFERENCE_ROW = 30


def running(program, folder, name, idle_buses, outages):
    write_case(with_idle_buses(read_case(NETWORKS / f"{name}.m"), idle_buses, REFERENCE_ROW), folder / "case.m")
    rows = "".join(f"{kind}-{row},{kind},{row}\n" for kind, row in outages)
    (folder / "contingencies.csv").write_text("id,kind,element\n" + rows)
    return Deployment(program, folder, folder, "--replicas", 1, "--deadline", 300).running()


def test_an_overload_is_not_published_at_160_percent(program, tmp_path, idle_buses):
    with running(program, tmp_path, "overloaded-case39", idle_buses, [("branch", 1)]) as federation:
        assert federation.decide(1)["reason"] == "diverged"


def test_a_unit_beside_a_capacitor_loses_no_solved_outage(program, tmp_path, idle_buses):
    outages = [("branch", row) for row in (20, 35, 46)] + [("generator", row) for row in (3, 4, 5, 9)]
    with running(program, tmp_path, "units-beside-capacitors", idle_buses, outages) as federation:
        assert {outage["status"] for outage in publish(federation, 1).outages.values()} == {"solved"}


def test_fixed_q_units_hide_no_lower_root(program, tmp_path, idle_buses):
    """The lower root spans 0.932 to 1.010 pu."""
    with running(program, tmp_path, "fixed-q-units", idle_buses, [("generator", 11)]) as federation:
        areas = publish(federation, 1).areas_after("generator-11")
        highest_pu = max(bus["vm_pu"] for area in areas for bus in area["buses"])
        assert highest_pu == pytest.approx(1.208, abs=0.002)
