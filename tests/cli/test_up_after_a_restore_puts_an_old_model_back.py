"""The newest of the models that a restore has lost comes back in force, whichever machine runs `up` first."""

import json
import os
import shutil
from dataclasses import replace

import pytest
from open_bugs import promised
from tiny import Line, Network

import tieline
from harness.federation import split
from harness.replica import Refused


def newest_after_a_restore(federation, backup, machines):
    """`up` runs with each machine's files in turn."""
    center = federation.folder / "centers/area-1"
    federation.down()
    shutil.rmtree(center / "data/replica-0")
    federation.program.succeed("restore", "--config", center / "replica-0.toml", backup)
    for files in machines:
        for file, text in files.items():
            file.write_text(text)
        federation.up()
    return federation.replicas[0].get("/v1/status")["model_versions"][-1]


@pytest.mark.parametrize("order", [("newest", "outdated"), ("outdated", "newest")], ids=" then ".join)
@pytest.mark.parametrize("command", ["up", "submit"])
def test_the_newest_model_is_in_force_again(program, tmp_path, order, command):
    """One folder plays both machines, each with its own list and its own note."""
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        outages, settings = center / "contingencies.csv", ("--config", center / "replica-0.toml")
        program.succeed("backup", *settings, tmp_path / "backup")
        first, machines = outages.read_text(), {}
        for machine, row in ("outdated", 2), ("newest", 3):
            outages.write_text(f"{first}branch-{row},branch,{row}\n")
            if command == "up":
                federation.up()
            else:
                program.succeed("submit", center, "--model", center / "model.m", "--contingencies", outages)
            machines[machine] = {file: file.read_text() for file in (outages, center / "last-up")}
        versions = federation.replicas[0].get("/v1/status")["model_versions"]
        assert len(versions) == 3

        newest = newest_after_a_restore(federation, tmp_path / "backup", [machines[each] for each in order])
        promised(newest == versions[-1], "an outdated model is in force")


@pytest.mark.parametrize("order", [("returned", "withdrawn"), ("withdrawn", "returned")], ids=" then ".join)
@pytest.mark.parametrize("backed_up", ["first", "withdrawn"])
def test_a_return_to_an_earlier_model_is_made_again(program, tmp_path, order, backed_up):
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        outages, settings = center / "contingencies.csv", ("--config", center / "replica-0.toml")
        first, machines = outages.read_text(), {}
        lists = {
            "first": first,
            "withdrawn": first.replace("branch-1,branch,1", "branch-2,branch,2"),
            "returned": first,
        }
        for machine, text in lists.items():
            outages.write_text(text)
            federation.up()
            machines[machine] = {file: file.read_text() for file in (outages, center / "last-up")}
            if machine == backed_up:
                program.succeed("backup", *settings, tmp_path / "backup")
        versions = federation.replicas[0].get("/v1/status")["model_versions"]
        assert len(versions) == 2

        newest = newest_after_a_restore(federation, tmp_path / "backup", [machines[each] for each in order])
        promised(newest == versions[-1], "the withdrawn model is in force")


