"""Estimates that fail, come late, find a blackout or are forgotten, in every view of the live list."""

import subprocess
from datetime import UTC, datetime, timedelta

import pytest
from constraining import (
    OUTAGES,
    SHIRE,
    acknowledge,
    acknowledge_all,
    alarm_of,
    barn,
    by_title,
    estimate,
    follow,
    live,
    lose_the_far_center,
    state_of,
)
from tiny import Bus, Line, Network, Unit

from harness.case import PV, REFERENCE
from harness.replica import wait_until

PATIENT = "--deadline", 600, "--cycle", 600
"""So that a snapshot can still be completed."""


@pytest.fixture
def shire(stage):
    scene = stage(SHIRE, OUTAGES, *PATIENT)
    scene.publish()
    lose_the_far_center(scene)
    return scene


def submit(scene, snapshot, rows, centers=(1, 2)):
    """In any order, with the time of its place."""
    scene.last = snapshot
    for center in centers:
        scene.submit(
            center, rows.get(center, ()), (scene.began + timedelta(milliseconds=snapshot)).isoformat()[:-6] + "Z"
        )


def alarming(cautions):
    return [each["kind"] for each in cautions if each["level"] == "alarm"]


def first_watched(scene):
    watch = [scene.federation.program.path, "watch", scene.folder(2), "--estimates"]
    with subprocess.Popen(watch, stdout=subprocess.PIPE, text=True) as watcher:
        line = watcher.stdout.readline()
        watcher.kill()
    return line


def caution_metric(scene, kind):
    name = f'tieline_constraints_cautions{{kind="{kind}",level="alarm",source="estimate"}}'
    return scene.metrics(2).get(name)


def test_an_estimate_without_a_solution_shows_in_every_view_and_ends_no_alarm(stage):
    shire = stage(SHIRE, OUTAGES, *PATIENT)
    follow(shire, [(110, "unacknowledged"), (20, "returned")])
    lose_the_far_center(shire)
    shire.last += 1
    shire.submit(1)
    shire.submit(2, ["load,1,q,9000"])
    wait_until(lambda: alarming(live(shire[2])["cautions"]) == ["estimate_failed"], "the list tells of it")
    acknowledge_all(shire[2])
    assert alarm_of(shire) == "acknowledged"
    assert "estimate of snapshot 3 HAS FAILED: its base case has no solution" in shire.command("constraints", 2).stdout
    assert "HAS FAILED" in first_watched(shire)
    wait_until(lambda: caution_metric(shire, "estimate_failed") == 1, "the metrics tell of it")
    with shire.client(2) as client:
        event = next(client.estimates())
    assert (event.snapshot, event.now, [each.kind for each in event.cautions]) == (3, None, ["estimate_failed"])
    estimate(shire, barn(20))
    assert alarming(live(shire[2])["cautions"]) == []


def test_an_estimates_blackout_shows_in_every_view(shire):
    estimate(shire, {2: ["branch,4,status,0"]})
    assert "CAUTIONS: dark here" in first_watched(shire)
    wait_until(lambda: caution_metric(shire, "dark_here") == 1, "the metrics tell of it")
    with shire.client(2) as client:
        assert next(client.estimates()).cautions[0].kind == "dark_here"


def test_the_list_of_an_estimate_outlasts_a_restart_and_can_be_acknowledged(shire):
    estimate(shire, barn(150))
    before = live(shire[2])
    shire.federation.kill(shire[2])
    shire.federation.restart([shire[2]])
    assert live(shire[2]) | {"age_s": 0} == before | {"age_s": 0}
    assert len(acknowledge_all(shire[2])["acknowledged"]) == 1


def estimate_late(scene, rows):
    """Snapshot 3 is estimated, and then 2. Gives the list between the two."""
    scene.began = datetime.now(UTC)
    submit(scene, 3, {})
    wait_until(lambda: live(scene[2])["snapshot"] == 3, "the later one is shown")
    seen = live(scene[2])
    submit(scene, 2, rows)
    wait_until(lambda: alarm_of(scene), "the earlier one has raised an alarm")
    scene.last = 3
    return seen


def test_the_alarm_of_a_late_estimate_awaits_a_later_solution(shire):
    estimate_late(shire, barn(150))
    assert state_of(shire, "Lane") == ("unacknowledged", "not_solved_since")
    with shire.client(2) as client:
        seen = client.constraints()
        client.acknowledge(seen.rows.index, snapshot=seen.snapshot, turn=seen.turn)
    assert alarm_of(shire) == "acknowledged"
    shire.federation.restart([shire[3]])
    follow(shire, [(50, None)])


