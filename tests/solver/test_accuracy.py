"""Solved outages are exact, and can be read back, beside extreme impedances and angles."""

from dataclasses import replace

import numpy as np
import pytest
from deployment import Deployment
from open_bugs import promised
from steps import publish
from tiny import Bus, Line, Network
from tiny_feeder import FIRST_CABLE, assessments
from verdicts import PUBLIC_CASES

from harness.case import PQ, REFERENCE, read_case, write_case
from harness.federation import now

CABLE_OUTAGES = [f"branch-{FIRST_CABLE + cable}" for cable in (0, 7)]
LOADINGS = np.linspace(0.5, 1.05, 56)


def voltages_with(program, folder, coupler_pu):
    return {
        (index, outage, bus["bus"]): bus["vm_pu"]
        for index, assessment in enumerate(assessments(program, folder, LOADINGS, CABLE_OUTAGES, coupler_pu=coupler_pu))
        for outage in CABLE_OUTAGES
        if assessment.outages[outage]["status"] == "solved"
        for area in assessment.areas_after(outage)
        for bus in area["buses"]
    }


def test_a_coupler_to_an_idle_bus_changes_no_voltage(program, tmp_path):
    """A solved outage is within 1e-4 pu of exact, even on a feeder of kilowatts that has a coupler of no impedance.

    Where the last step ends decides the error, so there are many loadings.
    """
    exact, read = voltages_with(program, tmp_path / "exact", 0.01), voltages_with(program, tmp_path / "stiff", 0)
    errors_pu = [abs(read[place] - exact[place]) for place in exact.keys() & read.keys()]
    assert len(errors_pu) > 0.9 * len(exact) > 8 * len(LOADINGS)
    promised(max(errors_pu) < 1e-4, (max(errors_pu), sum(error >= 1e-4 for error in errors_pu)))


@pytest.mark.parametrize("angle_deg", [1e20, -1e300])
def test_an_outage_has_the_same_angle_difference(program, tmp_path, angle_deg):
    """Whatever angle a model gives the reference bus, the states have their angle differences and can be read."""

    def angle_across(reference_deg):
        folder = tmp_path / str(reference_deg)
        buses = [Bus(1, REFERENCE, va=reference_deg), Bus(2, pd=100), Bus(1, pd=10)]
        study = Network(buses, lines=[Line(), Line(), Line(1, 3)], outages=["branch-1"]).write(folder / "study")
        with Deployment(program, study, folder, "--replicas", 1).running() as federation:
            sending, receiving = publish(federation, 1).areas_after("branch-1")
        return (sending["buses"][0]["va_deg"] - receiving["buses"][0]["va_deg"]) % 360

    assert angle_across(angle_deg) == pytest.approx(angle_across(0), abs=0.01)


# What pandapower exports as `branch_g` belongs to the branch, and goes with it.

LOAD_MW, X_PU = 100, 0.1
FROM_SHUNT_PU, TO_SHUNT_PU = 0.01, 0.015 - 0.02j
SHUNTS = "mpc.branch_g = [0 0 0.02];\nmpc.branch_g_asym = [0 0 0.01];\nmpc.branch_b_asym = [0 0 -0.04];\n"


def deploy(program, folder, area):
    """The transformer is branch 3, beside a line. Both are ties if bus 3 lies in area 3."""
    buses, lines = [Bus(1, REFERENCE), Bus(2), Bus(area, pd=LOAD_MW)], [Line(), Line(2, 3), Line(2, 3)]
    study = Network(buses, lines=lines, outages=["branch-3"]).write(folder / "study")
    with (study / "case.m").open("a") as case:
        case.write(SHUNTS)
    return Deployment(program, study, folder, "--replicas", 1)


def voltages_and_losses(areas):
    (unit,) = [unit for area in areas for unit in area["generators"]]
    return {bus["bus"]: bus["vm_pu"] for area in areas for bus in area["buses"]}, unit["p_mw"] - LOAD_MW


