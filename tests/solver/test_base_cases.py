"""Which base case a running federation publishes, and which it refuses."""

import re
import subprocess
from pathlib import Path

import pytest
from deployment import Deployment
from open_bugs import promised
from pytest import approx
from small_networks import deploy
from steps import publish
from tiny import Bus, Line, Network, Unit
from verdicts import PUBLIC_CASES, public_case, scaled, spans

from harness.case import PV, REFERENCE, read_case, write_case, write_outages
from harness.checker import Assessment
from harness.federation import now, split

LOADING = 0.9
SPAN_PU = (0.915, 1.207)


def test_a_dynamic_equivalent_is_published_with_less_than_its_load(program, tmp_path):
    """A snapshot is refused only if it has no solution. This one's is reached from the case's own by lowering the
    load.
    """
    case = public_case("case145", "case145-in-two")
    write_case(scaled(scaled(case, "bus", pd=LOADING, qd=LOADING), "gen", pg=LOADING), tmp_path / "case.m")
    write_outages({"a line": [("branch", 1)]}, tmp_path / "contingencies.csv")
    options = "--replicas", 1, "--slack", "reference", "--deadline", 100
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
        promised(spans(Assessment(federation.replicas, 1).areas, SPAN_PU), "another state is published")


BUSES = [(3, 0, 0, 0, 1), (2, 250, 0, 0, 2)]
UNITS = [(1, 249, 999, -999, 1), (2, 1, 999, -999, 1)]
BRANCHES = [(1, 2, 0, 0.2, 0)]


def test_a_line_and_its_capacitor_as_the_halves_get_no_snapshot_refused(program, tmp_path):
    """A base case is published, whatever halves of a tie its owners declare.

    The tie has 30 degrees across it. One owner's half is a line with about twice that, and the other's is a capacitor.
    """
    deployment = deploy(program, tmp_path, BUSES, UNITS, BRANCHES, outage="branch-2", stubs=130)
    models = sorted(tmp_path.glob("**/centers/area-*/model.m"))
    for model, x_pu in zip(models, ("0.4", "-0.2"), strict=True):
        text = model.read_text()
        row = re.search(r"mpc\.tie = \[\n(.*?);\n", text)[1]
        cells = row.split()
        model.write_text(text.replace(row, " ".join([*cells[:7], x_pu, *cells[8:15], "1"])))
    with deployment.running() as federation:
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)


SOUND, OVERLOADED = 1, 2


def write_study(folder):
    case = read_case(PUBLIC_CASES / "case118.m")
    write_case(case, folder / "case.m")
    write_outages({"a line": [("branch", 1)]}, folder / "contingencies.csv")
    (folder / "snapshots").mkdir()
    for number, factor in ((SOUND, 1), (OVERLOADED, 10)):
        rows = [
            f"bus,{bus:.0f},{field},{factor * load}\n"
            for field in ("pd", "qd")
            for bus, load in zip(case.bus["number"], case.bus[field], strict=True)
        ]
        (folder / f"snapshots/{number}.csv").write_text("table,element,field,value\n" + "".join(rows))


def test_the_same_readings_are_refused_alike_before_and_after_a_solution(program, tmp_path):
    """The reason for which a snapshot is refused follows from its readings, whatever was solved before it."""
    write_study(tmp_path)
    options = "--replicas", 1, "--areas", 3, "--deadline", 300
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        outcomes = []
        for snapshot, number in enumerate((OVERLOADED, SOUND, OVERLOADED), start=1):
            federation.submit(snapshot, federation.replicas, number=number)
            first, *_ = [replica.outcome(snapshot) for replica in federation.replicas]
            outcomes.append(first)
    before, sound, after = outcomes
    assert sound["state"] == "published", sound
    assert before["reason"] in ("diverged", "shortfall"), before
    promised(after["reason"] == before["reason"], (before, after))


# Two units with one setpoint stand on a ring bus whose breakers have a resistance and no reactance.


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


def test_it_is_refused_in_a_snapshot(start):
    """A loop whose reactances cancel is refused, whether the model closes it or a snapshot does."""
    lines = [Line(r=0.001), Line(1, 3, -0.04, status=0), Line(3, 2, -0.055)]
    network = Network([Bus(1, REFERENCE), Bus(1, pd=10), Bus(1)], [Unit(1, 10)], lines)
    federation = start(network, "--replicas", 1)
    closing = federation.snapshot_files(1)["area-1"].replace(b"end,", b"branch,2,status,1\nend,")
    answer = federation.replicas[0].call("PUT", f"/v1/snapshots/1?measured_at={now()}", closing)
    assert answer.status == 400
    assert "branches 1, 2, 3 cancel round a loop" in str(answer.body)


# No result depends on where the borders run, even where a plant behind a series capacitor has two legal states.

CASE = Path(__file__).with_name("networks") / "two-legal-base-states.m"


def base_voltages(program, folder, *cut):
    with split(program, CASE, folder, "--replicas", 1, "--contingencies", "none", *cut).running() as federation:
        return {bus["bus"]: bus["vm_pu"] or 0 for area in publish(federation, 1).areas for bus in area["buses"]}


def test_three_cuts_give_one_base_case(program, tmp_path):
    first, *others = (
        base_voltages(program, tmp_path / str(index), *cut)
        for index, cut in enumerate([(), ("--areas", 2), ("--areas", 3)])
    )
    gap_pu = max(abs(other[bus] - first[bus]) for other in others for bus in first)
    promised(gap_pu < 1e-4, gap_pu)


def cuts_must_agree(program, seed, *more):
    options = ["--random", str(seed), "1", "--outages", "0", "--other-cuts", "4", *more]
    command = [program.path.with_name("solve_study"), *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == ("FAULT" in result.stdout), result.stderr
    promised("FAULT" not in result.stdout, result.stdout)


@pytest.mark.parametrize("seed", [805633084, 805884159, 61009740])
def test_cuts_agree_where_neither_switching_nor_relaxing_finds_a_state(program, seed):
    cuts_must_agree(program, seed)


def test_a_sunken_root_beyond_the_headroom_gives_the_reason_in_no_cut(program):
    cuts_must_agree(program, 753001381)


def test_every_cut_finds_the_state_at_the_end_of_the_headroom(program):
    cuts_must_agree(program, 61000011, "--overload", "8")


@pytest.mark.parametrize("seed", [62002056, 62007087, 62009272, 753000252])
def test_cuts_agree_on_the_reason_for_a_refusal(program, seed):
    cuts_must_agree(program, seed)
