"""Which replicas `up` and `down` find, and which model `up` leaves in force."""

import json
import os
import shutil
import subprocess
from dataclasses import replace

import pytest
from deployment import Deployment
from open_bugs import within
from shims import build_shim
from tiny import Bus, Line, Network

import tieline
from harness.case import REFERENCE
from harness.federation import split
from harness.replica import Refused

NO_ROOM_FOR = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int rename(const char* from, const char* to) {
  errno = ENOSPC;
  return strstr(to, getenv("NO_ROOM_FOR")) ? -1 : renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def test_they_are_found_running_and_are_stopped(program, tmp_path):
    """`up` and `down` find the replicas of a center whose folder is a link to another disk."""
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    center = federation.center_folder("area-1")
    for replica in federation.centers["area-1"]:
        replica.set("federation", str(federation.charter))
    center.symlink_to(center.rename(tmp_path / "another disk"))
    with federation.running():
        again = program.run("up", federation.folder)
        assert "Replicas started: 0." in again.stdout, again.stdout
        program.succeed("down", federation.folder)
        assert within(10, lambda: all(each.has_ended() for each in federation.replicas)), "some run on"


@pytest.mark.parametrize("unwritable", ["nodes.json", "last-up"])
def test_healthy_replicas_go_on_if_up_cannot_write_its_notes(program, tmp_path, unwritable):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
    environment = os.environ | {"LD_PRELOAD": str(build_shim(NO_ROOM_FOR, tmp_path)), "NO_ROOM_FOR": unwritable}
    try:
        command = [program.path, "up", federation.folder]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        assert (result.returncode, unwritable in result.stderr) == (1, True)
        assert all(replica.is_healthy() for replica in federation.replicas)
    finally:
        federation.down()
        program.run("down", federation.folder)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's folder")
def test_root_runs_no_replica_in_another_users_folder(program, tmp_path):
    replica = Deployment(program, Network().write(tmp_path / "study"), tmp_path).replicas[0]
    os.chown(replica.folder, 65534, 65534)
    result = subprocess.run(replica.command, capture_output=True, text=True, timeout=30, check=False)
    assert (result.returncode, "belongs to" in result.stderr) == (2, True)
    assert not (replica.folder / "data").exists()


# The newest of the models that a restore has lost comes back in force, whichever machine runs `up` first.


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
        assert newest == versions[-1], "an outdated model is in force"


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
        assert newest == versions[-1], "the withdrawn model is in force"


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

        assert newest_after_a_restore(federation, tmp_path / "backup", [{}]) == returned, "the withdrawn is in force"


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
        assert newest == versions[-1], "the model that was left is in force"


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

        assert newest_after_a_restore(federation, tmp_path / "backup", [{}]) != first, "the outdated model is in force"


# `up` loads files that have changed since the last `up` of their center.


def three_centers(program, tmp_path):
    buses, lines = [Bus(1, REFERENCE), Bus(2, pd=100), Bus(3)], [Line(), Line(), Line(2, 3)]
    study = Network(buses, lines=lines, outages=["branch-1"]).write(tmp_path / "study")
    return split(program, study, tmp_path / "federation", "--replicas", 1)


def list_named(name):
    return f"id,kind,element\n{name},branch,1\n"


def versions(federation):
    return federation.centers["area-1"][0].get("/v1/status")["model_versions"]


def test_an_edit_before_an_upgrade_is_loaded_though_other_centers_start_first(program, tmp_path):
    with three_centers(program, tmp_path).running() as federation:
        for note in federation.folder.glob("centers/*/last-up"):
            note.unlink()  # An earlier release left none.
        for file in federation.folder.glob("centers/*/*.*"):
            os.utime(file, (1, 1))
        os.utime(federation.folder / "nodes.json", (2, 2))
        edited = federation.folder / "centers/area-1/contingencies.csv"
        edited.write_text(list_named("edited"))
        os.utime(edited, (3, 3))

        of_unchanged_files = program.succeed("up", federation.folder, "--only", "area-2", "--only", "area-3")
        said = program.succeed("up", federation.folder, "--only", "area-1")
        assert len(versions(federation)) == 2, said
        assert "keeps its model" not in of_unchanged_files


def test_files_that_are_put_back_are_loaded_after_a_registration_from_elsewhere(program, tmp_path):
    with three_centers(program, tmp_path).running() as federation:
        center, fix = federation.folder / "centers/area-1", tmp_path / "fix.csv"
        outages = center / "contingencies.csv"
        (first,), first_list = versions(federation), outages.read_text()
        outages.write_text(list_named("flawed"))
        federation.up()
        fix.write_text(list_named("fixed"))
        program.succeed("submit", center, "--model", center / "model.m", "--contingencies", fix)
        outages.write_text(first_list)
        said = program.succeed("up", federation.folder)
        assert versions(federation)[-1] == first, said


@pytest.mark.parametrize("keeps_its_time", [False, True])
def test_files_that_are_put_back_before_an_upgrade_are_loaded(program, tmp_path, keeps_its_time):
    with three_centers(program, tmp_path).running() as federation:
        outages = federation.folder / "centers/area-1/contingencies.csv"
        (first,), first_list = versions(federation), outages.read_text()
        outages.write_text(list_named("flawed"))
        federation.up()
        outages.with_name("last-up").unlink()
        outages.write_text(first_list)
        if keeps_its_time:
            os.utime(outages, (1, 1))
        said = program.succeed("up", federation.folder)
        assert versions(federation)[-1] == first, said


@pytest.mark.parametrize("was_folder_copied", [False, True])
def test_a_file_with_an_old_time_is_loaded_at_an_upgrade_unless_all_were_copied(program, tmp_path, was_folder_copied):
    with three_centers(program, tmp_path).running() as federation:
        outages = federation.folder / "centers/area-1/contingencies.csv"
        federation.down()
        outages.with_name("last-up").unlink()
        while outages.stat().st_ctime_ns <= (federation.folder / "nodes.json").stat().st_mtime_ns:
            outages.write_text(list_named("copied in"))
        os.utime(outages, (1, 1))
        if was_folder_copied:
            os.utime(outages.parent / "keys/center.key")
        federation.up()
        assert len(versions(federation)) == (1 if was_folder_copied else 2), versions(federation)


def test_an_edit_that_leaves_the_same_model_does_not_undo_a_registration(program, tmp_path):
    with three_centers(program, tmp_path).running() as federation:
        center, fix = federation.folder / "centers/area-1", tmp_path / "fix.csv"
        fix.write_text(list_named("fixed"))
        program.succeed("submit", center, "--model", center / "model.m", "--contingencies", fix)
        federation.up()
        before = versions(federation)
        (center / "model.m").write_text((center / "model.m").read_text() + "% Reviewed.\n")
        said = program.succeed("up", federation.folder)
        assert versions(federation) == before, said


def test_up_starts_a_replica_whose_old_model_would_be_refused(program, tmp_path):
    """A machine starts with `up`, whatever has become of the model that it was packed with."""
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        replica = federation.centers["area-1"][0]
        machine = replica.folder.parents[1]
        (replica.folder / "model.m").write_text("no longer a case\n")
        federation.kill(replica)
        try:
            for _ in range(2):
                program.succeed("up", machine, "--only", "area-1/0")
                assert replica.is_healthy()
                program.succeed("down", machine)
                replica.hang_up()
        finally:
            program.run("down", machine)


# `up` leaves a rollback in force, however it was made.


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
        assert federation.replicas[0].get("/v1/status")["model_versions"] == versions, "the flawed list is in force"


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


# A restart with `up` leaves a center's models as they are. Only files that have changed are loaded, and it says so.

LONGER = "id,kind,element\nbranch-1,branch,1\nbranch-2,branch,2\n"


def small_study(tmp_path):
    return Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")


def versions_at(replica):
    return replica.get("/v1/status")["model_versions"]


@pytest.mark.parametrize("was_started_by_up", [True, False])
def test_files_that_now_read_as_another_model_are_not_loaded(program, tmp_path, was_started_by_up):
    """The center's model is not what this program makes of its files, and the earlier one has left no note."""
    with Deployment(program, small_study(tmp_path), tmp_path, "--replicas", 1).running() as federation:
        replica = federation.replicas[0]
        before, listed = versions_at(replica), replica.folder / "contingencies.csv"
        listed.write_text(LONGER)
        os.utime(listed, (1, 1))
        if was_started_by_up:
            (federation.folder / "nodes.json").write_text("[]")
        assert f"area-1 keeps its model {before[0]}" in program.succeed("up", federation.folder)
        program.succeed("up", federation.folder)
        assert versions_at(replica) == before
        federation.must_publish(1)


@pytest.mark.parametrize("has_a_note", [True, False])
def test_files_that_were_edited_are_loaded_with_a_remark(program, tmp_path, has_a_note):
    with split(program, small_study(tmp_path), tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        (center / "contingencies.csv").write_text(LONGER)
        if has_a_note:
            os.utime(center / "contingencies.csv", (1, 1))
        else:
            (center / "last-up").unlink()
            os.utime(federation.folder / "nodes.json", (1, 1))
        said = program.succeed("up", federation.folder)
        _, further = versions_at(federation.replicas[0])
        assert f"area-1 has a further model, {further}" in said