@pytest.mark.parametrize("area", [2, 3])
def test_a_transformer_draws_its_iron_losses_only_while_it_is_closed(program, tmp_path, area):
    with deploy(program, tmp_path, area).running() as federation:
        published = publish(federation, 1)
        vm, losses_mw = voltages_and_losses(published.areas)
        assert losses_mw == pytest.approx(100 * (FROM_SHUNT_PU * vm[2] ** 2 + TO_SHUNT_PU.real * vm[3] ** 2), abs=1e-3)
        assert voltages_and_losses(published.areas_after("branch-3"))[1] == pytest.approx(0, abs=0.02)
        for center in federation.centers:
            program.succeed("verify", "--config", federation.center_folder(center) / "replica-0.toml")


def test_a_transformer_that_a_snapshot_opens_draws_nothing(program, tmp_path):
    with deploy(program, tmp_path, 2).running() as federation:
        files = federation.snapshot_files(1)
        files["area-2"] = files["area-2"].replace(b"end,,,", b"branch,3,status,0\nend,,,")
        assert federation.publish(1, files).outcome["state"] == "published"
        _, losses_mw = voltages_and_losses([replica.get("/v1/solutions/1/area") for replica in federation.replicas])
        assert losses_mw == pytest.approx(0, abs=1e-3)


def test_a_tie_that_is_open_at_its_far_end_keeps_the_iron_losses_of_both(program, tmp_path):
    with deploy(program, tmp_path, 3).running() as federation:
        for replica, center in zip(federation.replicas, federation.centers, strict=True):
            switching = b"branch,3,status,0\n" if center == "area-3" else b""
            replica.submit(1, now(), federation.readings(center).replace(b"end,,,", switching + b"end,,,"))
        assert all(replica.outcome(1)["state"] == "published" for replica in federation.replicas)
        vm, losses_mw = voltages_and_losses([replica.get("/v1/solutions/1/area") for replica in federation.replicas])
        admittance_pu = FROM_SHUNT_PU + TO_SHUNT_PU / (1 + 1j * X_PU * TO_SHUNT_PU)
        assert losses_mw == pytest.approx(100 * admittance_pu.real * vm[2] ** 2, abs=1e-3)
        program.succeed("verify", "--config", federation.center_folder("area-2") / "replica-0.toml")


def with_copies(table, rows, **changes):
    """Appends a copy of each of those rows, with the changes."""
    return {
        name: np.append(column, np.broadcast_to(changes.get(name, column[rows]), len(rows)))
        for name, column in table.items()
    }


def test_every_solved_outage_reads_back(program, tmp_path):
    """Every solved outage can be read, though an idle bus hangs on a dummy branch of 99,999 pu."""
    case = read_case(PUBLIC_CASES / "case300.m")
    bus = case.bus | {"area": 1.0 + (np.arange(300) >= 150)}
    rows, numbers = np.flatnonzero(bus["type"] == PQ)[[3, -3]], [9534, 9535]
    ends = {"from": bus["number"][rows], "to": numbers}
    branch = with_copies(case.branch, [1, 1], **ends, r=0, x=99999, b=0)
    bus = with_copies(bus, rows, number=numbers, pd=0, qd=0, gs=0, bs=0)
    write_case(replace(case, bus=bus, branch=branch), tmp_path / "case.m")
    with Deployment(program, tmp_path, tmp_path, "--replicas", 1, "--deadline", 300).running() as federation:
        assessment = publish(federation, 1)
        solved = [name for name, entry in assessment.outages.items() if entry["status"] == "solved"]
        assert len(solved) > 400
        for name in solved:
            assert len(assessment.areas_after(name)) == 2, name


# A feeder of 200 W loses one of two parallel cables, or the main grid loses a line.

EASY_OUTAGES = [f"branch-{row}" for row in (1, 2, 3, 4, *range(FIRST_CABLE + 1, FIRST_CABLE + 7))]


def check_all_are_solved(program, folder, idle_buses):
    loadings = np.linspace(0.5, 0.8, 7)
    unsolved = [
        (outage, entry["reason"])
        for assessment in assessments(program, folder, loadings, EASY_OUTAGES, size=0.05, idle_buses=idle_buses)
        for outage, entry in assessment.outages.items()
        if entry["status"] != "solved"
    ]
    promised(not unsolved, (len(unsolved), unsolved))


def test_they_are_solved_in_a_small_area(program, tmp_path):
    check_all_are_solved(program, tmp_path, 0)


def test_they_are_solved_in_an_area_of_over_100_buses(program, tmp_path):
    check_all_are_solved(program, tmp_path, 120)
