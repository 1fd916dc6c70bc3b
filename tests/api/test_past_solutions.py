"""History and the grid's metrics are the same at every replica, whoever asked before."""

import os
import signal
from datetime import UTC, datetime, timedelta

from ring import RATED, RING, publish_load
from scene import TOWN

from harness.replica import wait_until


def ago(minutes):
    return f"{datetime.now(UTC) - timedelta(minutes=minutes):%Y-%m-%dT%H:%M:%SZ}"


def test_until_finds_solutions_that_were_measured_out_of_order(stage):
    scene = stage(TOWN, [])
    for snapshot in range(1, 281):
        scene.publish(measured_at=ago({100: 60, 270: 40}.get(snapshot, 0)))
    for minutes, wanted in ((90, []), (30, [270, 100]), (50, [100]), (90, [])):
        page = scene[2].get(f"/v1/solutions?until={ago(minutes)}")
        assert ([each["snapshot"] for each in page["solutions"]], page["next"]) == (wanted, None)


def test_pythons_history_keeps_large_ids(stage):
    scene, first = stage(TOWN, []), 1_800_000_000_123_456_789
    scene.publish(snapshot=first)
    scene.publish()
    with scene.client(2) as client:
        assert client.solutions(alarms=True)["compared_with"].dropna().tolist() == [first]


def test_an_expired_solution_has_no_figures_where_it_was_read_before(start):
    def keep_briefly(folder):
        for settings in folder.glob("centers/area-2/replica-*.toml"):
            settings.write_text(
                "retention.solution_hours = 0.002\nretention.detail_hours = 0.002\n" + settings.read_text()
            )

    federation = start(RING, "--replicas", 1, edit=keep_briefly)
    (replica,) = federation.centers["area-2"]

    def has_figures():
        (row,) = replica.get("/v1/solutions?alarms=true&before=3&limit=1")["solutions"]
        (point,) = replica.get(f"/v1/trend?branch={RATED}&before=3&limit=1")["points"]
        return row["alarms"] is not None, point["read"]

    for snapshot in (1, 2):
        publish_load(federation, snapshot, 150)
    assert has_figures() == (True, True)
    publish_load(federation, 3, 150)
    wait_until(lambda: replica.call("GET", "/v1/solutions/2/area").status == 410, "it expires")
    assert has_figures() == (False, False)


def test_a_replica_without_its_siblings_gives_no_figures_of_the_grid(start):
    federation = start(RING)
    replica, *siblings = federation.centers["area-2"]
    publish_load(federation, 1, 220)

    def series():
        metrics = replica.succeed("GET", "/metrics").body
        return [name in metrics for name in (b"tieline_violations{", b"tieline_outages_without_solution{")]

    wait_until(lambda: all(series()), "it has the alarms")
    for sibling in siblings:
        os.kill(sibling.pid, signal.SIGKILL)
    wait_until(lambda: not replica.is_healthy(), "it stops serving")
    assert not any(series())
