"""Calls that the network holds back, or keeps from one replica."""

import secrets

from namespaces import in_namespaces
from open_bugs import open_bug, promised, within
from raw_calls import bearer
from scene import TOWN, rows_text
from studying import tomorrow
from test_late_registrations import proxy_that_holds_writes
from tiny import Network
from wide_area import WideArea

import tieline
from harness.replica import wait_until


@open_bug("held-back-call-without-a-rank-acts-late")
def test_a_plain_forecast_that_a_proxy_delivers_late_replaces_no_newer_one(stage):
    scene, hour = stage(TOWN, ["Line,branch,1"]), tomorrow()
    scene.publish()

    def deliver(homes_mw):
        return scene[2].call("PUT", f"/v1/forecast?for={hour}", rows_text(f"load,1,p,{homes_mw}").encode()).status

    def imported_mw():
        return round(sum(tie["p_from_mw"] for tie in scene.study(2, forecast_for=hour)["ties"]))

    # The proxy holds the first try of 50 MW. The client's second try and its next forecast pass.
    assert (deliver(50), deliver(90), imported_mw()) == (200, 200, 110)
    deliver(50)
    promised(imported_mw() == 110, "studies use the older forecast again")


@open_bug("cut-off-replica-takes-a-withdrawn-token")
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


@open_bug("repeated-try-starts-a-second-study")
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
