"""`up` leaves a rollback in force, however it was made."""

import shutil

from open_bugs import promised
from tiny import Line, Network

import tieline
from harness.federation import split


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


def test_files_that_are_put_back_are_loaded_though_a_program_has_repeated_the_newest(program, tmp_path):
    study = Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        outages = center / "contingencies.csv"
        lists = [outages.read_text() + "branch-2,branch,2\n", outages.read_text()]
        with tieline.Client.from_folder(center, "admin") as client:
            newest = []
            for text in lists * 2:
                client.register_model(center / "model.m", outages)
                outages.write_text(text)
                federation.up()
                newest.append(client.status()["model_versions"][-1])
        assert newest[0] != newest[1]
        assert newest == newest[:2] * 2
