"""What `export` writes is the solution, and other programs can use it."""

import csv
import subprocess

import numpy as np
import pytest
from scipy.optimize import root
from steps import publish
from tiny import Bus, Line, Network

from harness.case import ISOLATED, PQ, REFERENCE, read_case
from harness.federation import now, split
from harness.physics import branch_ends, branch_flows

FORMULAS = ["=1+1", "@SUM(A1)", "-2", "x;=1", "y; @z;-1", "12e3"]


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    made = split(program, study, tmp_path_factory.mktemp("federation"), "--replicas", 1, "--contingencies", "all")
    # Under these names, each outage darkens a bus, and so is listed among the losses.
    case = read_case(study / "case.m")
    start, end = branch_ends(case)
    degree = np.bincount(np.r_[start, end])
    inside = (case.bus["area"][start] == 1) & (case.bus["area"][end] == 1)
    spur = np.flatnonzero(inside & ((degree[start] == 1) | (degree[end] == 1)))[0] + 1
    with (made.folder / "centers/area-1/contingencies.csv").open("a") as outages:
        outages.writelines(f'"{name}",branch,{spur}\n' for name in FORMULAS)
    with made.running():
        yield made


@pytest.fixture(scope="module")
def assessment(federation):
    return publish(federation, 1)


def solve(case):
    """A power flow from a flat start, which takes only the reference buses' angles from the file."""
    bus, running = case.bus, case.gen["status"] > 0
    places = case.positions(case.gen["bus"][running])
    given = -(bus["pd"] + 1j * bus["qd"])
    np.add.at(given, places, (case.gen["pg"] + 1j * case.gen["qg"])[running])
    free_angle, free_magnitude = bus["type"] < REFERENCE, bus["type"] == PQ
    angle = np.radians(np.where(free_angle, bus["va"][bus["type"] == REFERENCE][0], bus["va"]))
    magnitude = np.ones(len(angle))
    magnitude[places] = case.gen["vg"][running]
    magnitude[free_magnitude], magnitude[bus["type"] == ISOLATED] = 1, 0

    def voltage(unknowns):
        angle[free_angle], magnitude[free_magnitude] = np.split(unknowns, [free_angle.sum()])
        return magnitude * np.exp(1j * angle)

    def mismatch(unknowns):
        flows = branch_flows(case, voltage(unknowns))
        power = (bus["gs"] - 1j * bus["bs"]) * magnitude**2 - given
        for ends, flow in zip(branch_ends(case), flows, strict=True):
            np.add.at(power, ends, flow)
        return np.r_[power.real[free_angle], power.imag[free_magnitude]] / case.base_mva

    found = root(mismatch, np.r_[angle[free_angle], magnitude[free_magnitude]])
    assert np.abs(found.fun).max() < 1e-6
    return voltage(found.x)


def test_an_exported_case_solves_to_the_published_voltages(program, federation, assessment, tmp_path):
    own, other = ([outage["id"] for outage in area["contingencies"]] for area in assessment.areas[:2])
    solved = set(assessment.solved())
    tie = next(f"branch-{tie['id']}" for tie in assessment.areas[0]["ties"] if f"branch-{tie['id']}" in solved)
    unit = next(name for name in own if name.startswith("generator") and name in solved)
    for outage in (None, FORMULAS[0], unit, tie, next(name for name in other if name in solved)):
        option = ["--contingency", outage if outage in own else assessment.outages[outage]["key"]] if outage else []
        program.succeed("export", federation.folder / "centers/area-1", "--matpower", tmp_path / "area.m", *option)
        buses = (assessment.areas_after(outage) if outage else assessment.areas)[0]["buses"]
        published = [(bus["vm_pu"] or 0) * np.exp(1j * np.radians(bus["va_deg"] or 0)) for bus in buses]
        assert np.abs(solve(read_case(tmp_path / "area.m")) - published).max() < 1e-4, outage


def test_an_exported_case_needs_no_reader_of_iron_losses(program, tmp_path):
    network = Network([Bus(1, REFERENCE), Bus(2), Bus(2, pd=100)], lines=[Line(), Line(2, 3), Line(2, 3)])
    network.outages = ["branch-3"]
    case = network.write(tmp_path / "study") / "case.m"
    shunts = "mpc.branch_g = [0 0.1 0.2];\nmpc.branch_g_asym = [0 0 0.1];\nmpc.branch_b_asym = [0 0.2 -0.4];\n"
    case.write_text(case.read_text() + shunts)
    (case.parent / "snapshots/1.csv").write_text("table,element,field,value\nbranch,3,tap,1.05\n")
    with split(program, case.parent, tmp_path / "federation", "--replicas", 1).running() as federation:
        published = publish(federation, 1)
        for option, areas in ((), published.areas), (("--contingency", "branch-3"), published.areas_after("branch-3")):
            program.succeed("export", federation.folder / "centers/area-2", "--matpower", tmp_path / "area.m", *option)
            voltages = [bus["vm_pu"] * np.exp(1j * np.radians(bus["va_deg"])) for bus in areas[1]["buses"]]
            assert "mpc.branch_" not in (tmp_path / "area.m").read_text().replace("mpc.branch_id", "")
            assert np.abs(solve(read_case(tmp_path / "area.m")) - voltages).max() < 1e-4


