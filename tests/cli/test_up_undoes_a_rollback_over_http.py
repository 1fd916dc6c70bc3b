"""`up` leaves a rollback in force, however it was made."""

import shutil

from deployment import Deployment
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


def test_files_that_came_without_a_rank_are_loaded_only_if_they_were_put_there_since(program, tmp_path):
    study = Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation:
        replica, first = federation.replicas[0], federation.model_versions["area-1"]
        model, outages, other = replica.folder / "model.m", replica.folder / "contingencies.csv", tmp_path / "other.csv"
        first_list = outages.read_text()

        def newest_after_up():
            program.succeed("up", federation.folder)
            return replica.get("/v1/status")["newest_models"]

        assert newest_after_up() == [first]
        outages.write_text("id,kind,element\nsecond,branch,1\n")
        second = replica.load_model(replica.model())
        assert newest_after_up() == [first, second]
        outages.write_text(first_list)
        assert newest_after_up() == [first]

        outages.write_text("id,kind,element\nflawed,branch,1\n")
        replica.load_model(replica.model())
        other.write_text("id,kind,element\ncorrected,branch,1\n")
        with tieline.Client(replica.url, replica.token) as admin:
            corrected = admin.register_model(model, other)
        assert newest_after_up() == [corrected]
