"""An automatic advisory study has one result at all replicas of a center."""

import json
import time

from namespaces import in_namespaces
from open_bugs import within
from scene import Scene
from tiny import Bus, Line, Network, Unit
from wide_area import WideArea

from harness.case import PV, REFERENCE
from harness.federation import now
from harness.replica import wait_until


def done_studies(replica, snapshot):
    listed = replica.call("GET", f"/v1/studies?snapshot={snapshot}").json().get("studies", [])
    return [each["study"] for each in listed if each["state"] == "done"]


@in_namespaces
def test_replicas_that_have_lost_one_center_give_no_result_of_their_own(program, study, tmp_path):
    """They take that center for absent, and hold an older equivalent of it than their siblings do."""
    with WideArea(program, study, tmp_path, "--deadline", 300, "--cycle", 300).running() as federation:
        center, (*present, late) = federation.centers["area-1"], federation.one_per_center(1)
        federation.must_publish(1)
        for replica in federation.one_per_center():
            replica.succeed("PUT", "/v1/advisory", json.dumps({"every_cycle": True}).encode())
        federation.part(federation.one_per_center()[:2], federation.centers["area-3"])

        for snapshot in (2, 3, 4):
            federation.submit(snapshot, present, number=snapshot)
            within(5, lambda snapshot=snapshot: all(done_studies(each, snapshot) for each in center))
            federation.submit(snapshot, [late], number=snapshot)
            assert late.outcome(snapshot)["state"] == "published"
            for name in done_studies(center[1], snapshot):
                answers = [each.call("GET", f"/v1/studies/{name}/area") for each in center]
                slacks_mw = {answer.json()["slack_mw"] for answer in answers if answer.status == 200}
                assert len(slacks_mw) <= 1, f"study {name} has the slacks {slacks_mw}"


def study_with_a_remote_unit(folder):
    """The late center's unit supplies a new load. Without its readings, that would overload the first line."""
    buses = [Bus(1, REFERENCE, pd=100), Bus(1, pd=100), Bus(2, PV), Bus(2, pd=100), Bus(3, pd=10), Bus(3, pd=10)]
    lines = [Line(1, 2, 0.05, rate_c=190), *(Line(*ends, 0.02) for ends in ((2, 3), (3, 4), (3, 4), (1, 5), (5, 6)))]
    return Network(buses, [Unit(1, 200, 1000), Unit(3, 120, 1000)], lines, ["branch-3"]).write(folder)


def alarms_of(scene):
    return [row["title"] for row in scene[1].get("/v1/constraints")["constraints"] if row["alarm"]]


@in_namespaces
def test_a_replica_without_its_outside_link_raises_no_alarm_for_a_late_feed(program, tmp_path):
    study = study_with_a_remote_unit(tmp_path / "study")
    with WideArea(program, study, tmp_path, "--deadline", 300, "--cycle", 300).running() as federation:
        scene, center = Scene(federation), federation.centers["area-1"]
        scene.publish()
        federation.part(center[2:], federation.others(*center))
        wait_until(lambda: center[2].metric("connected_peers") == 2, "it has lost the other centers")

        scene.last, measured_at = 2, now()
        scene.submit(1, ["bus,2,pd,400"], measured_at)
        scene.submit(3, [], measured_at)
        within(60, lambda: alarms_of(scene))
        scene.submit(2, ["gen,2,pg,420"], measured_at)
        assert scene[1].outcome(2)["state"] == "published"
        assert not scene.read(1)["violations"]
        assert not alarms_of(scene)


@in_namespaces
def test_a_replica_that_gets_its_siblings_back_first_raises_no_alarm_for_a_late_feed(program, tmp_path):
    """It lost the late center while it could not ask them about it."""
    study = study_with_a_remote_unit(tmp_path / "study")
    with WideArea(program, study, tmp_path, "--deadline", 300, "--cycle", 300).running() as federation:
        scene, returning = Scene(federation), federation.centers["area-1"][2]
        scene.publish()
        scene.last, measured_at = 2, now()
        scene.submit(1, ["bus,2,pd,400"], measured_at)
        scene.submit(3, [], measured_at)
        wait_until(lambda: done_studies(returning, 2), "it has the estimate")

        federation.part([returning], federation.others(returning))
        wait_until(lambda: returning.metric("connected_peers") == 0, "it has lost all")
        time.sleep(3)  # For longer than it asks its siblings about a loss.
        federation.part([returning], federation.others(*federation.centers["area-1"]))
        wait_until(lambda: returning.metric("connected_peers") == 2, "it has its siblings back")
        within(15, lambda: alarms_of(scene))

        scene.submit(2, ["gen,2,pg,420"], measured_at)
        assert scene[1].outcome(2)["state"] == "published"
        assert not scene.read(1)["violations"]
        assert not alarms_of(scene)
