"""Calls that the network holds back, or keeps from one replica."""

import json
import re
import secrets

import pytest
from deployment import Deployment
from namespaces import in_namespaces
from open_bugs import promised, within
from raw_calls import bearer
from scene import TOWN, rows_text
from studying import outcome, put_advisory, put_forecast, tomorrow
from test_late_registrations import proxy_that_holds_writes
from tiny import Network
from wide_area import WideArea

import tieline
from harness.replica import at_once, wait_until


@pytest.mark.parametrize("blank_lines", [0, 500_000])
def test_a_plain_forecast_that_a_proxy_delivers_late_replaces_no_newer_one(stage, blank_lines):
    scene, hour = stage(TOWN, ["Line,branch,1"]), tomorrow()
    scene.publish()

    def rows(homes_mw):
        return (rows_text(f"load,1,p,{homes_mw}") + "\n" * blank_lines).encode()

    def deliver(homes_mw):
        return scene[2].call("PUT", f"/v1/forecast?for={hour}", rows(homes_mw))

    def imported_mw():
        return round(sum(tie["p_from_mw"] for tie in scene.study(2, forecast_for=hour)["ties"]))

    # The proxy holds the first try of 50 MW. The client's second and third tries and its next forecast pass.
    assert (deliver(50).status, deliver(50).status, imported_mw()) == (200, 200, 70)
    put_forecast(scene[2], hour, rows(90))
    late = deliver(50)
    assert (late.status, imported_mw()) == (409, 110)
    assert "/v1/forecast/rank" in late.json()["message"]
    assert deliver(90).status == 200


@pytest.mark.parametrize("first", [True, False])
def test_a_plain_setting_that_a_proxy_delivers_late_replaces_no_newer_one(stage, first):
    replica = stage(TOWN, [])[2]

    def deliver():
        return replica.call("PUT", "/v1/advisory", json.dumps({"every_cycle": first}).encode()).status

    assert (deliver(), deliver()) == (200, 200)
    put_advisory(replica, not first)
    assert (deliver(), replica.get("/v1/advisory")["every_cycle"]) == (409, not first)


@in_namespaces
def test_a_replica_that_is_cut_off_takes_no_withdrawn_token(program, tmp_path):
    with WideArea(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        first, second, cut_off = federation.centers["area-1"]
        token = secrets.token_hex(32)

        def status_at(replica):
            return replica.call("GET", "/metrics", headers=bearer(token)).status

        first.succeed("PUT", "/v1/tokens/anna", token.encode())
        wait_until(lambda: status_at(second) == status_at(cut_off) == 200, "all take the token")
        federation.part([cut_off], federation.others(cut_off))
        wait_until(lambda: not cut_off.is_healthy(), "it has noticed the cut")
        first.call("DELETE", "/v1/tokens/anna")
        wait_until(lambda: status_at(first) == status_at(second) == 401, "a majority refuse the token")
        promised(within(2, lambda: status_at(cut_off) != 200), "it still takes the token")
        assert cut_off.call("GET", "/metrics").status == 200


def test_two_tries_of_one_call_start_one_study(stage):
    scene = stage(TOWN, ["Line,branch,1"])
    scene.publish()
    with (
        proxy_that_holds_writes(scene[2]) as (url, held),
        tieline.Client([url, scene[2].url], scene[2].token) as client,
    ):
        study = client.studies.run(1).study
    (first_try,) = held
    promised(scene[2].succeed("POST", *first_try).json()["study"] == study, "each try has started a study")


def test_tries_at_several_replicas_start_one_study(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        federation.must_publish(1)
        center = federation.centers["area-1"]

        def start(replica, key="a", body=b'{"snapshot": 1}'):
            return replica.succeed("POST", f"/v1/studies?key={key}", body).json()["study"]

        (study,) = set(at_once(center, start))
        assert {outcome(each, study)["state"] for each in center} == {"done"}
        assert start(center[1]) == study
        assert len({study, start(center[0], "b"), start(center[0], "a", b'{"snapshot": 1, "outages": []}')}) == 3
        assert len(center[2].get("/v1/studies")["studies"]) == 3
        program.succeed("study", center[0].folder, 1)
        assert "?key=" in center[0].get("/v1/audit?name=submit")["entries"][0]["call"]


@pytest.mark.parametrize("through", ["command", "python"])
def test_a_withdrawal_without_a_majority_names_its_token_and_ends_it_in_reach(program, tmp_path, through):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        replica, *siblings = federation.centers["area-1"]
        token = secrets.token_hex(32)
        (added,) = replica.succeed("PUT", "/v1/tokens/anna", token.encode()).json()["tokens"]
        federation.kill(*siblings)
        if through == "command":
            assert program.run("token", replica.folder, "--withdraw", "anna").returncode == 1
        else:
            with tieline.Client(replica.url, replica.token, patience_s=0) as client, pytest.raises(tieline.Unavailable):
                client.withdraw_token("anna")
        assert replica.call("GET", "/metrics", headers=bearer(token)).status == 401
        assert set(re.findall(r'call="DELETE (\S+)"', federation.log(replica))) == {
            f"/v1/tokens/anna?only={added['id']}"
        }
