"""A study must not take the shared slack to where a neighbour's units reach their limits."""

import pytest
from deployment import Deployment
from studying import HEADER, ask, outcome, tomorrow
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE

# With 1,600 MW in all, the slack may take up 100 MW more. The last unit has a tenth of its PMAX left, and no other
# of the neighbour's reaches a limit before the slack has given back 500 MW.
NETWORK = Network(
    [Bus(1, REFERENCE, pd=300), Bus(2, PV, pd=300)],
    [Unit(1, 150, 400), Unit(1, 150, 400), Unit(2, 282, 780), Unit(2, 18, 20)],
    [Line(x=0.02), Line(x=0.02)],
    ["gen-2", "branch-1"],
)


@pytest.fixture(scope="module")
def federation(program, tmp_path_factory):
    folder = tmp_path_factory.mktemp("slack")
    with Deployment(program, NETWORK.write(folder / "study"), folder, "--replicas", 1).running() as started:
        started.must_publish(1)
        yield started


def end_of(federation, **order):
    asker = federation.replicas[0]
    state = outcome(asker, ask(asker, snapshot=1, **order))
    return state["reason"] or state["state"]


@pytest.mark.parametrize(
    ("rows", "outages", "end"),
    [
        ("", "all", "done"),
        ("bus,1,pd,390", [], "done"),
        ("bus,1,pd,350", "all", "done"),
        ("bus,1,pd,410", [], "unbalanced"),
        ("bus,1,pd,0", [], "done"),
        ("bus,1,pd,-150", [], "unbalanced"),
        ("gen,1,pg,20", [], "unbalanced"),
        ("bus,1,pd,500 gen,2,pg,350", [], "done"),
        ("bus,1,pd,500 gen,2,pg,350", ["gen-2"], "unbalanced"),
        ("bus,1,pd,500 gen,2,pg,350", "all", "unbalanced"),
    ],
)
def test_changes_move_the_slack_only_a_little(federation, rows, outages, end):
    assert end_of(federation, changes=rows and HEADER + rows.replace(" ", "\n"), outages=outages) == end


def test_only_the_askers_own_forecast_counts_against_it(federation):
    def end_with(own_mw):
        for replica, row in zip(federation.replicas, [f"bus,1,pd,{own_mw}", "bus,2,pd,600"], strict=True):
            replica.succeed("PUT", f"/v1/forecast?for={tomorrow()}", f"{HEADER}{row}\n".encode())
        return end_of(federation, forecast_for=tomorrow())

    assert [end_with(350), end_with(450)] == ["done", "unbalanced"]
