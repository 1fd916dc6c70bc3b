"""`up` leaves a rollback in force, however it was made."""

import shutil

from open_bugs import open_bug, promised
from tiny import Line, Network

import tieline
from harness.federation import split


@open_bug("up-undoes-a-rollback-over-http")
def test_a_second_try_that_is_rolled_back_stays_so(program, tmp_path):
    study = Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        model, outages, flawed = center / "model.m", center / "contingencies.csv", tmp_path / "flawed.csv"
        saved = shutil.copy(outages, tmp_path / "saved.csv")
        flawed.write_text(outages.read_text() + "branch-2,branch,2\n")
        with tieline.Client.from_folder(center, "admin") as client:
            versions = [client.register_model(model, each) for each in (flawed, saved)]
            federation.up()
            shutil.copy(flawed, outages)
            client.register_model(model, outages)
            client.register_model(model, saved)
            assert client.status()["model_versions"] == versions
        federation.down()
        federation.up()
        promised(federation.replicas[0].get("/v1/status")["model_versions"] == versions, "the flawed list is in force")
