"""A study must not take the shared slack to where a neighbour's units reach their limits."""

import pytest
from deployment import Deployment
from studying import HEADER, ask, outcome, put_forecast, tomorrow
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.federation import now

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
    if not state.get("outages_beyond_bound"):
        return state["reason"] or state["state"]
    path = f"/v1/studies/{state['study']}"
    area = asker.get(f"{path}/area")
    keys = {outage["contingency"] for outage in area["no_solution"] if outage["reason"] == "undetermined"}
    assert len(keys) == state["outages_beyond_bound"]
    assert not [each for each in area["violations"] + area["losses"] if each["contingency"] in keys]
    rows = [row for row in asker.get(f"{path}/contingencies")["contingencies"] if row["key"] in keys]
    assert [(row["reason"], row["margin"], row["overloaded_ties"]) for row in rows] == [
        ("undetermined", None, [])
    ] * len(keys)
    for key in keys:
        for query in ("", "&last_state=true"):
            assert asker.call("GET", f"{path}/area?contingency={key}{query}").status == 409
    return "without " + ", ".join(outage["id"] for outage in area["contingencies"] if outage["key"] in keys)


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
        ("bus,1,pd,500 gen,2,pg,350", ["gen-2"], "without gen-2"),
        ("bus,1,pd,500 gen,2,pg,350", "all", "without gen-2"),
    ],
)
def test_changes_move_the_slack_only_a_little(federation, rows, outages, end):
    assert end_of(federation, changes=rows and HEADER + rows.replace(" ", "\n"), outages=outages) == end


def test_only_the_askers_own_forecast_counts_against_it(federation):
    def end_with(own_mw):
        for replica, row in zip(federation.replicas, [f"bus,1,pd,{own_mw}", "bus,2,pd,600"], strict=True):
            put_forecast(replica, tomorrow(), f"{HEADER}{row}\n".encode())
        return end_of(federation, forecast_for=tomorrow())

    assert [end_with(350), end_with(450)] == ["done", "unbalanced"]


def test_two_forecasts_that_balance_are_studied_at_both_centers(federation):
    for replica, row in zip(federation.replicas, ["bus,1,pd,400", "gen,3,pg,382"], strict=True):
        put_forecast(replica, tomorrow(), f"{HEADER}{row}\n".encode())
    assert end_of(federation, forecast_for=tomorrow()) == "done"


def test_a_correction_may_go_as_far_as_the_latest_solution(federation):
    asker, measured_at = federation.replicas[0], now()
    for replica, rows in zip(federation.replicas, ["bus,1,pd,3000\n", ""], strict=True):
        replica.submit(2, measured_at, f"{HEADER}{rows}end,,,\n".encode(), "&partial=true")
    assert asker.outcome(2)["state"] == "incomplete"
    ends = [outcome(asker, ask(asker, snapshot=2, changes=f"{HEADER}bus,1,pd,{mw}")) for mw in (300, 410)]
    assert [end["reason"] or end["state"] for end in ends] == ["done", "unbalanced"]


def test_switching_takes_an_outages_slack_no_further_than_other_changes(program, tmp_path):
    """Two lines lead to the asker's plant. With one open, the other's outage moves the slack by a fifth."""
    buses = [Bus(1, PV, pd=300), Bus(2, REFERENCE, pd=300), Bus(1, PV)]
    units = [Unit(3, 150, 400), Unit(3, 150, 400), *NETWORK.units[2:]]
    lines = [*NETWORK.lines, Line(1, 3, x=0.02), Line(1, 3, x=0.02)]
    network = Network(buses, units, lines, ["branch-3"])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        federation.must_publish(1)
        assert end_of(federation, changes=f"{HEADER}branch,4,status,0\nbus,1,pd,301") == "without branch-3"
        assert end_of(federation, changes=f"{HEADER}branch,4,status,0") == "without branch-3"
        text = program.succeed("study", federation.replicas[0].folder, "--set", "branch,4,status,0")
        assert "NOT SHOWN: 1 outages" in text


def test_readings_that_are_set_to_zero_do_not_pass_for_switching(program, tmp_path):
    """With many loads and units, their subsets would sweep the slack."""
    buses = [Bus(1, PV, pd=300), Bus(2, REFERENCE, pd=300), Bus(1, PV, pd=10)]
    units = [Unit(3, 150, 400), Unit(3, 160, 400), *NETWORK.units[2:]]
    network = Network(buses, units, [*NETWORK.lines, Line(1, 3, x=0.02), Line(1, 3, x=0.02)], ["branch-3"])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as federation:
        federation.must_publish(1)
        assert end_of(federation, changes=f"{HEADER}branch,4,status,0\nbus,3,pd,0") == "without branch-3"


@pytest.mark.parametrize("more", ["", "bus,1,qd,9000", "gen,1,pmax,150\ngen,2,pmax,150"])
def test_a_study_beyond_the_bound_ends_alike_whatever_the_neighbours_units(federation, more):
    """The neighbour's headroom lies among these loads, also where they diverge or the asker has none."""
    ends = {end_of(federation, changes=f"{HEADER}bus,1,pd,{mw}\n{more}", outages=[]) for mw in (750, 1250, 1350, 9000)}
    assert ends == {"unbalanced"}


