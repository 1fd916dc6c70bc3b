"""A forecast stays with its equipment when a new model numbers that otherwise."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from scene import TOWN, Scene, with_table, write_study
from studying import tomorrow
from test_study_inputs import BARN, HEADER, HOMES, flows_mw, forecast


def ago(seconds):
    return (datetime.now(UTC) - timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")


@pytest.mark.parametrize("is_earlier", [False, True])
def test_it_stays_with_its_load_whenever_the_new_models_readings_were_measured(start, is_earlier):
    network = SimpleNamespace(write=lambda folder: write_study(folder, TOWN, []))
    town, evening = Scene(start(network, "--replicas", 1)), tomorrow()
    town.publish(measured_at=ago(20))
    exported_at = ago(10)
    assert forecast(town, evening, "load,2,p,70").status == 200
    town.revise(2, with_table("load", [HEADER, "Mill,Vale,1,0", HOMES, BARN]))
    town.publish(measured_at=exported_at if is_earlier else None)
    assert flows_mw(town.study(2, forecast_for=evening)) == {"North": 40, "South": 40, "Lane": 70}
