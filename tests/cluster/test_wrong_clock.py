"""One wrong clock costs nothing."""

import json
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pandas as pd
import pytest
from canned import replica_answering

import tieline
from harness.clocks import wrong_clock
from harness.federation import now, split
from harness.replica import wait_until


@pytest.fixture
def federation(program, study, tmp_path):
    with split(program, study, tmp_path / "federation").running() as started:
        yield started


def in_seconds(seconds):
    return (datetime.now(UTC) + timedelta(seconds=seconds)).isoformat().replace("+00:00", "Z")


@pytest.mark.parametrize(("offset_s", "warning"), [(-45, "s behind"), (3600, "s ahead of")])
def test_a_replica_with_a_wrong_clock_judges_time_as_its_peers_do(program, federation, tmp_path, offset_s, warning):
    replica, files = federation.replicas[0], federation.snapshot_files(1)
    federation.kill(replica)
    federation.restart([replica], wrong_clock(offset_s, tmp_path))
    future = replica.call("PUT", f"/v1/snapshots/1?measured_at={in_seconds(1800)}", files[replica.center])
    assert (future.status, "future" in future.json()["message"]) == (400, True)
    assert federation.publish(1, files, federation.one_per_center()).outcome["state"] == "published"
    before_s = time.time()
    read = replica.get("/v1/solutions/latest")
    read_s = datetime.fromisoformat(read["solution"]["measured_at"]).timestamp() + read["age_s"]
    assert before_s - 0.001 <= read_s < time.time() + 10
    wait_until(lambda: abs(replica.metric("clock_offset_seconds") - offset_s) < 0.4, "the metric shows the offset")
    assert f"clock is {abs(offset_s)} {warning}" in program.succeed("status", federation.folder / "centers/area-1")
    for other in federation.replicas[1:]:
        assert not any("clock" in each for each in other.get("/v1/status")["warnings"])


@pytest.mark.parametrize("was_heard", [False, True])
def test_a_fast_clock_admits_no_future_time_while_a_sibling_is_down(federation, tmp_path, was_heard):
    replica, _, sibling = federation.centers["area-1"]
    federation.await_in_step("area-1")
    federation.kill(replica)
    if not was_heard:
        federation.kill(sibling)
    federation.restart([replica], wrong_clock(3600, tmp_path))
    wait_until(lambda: replica.metric("connected_peers") == 7 + was_heard, "it has met all that run")
    assert federation.publish(1, federation.snapshot_files(1), federation.one_per_center()).solution
    federation.kill(sibling)
    wait_until(lambda: replica.metric("connected_peers") == 7, "it has lost its sibling")
    readings = federation.snapshot_files(1)[replica.center]
    assert replica.call("PUT", f"/v1/snapshots/2?measured_at={in_seconds(1800)}", readings).status == 400
    assert replica.get("/v1/solutions/latest")["age_s"] < 1800


def test_a_replica_that_is_left_alone_still_understates_no_age(federation, tmp_path):
    replica, *others = federation.replicas
    federation.kill(replica)
    federation.restart([replica], wrong_clock(-45, tmp_path))
    federation.publish(1, federation.snapshot_files(1), federation.one_per_center())
    published_s = time.time()
    for other in others:
        federation.kill(other)
    least_s = time.time() - published_s
    assert replica.get("/v1/solutions/latest?allow_stale=true")["age_s"] >= least_s


def test_clients_ask_a_sibling_when_one_replica_says_future_and_give_up_when_all_do(program, federation):
    replica, center = federation.replicas[0], federation.folder / "centers/area-1"
    readings, token = center / "snapshots/1.csv", center / "keys/submit.token"
    refusal = replica.call("PUT", f"/v1/snapshots/1?measured_at={in_seconds(3600)}", readings.read_bytes())
    with replica_answering(*refusal) as behind:
        urls = [behind, replica.url]
        submit = ("submit", ",".join(urls), "--token-file", token, "--json")
        assert json.loads(program.succeed(*submit, 1, readings, "--measured-at", now()))["snapshot"] == 1
        result = program.run(*submit, 2, readings, "--measured-at", in_seconds(3600))
        assert (result.returncode, "future" in result.stderr) == (2, True)
        with tieline.Client(urls, replica.token) as client:
            client.submit(3, pd.read_csv(readings), measured_at=datetime.now(UTC))
            with pytest.raises(tieline.Refused, match="future"):
                client.submit(4, pd.read_csv(readings), measured_at=datetime.now(UTC) + timedelta(hours=1))


def test_a_start_with_a_clock_years_ahead_fails_so_that_systemd_tries_again(program, study, tmp_path):
    settings = split(program, study, tmp_path / "federation").folder / "centers/area-1/replica-0.toml"
    years_ahead = wrong_clock(5 * 365 * 86400, tmp_path)
    result = subprocess.run(
        [program.path, "node", "--config", settings], env=years_ahead, capture_output=True, text=True, check=False
    )
    assert (result.returncode, "this machine's clock says" in result.stderr) == (1, True)