def test_an_outage_beyond_the_bound_ends_alike_whatever_the_neighbours_units(federation):
    """The neighbour's headroom lies between these two outputs."""
    for mw in (700, 800):
        rows = f"{HEADER}bus,1,pd,{mw + 150}\ngen,2,pg,{mw}\ngen,2,pmax,900"
        assert end_of(federation, changes=rows, outages=["gen-2"]) == "without gen-2"


def test_a_study_within_the_bound_keeps_its_reason(program, tmp_path, federation):
    assert end_of(federation, changes=f"{HEADER}bus,1,qd,9000", outages=[]) == "diverged"
    units = [Unit(1, 290, 300), Unit(1, 10, 10), Unit(2, 300, 310)]
    network = Network(NETWORK.buses, units, NETWORK.lines, ["gen-2"])
    with Deployment(program, network.write(tmp_path / "study"), tmp_path, "--replicas", 1).running() as nearly_full:
        nearly_full.must_publish(1)
        assert end_of(nearly_full, changes=f"{HEADER}bus,1,pd,325") == "shortfall"
        asker = nearly_full.replicas[0]
        state = outcome(asker, ask(asker, snapshot=1, changes=f"{HEADER}bus,1,pd,315"))
        assert (state["contingencies"]["shortfall"], state["outages_beyond_bound"]) == (1, 0)


def shared_by_the_neighbour(federation, rows):
    neighbour = federation.replicas[1]
    state = outcome(neighbour, ask(neighbour, snapshot=1, changes=HEADER + rows, outages=[], share="First"))
    assert state["state"] == "done"
    return {"with": state["study"], "outages": []}


def test_centers_cannot_take_turns_at_moving_the_slack(federation):
    beneath = shared_by_the_neighbour(federation, "bus,2,pd,360")
    ends = [end_of(federation, changes=f"{HEADER}bus,1,pd,{mw}", **beneath) for mw in (330, 360)]
    assert ends == ["done", "unbalanced"]
    diverging = [end_of(federation, changes=f"{HEADER}bus,1,qd,9000\nbus,1,pd,{mw}", **beneath) for mw in (330, 360)]
    assert diverging == ["diverged", "unbalanced"]


def test_a_shared_study_shows_no_center_what_is_beyond_the_bound(federation):
    asker, neighbour = federation.replicas
    refused = outcome(asker, ask(asker, snapshot=1, changes=f"{HEADER}bus,1,pd,410", share="Too far"))
    assert refused["reason"] == "unbalanced"
    assert neighbour.call("GET", f"/v1/studies/{refused['study']}").status == 404
    study = ask(asker, snapshot=1, changes=f"{HEADER}bus,1,pd,500\ngen,2,pg,350", share="One outage too far")
    key = next(each["key"] for each in asker.get("/v1/solutions/1/area")["contingencies"] if each["id"] == "gen-2")
    for reader in (asker, neighbour):
        assert outcome(reader, study)["outages_beyond_bound"] == 1
        assert reader.call("GET", f"/v1/studies/{study}/area?contingency={key}").status == 409


def test_readings_for_a_refused_snapshot_are_bound_like_changes(start):
    federation = start(NETWORK, "--replicas", 1)
    assert federation.publish(1, federation.snapshot_files(1)).solution
    asker, neighbour = federation.replicas
    neighbour.submit(2, now(), f"{HEADER}end,,,\n".encode(), "&partial=true")
    asker.submit(2, "2020-01-01T00:00:00Z", f"{HEADER}bus,1,pd,800\nend,,,\n".encode(), "&partial=true")
    assert asker.outcome(2)["state"] == "incomplete"
    ends = [outcome(asker, ask(asker, snapshot=2, changes=rows)) for rows in ("", f"{HEADER}bus,1,pd,600")]
    assert [end["reason"] for end in ends] == ["unbalanced"] * 2


def test_an_island_without_the_asker_is_bound_too(start):
    """With both ties open, the neighbour's units must make all that it imported."""
    units = [Unit(1, 250, 400), Unit(1, 150, 400), Unit(2, 182, 780), NETWORK.units[3]]
    federation = start(Network(NETWORK.buses, units, NETWORK.lines), "--replicas", 1)
    assert federation.publish(1, federation.snapshot_files(1)).solution
    assert end_of(federation, changes=f"{HEADER}branch,1,status,0") == "done"
    assert end_of(federation, changes=f"{HEADER}branch,1,status,0\nbranch,2,status,0") == "unbalanced"


def test_a_study_without_changes_shows_what_was_published_at_any_slack(start):
    """The base case takes a fifth of PMAX, one outage more, and another has a shortfall."""
    buses = [Bus(1, REFERENCE, pd=600), Bus(2, PV, pd=300), Bus(2, PV, pd=45)]
    units = [*NETWORK.units, Unit(3, 10, 50)]
    federation = start(Network(buses, units, NETWORK.lines, ["gen-2", "gen-3"]), "--replicas", 1)
    assert federation.publish(1, federation.snapshot_files(1)).solution
    asker = federation.replicas[0]
    published = {each["key"]: each["reason"] for each in asker.get("/v1/solutions/1/contingencies")["contingencies"]}
    assert set(published.values()) == {None, "shortfall"}
    for key, reason in published.items():
        state = outcome(asker, ask(asker, snapshot=1, outages=[key]))
        assert [
            each["reason"] for each in asker.get(f"/v1/studies/{state['study']}/contingencies")["contingencies"]
        ] == [reason]
