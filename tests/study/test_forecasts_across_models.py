"""A forecast stays with its equipment when a new model numbers that otherwise."""

from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from scene import TOWN, Scene, with_table, write_study
from studying import tomorrow
from test_study_inputs import BARN, HEADER, HOMES, flows_mw, forecast
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401

from harness.federation import split


def ago(seconds):
    return (datetime.now(UTC) - timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")


def forecast_and_revise(town, is_earlier, meanwhile):
    evening = tomorrow()
    town.publish(measured_at=ago(20))
    exported_at = ago(10)
    assert forecast(town, evening, "load,2,p,70").status == 200
    meanwhile()
    town.revise(2, with_table("load", [HEADER, "Mill,Vale,1,0", HOMES, BARN]))
    town.publish(measured_at=exported_at if is_earlier else None)
    return evening


def expect_the_same_load_in_a_new_model(town, is_earlier, meanwhile=lambda: None):
    evening = forecast_and_revise(town, is_earlier, meanwhile)
    assert flows_mw(town.study(2, forecast_for=evening)) == {"North": 40, "South": 40, "Lane": 70}


@pytest.mark.parametrize("is_earlier", [False, True])
def test_it_stays_with_its_load_whenever_the_new_models_readings_were_measured(start, is_earlier):
    network = SimpleNamespace(write=lambda folder: write_study(folder, TOWN, []))
    expect_the_same_load_in_a_new_model(Scene(start(network, "--replicas", 1)), is_earlier)


@contextmanager
def town_on(program, folder):
    federation = split(program, write_study(folder / "study", TOWN, []), folder / "federation", "--replicas", 1)
    with federation.running() as running:
        yield Scene(running)


def test_one_that_the_last_release_took_stays_with_its_load(program, released, tmp_path):  # noqa: F811
    with town_on(released, tmp_path) as town:
        expect_the_same_load_in_a_new_model(town, False, lambda: install(town.federation, town[2], program))


def test_one_that_the_last_release_took_is_refused_if_it_may_mean_two_loads(program, released, tmp_path):  # noqa: F811
    with town_on(released, tmp_path) as town:
        evening = forecast_and_revise(town, True, lambda: install(town.federation, town[2], program))
        study = town.study(2, forecast_for=evening)
        assert study.get("reason") == "bad_readings"
        assert "must be given again" in str(study)
        assert forecast(town, evening, "load,3,p,70").status == 200
        assert flows_mw(town.study(2, forecast_for=evening)) == {"North": 40, "South": 40, "Lane": 70}
