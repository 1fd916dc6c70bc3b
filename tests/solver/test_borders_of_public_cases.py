"""The verdicts on a public case and its outages do not depend on where the borders run."""

import re
import shutil
import subprocess
from dataclasses import replace

import numpy as np
from deployment import Deployment
from open_bugs import open_bug, promised
from scene import rows_text
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import dijkstra
from steps import publish
from studying import with_rows
from verdicts import NETWORKS, PUBLIC_CASES, scaled

from harness.case import read_case, write_case, write_outages

GROWTH = 1.0075
MILD_CPU_S = 8
SCATTERED_BUSBARS = [
    *(7002, 7037, 7040, 7048, 7058, 7076, 7083, 7104, 7126, 7150, 7159, 7160, 7175, 7176, 7186),
    *(7187, 7199, 7204, 7227, 7264, 7331, 7332, 7342, 7346, 7347, 7366, 7367, 7409, 7414),
]


def test_an_outage_of_case145_has_one_verdict_in_two_areas_and_in_three(program, tmp_path):
    shutil.copy(PUBLIC_CASES / "case145.m", tmp_path / "case.m")
    (tmp_path / "contingencies.csv").write_text("id,kind,element\nline,branch,424\n")

    def status_in(areas):
        (folder := tmp_path / f"in-{areas}").mkdir()
        options = "--areas", areas, "--replicas", 1, "--deadline", 300
        with Deployment(program, tmp_path, folder, *options).running() as federation:
            federation.must_publish(1)
            return federation.replicas[0].get("/v1/solutions/1/contingencies")["contingencies"][0]["status"]

    statuses = status_in(2), status_in(3)
    promised(statuses[0] == statuses[1], statuses)


def texas_with_narrow_ranges():
    case = read_case(PUBLIC_CASES / "case_ACTIVSg2000.m")
    case = scaled(scaled(case, "bus", pd=GROWTH, qd=GROWTH), "gen", pg=GROWTH, pmax=GROWTH)
    rows, lows, highs = np.loadtxt(NETWORKS / "case_ACTIVSg2000-narrow-ranges.csv", delimiter=",", skiprows=1).T
    case.gen["qmin"][rows.astype(int) - 1], case.gen["qmax"][rows.astype(int) - 1] = lows, highs
    return case


def busbars(case, *numbers):
    def lines_at(bus):
        return np.flatnonzero((case.branch["from"] == bus) | (case.branch["to"] == bus)) + 1

    return {f"busbar-{bus}": [("branch", row) for row in lines_at(bus)] for bus in numbers}


def around_capitals(case, *capitals):
    """Each bus joins the area of the nearest."""
    ends = case.positions(case.branch["from"]), case.positions(case.branch["to"])
    graph = csr_matrix((np.ones(len(ends[0])), ends), (len(case.bus["number"]),) * 2)
    hops = dijkstra(graph, directed=False, indices=case.positions(list(capitals)), unweighted=True)
    return replace(case, bus=case.bus | {"area": hops.argmin(axis=0) + 1})


def write_study(folder, case, outages):
    folder.mkdir()
    write_case(case, folder / "case.m")
    write_outages(outages, folder / "contingencies.csv")
    with (folder / "contingencies.csv").open("a") as listed:
        listed.write("end,,\n")
    return folder


def running(program, folder, case, outages, *cut):
    options = *cut, "--replicas", 1, "--deadline", 300
    return Deployment(program, write_study(folder, case, outages), folder, *options).running()


def verdicts_of(program, folder, case, outages, *cut):
    with running(program, folder, case, outages, *cut) as federation:
        return {name: each["reason"] or each["status"] for name, each in publish(federation, 1).outages.items()}


def test_three_centers_solve_the_busbar_faults_that_one_solves(program, tmp_path):
    case = texas_with_narrow_ranges()
    outages = busbars(case, 7188, 7273, 7366)
    whole, apart = (verdicts_of(program, tmp_path / str(count), case, outages, "--areas", count) for count in (1, 3))
    assert set(whole.values()) == {"solved"}, whole
    promised(apart == whole, (whole, apart))