@pytest.mark.parametrize("has_every_rank", [True, False], ids=["note", "note of an earlier release"])
def test_a_return_is_made_again_and_a_later_model_that_was_lost_too_is_named(program, tmp_path, has_every_rank):
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center, other = federation.folder / "centers/area-1", tmp_path / "other.csv"
        load = "submit", center, "--model", center / "model.m", "--contingencies"
        other.write_text("id,kind,element\nbranch-2,branch,2\n")
        program.succeed(*load, other)
        program.succeed("backup", "--config", center / "replica-0.toml", tmp_path / "backup")
        program.succeed(*load, center / "contingencies.csv")
        other.write_text("id,kind,element\nbranch-3,branch,3\n")
        program.succeed(*load, other)
        federation.up()
        withdrawn, returned, later = federation.replicas[0].get("/v1/status")["model_versions"]
        note = center / "last-up"
        files = {} if has_every_rank else {note: note.read_text().splitlines(keepends=True)[0]}

        named = f"area-1 has lost its newest model{f' {later}' if has_every_rank else ''},"
        with pytest.raises(Refused, match=named):
            newest_after_a_restore(federation, tmp_path / "backup", [files])
        with pytest.raises(Refused, match=named):
            federation.up()
        assert federation.replicas[0].get("/v1/status")["model_versions"] == [withdrawn, returned]
        program.succeed(*load, other)
        federation.up()
        assert federation.replicas[0].get("/v1/status")["model_versions"] == [withdrawn, returned, later]


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_lost_model_from_outside_the_folder_is_named(program, tmp_path, client):
    """The command leaves a note. Of a program's model, the ledger has the solution."""
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        model = shutil.copy(center / "model.m", tmp_path / "model.m")
        program.succeed("backup", "--config", center / "replica-0.toml", tmp_path / "backup")
        if client == "command":
            program.succeed("submit", federation.folder, "--center", "area-1", "--model", model)
        else:
            with tieline.Client.from_folder(center, "admin") as admin:
                admin.register_model(model)
            program.succeed("replay", federation.folder, "--period", 0)
        older, lost = federation.replicas[0].get("/v1/status")["model_versions"]

        with pytest.raises(Refused, match=f"area-1 has lost its newest model {lost}"):
            newest_after_a_restore(federation, tmp_path / "backup", [{}])
        if client == "python":
            assert f"has lost model {lost}" in str(federation.replicas[0].get("/v1/status")["warnings"])
            assert f"may be any of {older}, {lost}" in program.run("replay", federation.folder).stderr
        program.succeed("submit", center, "--model", model, "--contingencies", center / "contingencies.csv")
        federation.down()
        federation.up()
        assert federation.replicas[0].get("/v1/status")["newest_models"] == [older]


def test_a_return_to_a_model_whose_files_are_elsewhere_is_made_again(program, tmp_path):
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center, other = federation.folder / "centers/area-1", tmp_path / "other.csv"
        load = "submit", center, "--model", center / "model.m", "--contingencies"
        other.write_text("id,kind,element\nbranch-2,branch,2\n")
        for outages in other, center / "contingencies.csv":
            program.succeed(*load, outages)
        program.succeed("backup", "--config", center / "replica-0.toml", tmp_path / "backup")
        program.succeed(*load, other)
        returned = federation.replicas[0].get("/v1/status")["model_versions"][-1]

        promised(newest_after_a_restore(federation, tmp_path / "backup", [{}]) == returned, "the withdrawn is in force")


def test_a_return_that_was_undone_is_not_made_again(program, tmp_path):
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center, other = federation.folder / "centers/area-1", tmp_path / "other.csv"
        other.write_text("id,kind,element\nbranch-2,branch,2\n")
        load = "submit", center, "--model", center / "model.m", "--contingencies"
        program.succeed(*load, other)
        program.succeed("backup", "--config", center / "replica-0.toml", tmp_path / "backup")
        for outages in center / "contingencies.csv", other:
            program.succeed(*load, outages)
            federation.up()
        versions = federation.replicas[0].get("/v1/status")["model_versions"]

        newest = newest_after_a_restore(federation, tmp_path / "backup", [{}])
        promised(newest == versions[-1], "the model that was left is in force")


def test_files_that_an_upgrade_reads_anew_keep_the_rank_of_their_model(program, tmp_path):
    """Ranks of an earlier release follow each other closely, so one less is that of the model before."""
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        outages, replica = center / "contingencies.csv", federation.replicas[0]
        admin = replace(replica, token=(center / "keys/admin.token").read_text().strip())
        ((first, rank),) = admin.get("/v1/models/ranks")["ranks"].items()
        program.succeed("backup", "--config", center / "replica-0.toml", tmp_path / "backup")
        outages.write_text("id,kind,element\nbranch-2,branch,2\n")
        files = {"case": (center / "model.m").read_text(), "contingencies": outages.read_text()}
        admin.succeed("POST", f"/v1/models?rank={rank + 1}", json.dumps(files).encode())
        admin.hang_up()
        federation.up()

        # As after an upgrade: no note, and files that are older than the listing but give another model.
        federation.down()
        (center / "last-up").unlink()
        outages.write_text("id,kind,element\nbranch-3,branch,3\n")
        for file in [*center.glob("*.*"), center / "keys/center.key"]:
            os.utime(file, (1, 1))
        federation.up()
        assert len(federation.replicas[0].get("/v1/status")["model_versions"]) == 2

        promised(
            newest_after_a_restore(federation, tmp_path / "backup", [{}]) != first, "the outdated model is in force"
        )
