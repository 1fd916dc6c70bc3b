"""Solutions and forecasts of releases 0.7.0 and 0.8.0 keep their meaning."""

import json

import pytest
from released_copies import federation_on, unpack
from released_scenes import FORECAST_FOR, SCENES, TAKEN_BACK_FOR
from released_scenes_of_0_8 import MEASURED_AT, mvar_of_units
from scene import Scene, with_table

WITH_A_MILL_FIRST = with_table("load", ["name,bus,p_mw,q_mvar", "Mill,Vale,1,0", "Homes,Town,80,0", "Barn,Farm,20,0"])
WITH_THE_BARN_AT_70_MW = {"North": 40, "South": 40, "Lane": 70}


def opened(program, name, folder, *options):
    released = unpack(SCENES / f"{name}.tar.xz", folder / "released")
    return federation_on(program, released, folder / "fed", "--replicas", 1, *options).running()


def test_a_violation_beside_a_tripped_bay_stays_listed(program, tmp_path):
    with opened(program, "tripped_bay", tmp_path) as federation:
        violations = federation.replicas[0].get("/v1/solutions/1/area")["violations"]
    then = float((tmp_path / "released/violation.txt").read_text())
    assert then == pytest.approx(0.9326, abs=1e-3)
    assert [row["value"] for row in violations if row["contingency"]] == [then]


def test_each_solution_keeps_the_rules_that_solved_it(program, tmp_path):
    with opened(program, "shed_pump", tmp_path, "--settle") as federation:
        replica = federation.replicas[0]

        def slack_and_shed_mw(snapshot):
            area = replica.get(f"/v1/solutions/{snapshot}/area")
            return round(area["generators"][0]["p_mw"], 3), sum(row["lost_load_mw"] for row in area["losses"])

        assert slack_and_shed_mw(1) == (0, 0)
        assert federation.publish(2, federation.snapshot_files(1)).solution
        slack_mw, shed_mw = slack_and_shed_mw(2)
        assert slack_mw > 50 and shed_mw == 30
        assert slack_and_shed_mw(1) == (0, 0)


def test_a_plants_units_keep_the_shares_that_they_were_given(program, tmp_path):
    with opened(program, "remote_plants", tmp_path, "--settle") as federation:
        replica, then = federation.replicas[0], json.loads((tmp_path / "released/mvar.txt").read_text())
        assert federation.publish(2, federation.snapshot_files(1)).solution
        assert mvar_of_units(replica, 2) != pytest.approx(then, abs=1)
        assert mvar_of_units(replica, 1) == pytest.approx(then, abs=1e-6)


def test_a_confirmed_submission_is_the_same_under_later_rules(program, tmp_path):
    with opened(program, "unit_without_a_range", tmp_path) as federation:
        replica, path = federation.replicas[0], f"/v1/snapshots/1?measured_at={MEASURED_AT}"
        readings = federation.snapshot_files(1)[replica.center]
        other = readings.replace(b",qg,8", b",qg,9")
        assert [replica.call("PUT", path, body).status for body in (readings, other)] == [200, 409]


@pytest.fixture
def town(program, tmp_path):
    with opened(program, "forecasts", tmp_path) as federation:
        scene = Scene(federation)
        scene.last = 1
        yield scene


def flows_mw(study):
    return {branch["name"]: round(branch["p_from_mw"]) for branch in study["area"]["branches"]}


def test_a_forecast_that_was_taken_back_fails_no_study(town):
    town.publish()
    assert town.study(1, forecast_for=TAKEN_BACK_FOR)["state"] == "done"


def test_a_forecast_stays_with_its_load(town):
    town.revise(2, WITH_A_MILL_FIRST)
    town.publish()
    assert flows_mw(town.study(2, forecast_for=FORECAST_FOR)) == WITH_THE_BARN_AT_70_MW


def test_a_forecast_is_refused_if_it_may_mean_two_loads(town, tmp_path):
    town.revise(2, WITH_A_MILL_FIRST)
    town.publish(measured_at=(tmp_path / "released/before the forecast.txt").read_text())
    study = town.study(2, forecast_for=FORECAST_FOR)
    assert study.get("reason") == "bad_readings"
    assert "must be given again" in str(study)