@open_bug("scattered-owner-gets-a-false-collapse")
def test_a_center_of_scattered_busbars_solves_the_fault_that_one_center_solves(program, tmp_path):
    case = texas_with_narrow_ranges()
    case = replace(case, bus=case.bus | {"area": 1 + np.isin(case.bus["number"], SCATTERED_BUSBARS)})
    study = write_study(tmp_path / "study", case, busbars(case, 7342))

    def reason_in(*cut):
        command = program.path.with_name("solve_study"), study, "--each", *cut
        printed = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        return re.search(r"busbar-7342, REASON_(\w+)", printed)[1]

    assert reason_in("--areas", "1") == "NONE"
    promised((apart := reason_in()) == "NONE", apart)


def test_a_busbar_fault_is_no_collapse_if_a_snapshot_without_that_busbar_is_published(program, tmp_path):
    case = texas_with_narrow_ranges()
    for name, outage in busbars(case, 7126, 7127).items():
        with running(program, tmp_path / f"without-{name}", case.without(outage), {}, "--areas", 1) as federation:
            federation.must_publish(1)
        told = verdicts_of(program, tmp_path / name, case, {name: outage}, "--areas", 1)
        promised(told[name] != "collapse", told)


def test_eight_centers_publish_the_trips_that_three_publish(program, tmp_path):
    def outcome_after(units, *cut):
        with running(program, tmp_path / f"{units[0]}-{len(cut)}", texas_with_narrow_ranges(), {}, *cut) as federation:
            federation.must_publish(1)
            files = {center: tripped(file, units) for center, file in federation.snapshot_files(1).items()}
            return federation.publish(2, files).outcome

    def tripped(file, units):
        return with_rows(file, rows_text(*(f"gen,{row},status,0" for row in units if b"\ngen,%d," % row in file)))

    for units in (39, 213), (282, 385, 423, 476), (27, 87, 301, 309):
        assert outcome_after(units, "--areas", 3)["state"] == "published"
        outcome = outcome_after(units)
        assert outcome["state"] == "published", outcome


def test_a_mild_base_case_takes_little_work_in_every_cut(program, tmp_path):
    case = read_case(PUBLIC_CASES / "case6470rte.m")
    made = case.gen["qg"].clip(case.gen["qmin"], case.gen["qmax"])
    for limit in "qmin", "qmax":
        case.gen[limit] = made + (case.gen[limit] - made) / 10
    case = around_capitals(case, 2725, 5626, 6214, 1855, 740, 4319, 5031, 3902)

    def is_published_within(federation, cpu_s):
        def used_s():
            return sum(replica.cpu_s() for replica in federation.replicas)

        limit_s = used_s() + cpu_s
        federation.submit(1, federation.replicas)
        while (outcome := federation.replicas[0].get("/v1/snapshots/1?wait=1"))["state"] == "pending":
            if used_s() > limit_s:
                return False
        assert outcome["state"] == "published", outcome
        return True

    with running(program, tmp_path / "split", case, {}, "--areas", 8) as federation:
        assert is_published_within(federation, MILD_CPU_S)
    with running(program, tmp_path / "capitals", case, {}) as federation:
        promised(is_published_within(federation, MILD_CPU_S), f"it is pending after {MILD_CPU_S} s of CPU")


def test_the_loss_of_a_unit_far_above_the_headroom_is_a_shortfall_in_every_cut(program, tmp_path):
    case = around_capitals(read_case(PUBLIC_CASES / "case6470rte.m"), 1532, 5624, 5183, 1173, 1161, 554, 3767, 5245)
    with running(program, tmp_path / "outputs", case, {}, "--areas", 1) as federation:
        for unit in publish(federation, 1).areas[0]["generators"]:
            case.gen["pg"][unit["element"] - 1] = unit["p_mw"]
    case.gen["pmax"] = np.minimum(case.gen["pmax"], 1.004 * case.gen["pg"].clip(0))
    case.gen["pmin"] = np.minimum(case.gen["pmin"], case.gen["pmax"])
    outages = {"largest": [("generator", case.gen["pg"].argmax() + 1)]}
    assert verdicts_of(program, tmp_path / "whole", case, outages, "--areas", 1) == {"largest": "shortfall"}
    apart = verdicts_of(program, tmp_path / "apart", case, outages)
    promised(apart == {"largest": "shortfall"}, apart)
