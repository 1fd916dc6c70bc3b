"""How well an absent center's last equivalent stands in for it."""

import subprocess

import pytest
from steps import publish
from studying import HEADER, ask, done, expect_same_state, outcome, with_rows
from tiny import Bus, DcLine, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import split


def tie_errors_mw(replica, study, snapshot):
    """For each of the asker's outages: how far the estimate is off, and how far frozen ties would be."""
    base = replica.get(f"/v1/solutions/{snapshot}/area")
    for outage in base["contingencies"]:
        query = f"area?lists=ties&contingency={outage['key']}"
        estimate, truth = (replica.get(f"/v1/{path}/{query}") for path in (f"studies/{study}", f"solutions/{snapshot}"))
        yield [
            max(abs(tie["p_mw"] - true["p_mw"]) for tie, true in zip(area["ties"], truth["ties"], strict=True))
            for area in (estimate, base)
        ]


@pytest.mark.parametrize("slack", ["shared", "reference"])
def test_outages_move_the_ties_nearly_as_they_really_do(program, study, tmp_path, slack):
    with split(program, study, tmp_path, "--replicas", 1, "--slack", slack).running() as federation:
        publish(federation, 1)
        for replica in federation.replicas:
            others = [center for center in federation.centers if center != replica.center]
            state = done(replica, snapshot=1, absent=others)
            expect_same_state(replica.get(f"/v1/studies/{state['study']}/area"), replica.get("/v1/solutions/1/area"))
            estimated, frozen = zip(*tie_errors_mw(replica, state["study"], 1), strict=True)
            assert max(estimated) < 0.05 * max(frozen), (replica.center, max(estimated), max(frozen))


BUSES = [Bus(1, REFERENCE), Bus(1, pd=80, qd=10), Bus(2, PV, pd=15), Bus(2, pd=25, qd=10)]
UNITS = [Unit(1, 90), Unit(3, 30)]
OWN_LINES = [Line(1, 2), Line(1, 2, x=0.2)]
NEIGHBOURS = {
    "only a load": Network(
        [*BUSES[:2], Bus(2, pd=30), BUSES[3]], UNITS[:1], [*OWN_LINES, Line(2, 3), Line(3, 4), Line(1, 4)]
    ),
    "two pieces": Network(BUSES, UNITS, [*OWN_LINES, Line(2, 3), Line(1, 4)]),
    "parallel ties to a plant": Network(BUSES, UNITS, [*OWN_LINES, Line(2, 3), Line(2, 3), Line(3, 4)]),
    "an open tie": Network(BUSES, UNITS, [*OWN_LINES, Line(2, 3), Line(3, 4), Line(1, 4, status=0)]),
    "a phase shifter": Network(BUSES, UNITS, [*OWN_LINES, Line(2, 3), Line(3, 4, shift=8), Line(4, 1, shift=5)]),
    "no tie at all": Network(BUSES, UNITS, [*OWN_LINES, Line(1, 2), Line(3, 4)]),
    "a DC line alone": Network(BUSES, UNITS, [*OWN_LINES, Line(1, 2), Line(3, 4)], dc_lines=[DcLine(2, 4, 20)]),
    "a DC line beside a tie": Network(
        BUSES, UNITS, [*OWN_LINES, Line(1, 2), Line(2, 3), Line(3, 4)], dc_lines=[DcLine(4, 2, 20)]
    ),
}


@pytest.mark.parametrize("neighbour", NEIGHBOURS)
def test_any_kind_of_neighbour_can_be_absent(start, neighbour):
    network = NEIGHBOURS[neighbour]
    network.outages = ["branch-1", "branch-3"]
    federation = start(network, "--replicas", 1)
    publish(federation, 1)
    replica, absent = federation.replicas
    federation.kill(absent)
    path = f"/v1/studies/{done(replica, snapshot=1, absent=['area-2'])['study']}"
    outages = replica.get(f"{path}/contingencies")["contingencies"]
    assert [outage["status"] for outage in outages] == ["estimated"] * 2
    assert replica.get(f"{path}/contingencies?status=solved")["contingencies"] == []
    for query in ["", *(f"contingency={outage['key']}" for outage in outages)]:
        estimate, truth = replica.get(f"{path}/area?{query}"), replica.get(f"/v1/solutions/1/area?{query}")
        expect_same_state(estimate, truth, power=8, voltage=0.005)


def test_an_island_that_had_no_solution_is_not_estimated_without_the_absent_load(program, tmp_path):
    buses = [Bus(1, REFERENCE), Bus(2, pd=300), Bus(1, PV, pd=10), Bus(2, pd=100)]
    network = Network(buses, [Unit(1, 300), Unit(3, 40, pmax=50)], [Line(1, 2, x=0.02), Line(3, 4)])
    with split(program, network.write(tmp_path), tmp_path / "federation", "--replicas", 1).running() as federation:
        islands = publish(federation, 1).solution["islands"]
        assert [island["status"] for island in islands] == ["solved", "no_solution"]
        replica = federation.replicas[0]
        state = outcome(replica, ask(replica, snapshot=1, absent=["area-2"]))
        assert (state["state"], state["reason"]) == ("failed", "no_equivalent"), state


def test_a_published_base_case_with_ties_open_at_one_end_can_be_estimated(program, tmp_path):
    drawing = [program.path.with_name("solve_study"), "--random", "40", "1", "--outages", "0", "--write", tmp_path]
    subprocess.run(drawing, check=True)
    options = ("--replicas", 1, "--slack", "reference")
    with split(program, tmp_path / "40", tmp_path / "federation", *options).running() as federation:
        files = federation.snapshot_files(1)
        for center, ties in (("area-4", [6]), ("area-5", [2, 4])):
            files[center] = with_rows(files[center], HEADER + "".join(f"branch,{tie},status,0\n" for tie in ties))
        assert federation.publish(1, files, federation.replicas).outcome["state"] == "published"
        replica = federation.replicas[0]
        state = outcome(replica, ask(replica, snapshot=1, absent=["area-3"]))
        assert state["state"] == "done", state
        published = replica.get("/v1/solutions/1")["solution"]["ties"]
        for flow in ("p_from_mw", "q_from_mvar"):
            estimated, true = (
                [tie[flow] for tie in ties if tie["id"] in (8, 9)] for ties in (state["ties"], published)
            )
            assert (len(true), estimated) == (2, pytest.approx(true, abs=0.01))