def test_the_alarm_of_an_estimate_that_was_measured_before_the_latest_solution_awaits_the_next(shire):
    shire.began = datetime.fromisoformat(live(shire[2])["measured_at"]) - timedelta(seconds=1)
    submit(shire, 2, barn(150))
    wait_until(lambda: alarm_of(shire), "it has raised an alarm")
    assert state_of(shire, "Lane") == ("unacknowledged", "not_solved_since")


def test_an_acknowledgement_does_not_cover_what_a_late_estimate_has_raised_since(shire):
    seen = estimate_late(shire, barn(180))
    assert acknowledge(shire, study=seen["study"]).status == 409
    assert acknowledge(shire, turn=seen["turn"]).status == 409
    assert "--turn" in shire.command("acknowledge", 2, "--all", "--snapshot", 3).stderr
    turn = live(shire[2])["turn"]
    assert f"as of turn {turn}" in shire.command("constraints", 2).stdout
    assert shire.command("acknowledge", 2, "--all", "--snapshot", 3, "--turn", turn).returncode == 0


@pytest.mark.parametrize("acknowledged_in", [2, 3])
@pytest.mark.parametrize(("city_mw", "alarm"), [(10, "acknowledged"), (18, "unacknowledged")])
def test_a_late_solution_raises_only_what_is_worse_than_its_estimate(shire, acknowledged_in, city_mw, alarm):
    shire.began = datetime.now(UTC)
    for snapshot, rows in ((2, {2: ["branch,Tie 3,rate_a,8"]}), (3, {2: ["branch,Tie 3,rate_a,80"]})):
        submit(shire, snapshot, rows)
        wait_until(lambda: live(shire[2])["snapshot"] == shire.last, "it is shown")
        if snapshot == acknowledged_in:
            acknowledge_all(shire[2])
    shire.federation.restart([shire[3]])
    submit(shire, 2, {3: [f"load,3,p,{city_mw}"]}, centers=[3])
    assert shire[2].outcome(2)["state"] == "published"
    assert (live(shire[2])["snapshot"], alarm_of(shire, "Tie 3")) == (3, alarm)


def with_a_far_center(stage, buses, lines, outages):
    """Bus 1 is the reference, and bus 2 the first of the center that is watched. The last is the far center's."""
    buses = [Bus(1, REFERENCE), *buses, Bus(3, PV, pd=100)]
    scene = stage(Network(buses, [Unit(1, 100, 1500), Unit(len(buses), 600, 1500)], lines), outages, *PATIENT)
    scene.publish()
    lose_the_far_center(scene)
    return scene


def test_an_estimates_alarm_ends_though_its_outage_has_always_darkened_a_bus(stage):
    lines = [Line(x=0.02), Line(2, 3, 0.01), Line(2, 4, 0.01, rate_c=50), Line(2, 4, 0.01, rate_c=50), Line(2, 5, 0.02)]
    buses = [Bus(2), Bus(2, pd=600, qd=200), Bus(2, pd=20)]
    scene = with_a_far_center(stage, buses, lines, ["Tower,branch,2", "Tower,branch,3"])
    estimate(scene, {2: ["bus,4,pd,70"]})
    acknowledge(scene, "branch 4")
    scene.federation.restart([scene[3]])
    follow(scene, [(20, None), (70, "unacknowledged")], lambda mw: {2: [f"bus,4,pd,{mw}"]}, "branch 4")


def test_an_estimates_alarm_knows_an_absent_centers_outage_by_its_owners_key(stage):
    lines = [Line(x=0.02), Line(2, 3, 0.25, rate_c=100), Line(4, 3, 0.02), Line(4, 1, 0.02)]
    scene = with_a_far_center(stage, [Bus(2), Bus(2, pd=80, vmin=0.5)], lines, ["Tie,branch,3"])
    estimate(scene, {2: ["bus,3,pd,110"]})
    assert by_title(live(scene[2]))["branch 2"]["contingency_title"].startswith("absent-owners-tie")
    scene.federation.restart([scene[3]])
    for mw, state in ((230, ("unacknowledged", "no_solution")), (50, ("returned", None))):
        scene.publish({2: [f"bus,3,pd,{mw}"]})
        assert state_of(scene, "branch 2") == state
