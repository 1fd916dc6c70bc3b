"""What a study makes of forecasts and changes, and what it says of them."""

import json
from types import SimpleNamespace

import pandas as pd
import pytest
from open_bugs import open_bug, promised
from scene import TOWN, Scene, rows_text, with_table, write_study
from studying import outcome, ranked, tomorrow
from tiny import Bus, DcLine, Line, Network

import tieline
from harness.case import REFERENCE

HEADER, HOMES, BARN = TOWN["load"]


@pytest.fixture
def town(stage):
    scene = stage(TOWN, ["Lane,branch,Lane"])
    scene.publish()
    return scene


def forecast(scene, time, *rows):
    return scene[2].call("PUT", ranked(scene[2], f"/v1/forecast?for={time}"), rows_text(*rows).encode())


def flows_mw(study):
    return {branch["name"]: round(branch["p_from_mw"]) for branch in study["area"]["branches"]}


def test_a_forecast_stays_with_its_load_in_another_model(town):
    evening = tomorrow()
    assert forecast(town, evening, "load,2,p,70").status == 200
    town.revise(2, with_table("load", [HEADER, "Mill,Vale,1,0", HOMES, BARN]))
    assert "other equipment" in forecast(town, evening, "load,2,p,60").json()["message"]
    town.publish()
    for snapshot in (1, 2):
        assert flows_mw(town.study(2, snapshot=snapshot, forecast_for=evening)) == {
            "North": 40,
            "South": 40,
            "Lane": 70,
        }
    town.revise(2, with_table("load", [HEADER, HOMES, "Silo,Farm,20,0"]))
    town.publish()
    assert town.study(1, forecast_for=evening)["reason"] == "bad_readings"


def test_a_forecast_stays_with_its_load_in_a_later_and_an_earlier_model(start):
    network = SimpleNamespace(write=lambda folder: write_study(folder, TOWN, []))
    town, evening = Scene(start(network, "--replicas", 1)), tomorrow()
    town.publish()
    assert forecast(town, evening, "load,2,p,70").status == 200
    town.revise(2, with_table("load", [HEADER, "Mill,Vale,1,0", HOMES, BARN]))
    town.publish()
    town.publish()
    assert flows_mw(town.study(2, forecast_for=evening)) == {"North": 40, "South": 40, "Lane": 70}
    assert forecast(town, evening, "load,2,p,60").status == 200
    assert flows_mw(town.study(2, snapshot=1, forecast_for=evening)) == {"North": 30, "South": 30, "Lane": 20}


def test_both_owners_must_forecast_a_dc_lines_flow(stage):
    network = Network(
        [Bus(1, REFERENCE), Bus(2, pd=100), Bus(2)], lines=[Line(), Line(2, 3)], dc_lines=[DcLine(1, 3, 20)]
    )
    scene, evening = stage(network, []), tomorrow()
    scene.publish()
    assert forecast(scene, evening, "dcline,1,pf,50").status == 200
    assert scene.study(1, forecast_for=evening)["reason"] == "tie_disagreement"
    agreed = scene.study(1, forecast_for=evening, changes=rows_text("dcline,1,pf,50"))
    assert abs(agreed["area"]["dc_terminals"][0]["p_mw"]) == 50


def test_the_end_row_alone_takes_a_forecast_back(town):
    evening = tomorrow()
    assert forecast(town, evening, "load,2,p,70").status == 200
    assert forecast(town, evening, "end,,,").status == 200
    study = town.study(2, forecast_for=evening)
    assert "area-2" in study["without_forecast"]
    assert flows_mw(study)["Lane"] == 20


def test_a_forecast_needs_rows(town):
    assert "no rows" in forecast(town, tomorrow()).json()["message"]


@pytest.mark.parametrize("text", ["", rows_text("load,1,p,450")[:-2]])
def test_a_file_of_changes_that_is_cut_off_is_refused(town, tmp_path, text):
    file = tmp_path / "changes.csv"
    file.write_text(text)
    assert town.command("study", 2, "--changes", file).returncode == 2
    with town.client(2) as client:
        with pytest.raises(tieline.Refused, match=r"empty|cut off"):
            client.studies.run(1, file)
        file.write_text(rows_text("branch,North,status,0").strip())
        assert client.studies.run(1, file).area().branches["p_from_mw"].iloc[0] == 0


def test_a_name_that_pandas_has_read_as_a_fraction_is_refused(town):
    changes = pd.DataFrame([["load", 7.10, "p", 50]], columns=["table", "element", "field", "value"])
    with town.client(2) as client, pytest.raises(ValueError, match="dtype"):
        client.studies.run(1, changes)


def test_changes_are_judged_together_with_the_snapshots_limits(stage):
    units = [*TOWN["gen"], "Small,Town,20,100"]
    curve = ["gen,p_mw,qmin_mvar,qmax_mvar", "Small,0,-50,50", "Small,100,-30,30"]
    scene = stage(TOWN | {"gen": units, "curve": curve}, [])
    scene.publish({2: ["gen,2,qmax,100"]})
    assert scene.command("study", 2, "--set", "gen,2,qmin,60").returncode == 0
    scene.publish({2: ["gen,2,qmax,10"]})
    assert "QMIN is above QMAX" in scene.command("study", 2, "--set", "gen,2,qmin,20").stderr


def test_differences_tell_of_lost_load_and_of_outages_that_were_not_assessed(town):
    (loss,) = town.study(2, changes=rows_text("load,2,p,45"))["differences"]["losses"]
    assert (loss["lost_load_mw"], loss["published_lost_load_mw"]) == (45, 20)
    town.revise(2, outages=["North,branch,North"])
    town.last += 1
    town.submit(2, ["load,1,q,2000"])
    printed = town.command("study", 2, 2, "--absent", "area-1").stdout
    assert "not assessed" in printed
    assert "had a solution" not in printed


def test_changes_are_judged_on_top_of_the_earlier_ones(stage):
    town = stage(TOWN, [])
    town.publish()
    beneath = {"with": town.study(1, changes=rows_text("gen,1,pmax,5000"), share="Larger")["study"]}
    ends = [town.study(1, changes=rows_text(f"gen,1,pmin,{mw}"), **beneath) for mw in (2500, 5500)]
    assert [end["reason"] or end["state"] for end in ends] == ["done", "bad_readings"]
    order = {"snapshot": 1, "changes": rows_text("gen,9,pmin,0"), **beneath}
    assert town[1].call("POST", "/v1/studies", json.dumps(order).encode()).status == 400


@open_bug("unknown-keys-cross-and-stay-in-memory")
def test_a_long_list_of_keys_that_nobody_has_does_not_cross(town):
    keys = [f"{key:016x}" for key in range(2**60, 2**60 + 100_000)]
    before = town[2].sent_bytes()
    answer = town[2].call("POST", "/v1/studies", json.dumps({"snapshot": 1, "outages": keys}).encode())
    assert answer.status == 400 or outcome(town[2], answer.json()["study"])["reason"] == "unknown_outage"
    promised((sent := town[2].sent_bytes() - before) < 4 * len(keys), f"{sent} bytes have crossed")