def value_of(column, cell):
    return None if cell == "" else cell if column == "unit" else float(cell)


def test_tables_hold_the_solution_and_no_formula(program, federation, assessment, tmp_path):
    program.succeed("export", federation.folder, "--center", "area-1", 1, "--csv", tmp_path)

    def rows(name, **dialect):
        with (tmp_path / f"{name}.csv").open(encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file, **dialect))

    for name in ("buses", "generators", "branches", "ties"):
        assert [{key: value_of(key, cell) for key, cell in row.items()} for row in rows(name)] == assessment.areas[0][
            name
        ]
    assert len(rows("violations")) == len(assessment.areas[0]["violations"])
    assert {"'=1+1", "'@SUM(A1)", "'-2", "x;'=1", "'12e3"} <= {row["name"] for row in rows("losses")}
    lines = (tmp_path / "losses.csv").read_text("utf-8-sig").splitlines()
    for separator in ",;":
        assert {cell.strip()[:1] for row in csv.reader(lines, delimiter=separator) for cell in row}.isdisjoint("=+-@")
    assert (tmp_path / "buses.csv").stat().st_mode & 0o077 == 0


def test_the_model_needs_the_admin_token(federation, assessment):
    assert federation.replicas[0].call("GET", "/v1/solutions/1/case").status == 403


@pytest.mark.parametrize(
    ("words", "code", "cause"),
    [
        ((9, "--csv"), 1, "no solution"),
        (("--contingency", "typo", "--csv"), 2, "typo"),
        (("--contingency", "", "--csv"), 2, "must not be empty"),
        (("--contingency",), 2, "--csv"),
    ],
)
def test_a_refusal_writes_nothing(program, federation, assessment, tmp_path, words, code, cause):
    result = program.run("export", federation.folder / "centers/area-1", *words, tmp_path / "out")
    assert (result.returncode, cause in result.stderr, (tmp_path / "out").exists()) == (code, True, False), result


def test_a_branch_of_zero_impedance_is_exported_as_it_was_solved(program, start, tmp_path):
    network = Network([Bus(1, REFERENCE), Bus(1, pd=50), Bus(2, pd=50)], lines=[Line(1, 2, x=0), Line(2, 3)])
    federation = start(network, "--replicas", 1)
    [coupler] = publish(federation, 1).areas[0]["branches"]
    program.succeed("export", federation.folder / "centers/area-1", "--matpower", tmp_path / "area.m")
    case = read_case(tmp_path / "area.m")
    assert case.branch["x"][0] > 0
    from_mva, _ = branch_flows(case, case.bus["vm"] * np.exp(1j * np.radians(case.bus["va"])))
    assert from_mva[0] == pytest.approx(coupler["p_from_mw"] + 1j * coupler["q_from_mvar"], abs=1e-3)
    assert coupler["p_from_mw"] == pytest.approx(100, abs=1e-2)


def test_the_exit_code_tells_a_pending_snapshot_from_a_full_disk(program, start, tmp_path):
    federation = start(Network(), "--replicas", 1)
    publish(federation, 1)
    federation.replicas[0].submit(2, now(), federation.snapshot_files(1)["area-1"])
    center = federation.folder / "centers/area-1"
    assert program.run("export", center, 2, "--csv", tmp_path / "out").returncode == 3
    assert program.run("export", center, 1, "--matpower", "/dev/full").returncode == 1


def test_an_export_that_fails_leaves_the_earlier_tables(program, federation, assessment, tmp_path):
    center = federation.folder / "centers/area-1"
    program.succeed("export", center, "--csv", tmp_path)
    before = {file.name: file.read_bytes() for file in tmp_path.iterdir()}
    limit = max(len(text) for text in before.values()) * 3 // 4
    words = ["prlimit", f"--fsize={limit}", program.path, "export", center, "--contingency", "=1+1", "--csv", tmp_path]
    assert subprocess.run(["env", "--ignore-signal=XFSZ", *words], capture_output=True).returncode == 1
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == before
