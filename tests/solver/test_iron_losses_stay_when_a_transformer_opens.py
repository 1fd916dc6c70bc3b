"""What pandapower exports as `branch_g` belongs to the branch, and goes with it."""

import pytest
from deployment import Deployment
from steps import publish
from tiny import Bus, Line, Network

from harness.case import REFERENCE
from harness.federation import now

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
