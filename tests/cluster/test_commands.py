"""Every command, as a person types it."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from canned import replica_answering

from harness.federation import now, split
from harness.replica import PATIENCE_S, wait_until

COMMANDS = ["synth", "split", "check", "node", "up", "down", "replay", "demo", "submit", "status", "show", "watch"]
COMMANDS += ["import", "export", "verify", "backup", "restore", "init", "card", "place", "renew", "federate", "approve"]
SMALL = ["--areas", "2", "--buses", "120", "--ties", "5", "--contingencies", "20", "--snapshots", "2"]
BAD_INPUT, NOT_PUBLISHED = 2, 3


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        yield started


@pytest.fixture(scope="module")
def replayed(program, federation):
    return [
        json.loads(line) for line in program.succeed("replay", federation.folder, "--period", 0, "--json").splitlines()
    ]


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def processes_naming(folder):
    found = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            found += [path.parent.name] if str(folder).encode() in path.read_bytes() else []
    return found


@pytest.mark.parametrize("command", COMMANDS)
def test_each_command_has_help_and_refuses_an_unknown_option(program, command):
    assert f"tieline {command}" in program.succeed(command, "--help")
    assert program.run(command, "--no-such-option").returncode == BAD_INPUT


def test_a_client_refuses_a_token_that_others_can_read_or_guess(program, study, tmp_path):
    center = split(program, study, tmp_path / "federation").folder / "centers/area-1"
    for text, mode, cause in (("x" * 64, 0o604, "chmod 600"), ("short", 0o600, "fewer than 16 characters")):
        (center / "keys/read.token").write_text(text)
        (center / "keys/read.token").chmod(mode)
        result = program.run("status", center)
        assert (result.returncode, cause in result.stderr) == (BAD_INPUT, True), result


def test_synth_gives_the_same_files_for_a_seed_and_replaces_only_its_own(program, tmp_path):
    program.succeed("synth", tmp_path / "a", *SMALL)
    program.succeed("synth", tmp_path / "b", *SMALL[:-1], 5, "--seed", 2)
    assert contents(tmp_path / "a")[Path("case.m")] != contents(tmp_path / "b")[Path("case.m")]
    program.succeed("synth", tmp_path / "b", *SMALL)
    assert contents(tmp_path / "a") == contents(tmp_path / "b")

    for folder, changed in (("a", "snapshots/9.csv"), ("b", "case.m")):
        with (tmp_path / folder / changed).open("a") as file:
            file.write("% somebody's only copy")
        assert program.run("synth", tmp_path / folder, *SMALL).returncode == BAD_INPUT
        assert "somebody's only copy" in (tmp_path / folder / changed).read_text()


def test_split_names_the_file_and_line_of_bad_input_and_writes_nothing(program, tmp_path):
    program.succeed("synth", tmp_path / "study", *SMALL)
    (tmp_path / "study/snapshots/2.csv").write_text("table,element,field,value\nbus,4,pd,1\nbus,4,qd,much\n")
    result = program.run("split", tmp_path / "study", tmp_path / "federation")
    assert result.returncode == BAD_INPUT
    assert "2.csv, line 3" in result.stderr
    assert not (tmp_path / "federation").exists()


def test_check_passes_a_center_and_fails_another_centers_snapshot(program, federation):
    center = federation.folder / "centers/area-1"
    program.succeed("check", center)
    result = program.run("check", center / "model.m", "--snapshot", center.parent / "area-2/snapshots/1.csv")
    assert result.returncode == BAD_INPUT
    assert "line 2" in result.stderr


def test_replay_publishes_every_snapshot(replayed):
    assert [(line["snapshot"], line["state"]) for line in replayed] == [(n, "published") for n in (1, 2, 3, 4)]
    assert all(line["contingencies"]["solved"] == 60 for line in replayed)


def test_status_show_and_watch_tell_what_was_published(program, federation, replayed):
    where = [federation.folder, "--center", "area-2"]
    assert json.loads(program.succeed("status", *where, 2, "--json"))["state"] == "published"
    assert "published" in program.succeed("status", *where)
    assert json.loads(program.succeed("show", *where, 3, "--json"))["solution"]["digest"] == replayed[2]["digest"]
    area = json.loads(program.succeed("show", *where, 3, "--area", "--json"))
    assert area["buses"] == federation.centers["area-2"][0].get("/v1/solutions/3/area")["buses"]
    assert "60" in program.succeed("show", *where)
    lines = program.succeed("watch", *where, "--from-start", "--count", 4, "--json").splitlines()
    assert [json.loads(line)["snapshot"] for line in lines] == [1, 2, 3, 4]
    assert "solution 4 to" in program.succeed("export", *where, "latest", "--csv", federation.folder / "tables")
    assert program.run("show", *where, 999).returncode == 1


def test_submit_saves_a_snapshot_and_can_wait_for_its_outcome(program, federation, replayed):
    def submit(center, number, *more):
        folder = federation.folder / "centers" / center
        return program.run("submit", folder, 9, folder / f"snapshots/{number}.csv", "--measured-at", measured_at, *more)

    measured_at = now()
    assert submit("area-1", 1).returncode == 0
    assert submit("area-1", 2).returncode == BAD_INPUT
    assert submit("area-2", 1, "--wait", 0.1).returncode == NOT_PUBLISHED
    assert json.loads(submit("area-3", 1, "--wait", 60, "--json").stdout)["state"] == "published"


def test_status_passes_on_any_warning_that_only_a_sibling_has(program, federation, replayed, tmp_path):
    shutil.copytree(federation.folder, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    sibling = federation.centers["area-1"][2]
    status = sibling.get("/v1/status") | {"warnings": ["keys/authority.key does not belong on this replica's machine"]}
    settings = tmp_path / "copy/centers/area-1/replica-2.toml"
    with replica_answering(200, json.dumps(status).encode()) as url:
        settings.write_text(settings.read_text().replace(urlsplit(sibling.url).netloc, urlsplit(url).netloc))
        assert "area-1/2: keys/authority.key does not belong" in program.succeed("status", settings.parent)


def test_up_on_a_running_federation_starts_nothing_twice(program, federation):
    before = [replica.pid for replica in federation.replicas]
    federation.up()
    assert [replica.pid for replica in federation.replicas] == before


def test_replay_follows_an_outage_list_that_is_changed_and_put_back(program, study, tmp_path):
    def outages_replayed():
        return json.loads(program.succeed("replay", tmp_path, "--count", 1, "--json"))["contingencies"]["total"]

    with split(program, study, tmp_path, "--replicas", 1).running() as federation:
        center = tmp_path / "centers/area-1"
        header, *rows = (center / "contingencies.csv").read_text().splitlines(keepends=True)
        (center / "contingencies.csv").unlink()
        (center / "Contingencies.CSV").write_text(header + "end,,\n")
        federation.up()
        elsewhere = 60 - len({row.split(",")[0] for row in rows})
        assert outages_replayed() == elsewhere
        (center / "Contingencies.CSV").write_text("".join([header, *rows]))
        for _ in range(2):
            federation.up()
            assert outages_replayed() == 60
        (tmp_path / "one.csv").write_text(header + rows[0] + "end,,\n")
        program.succeed("submit", center, "--model", center / "model.m", "--contingencies", tmp_path / "one.csv")
        federation.up()
        assert outages_replayed() == elsewhere + 1


def test_a_command_needs_no_replicas_key_and_no_higher_token(program, federation, replayed, tmp_path):
    secrets = shutil.ignore_patterns("*.key", "replica-*.pem", "admin.token", "submit.token", "data")
    shutil.copytree(federation.folder, tmp_path / "copy", ignore=secrets)
    assert "Solution 1," in program.succeed("show", tmp_path / "copy/centers/area-1", 1)


def test_a_busy_port_is_a_failure_that_a_service_manager_retries(program, study, tmp_path):
    program.succeed("split", study, tmp_path)
    settings = tmp_path / "centers/area-1/replica-0.toml"
    host, port = tomllib.loads(settings.read_text())["http"].split(":")
    with socket.create_server((host, int(port))):
        result = program.run("node", "--config", settings)
    assert (result.returncode, "cannot serve HTTP" in result.stderr) == (1, True)


def test_place_moves_a_replica_and_keeps_its_other_settings(program, study, tmp_path):
    program.succeed("split", study, tmp_path)
    file = tmp_path / "centers/area-1/replica-1.toml"
    file.write_text(file.read_text().replace("data/replica-1", "/srv/tieline") + "[retention]\ndetail_hours = 96.5\n")
    before = tomllib.loads(file.read_text())
    program.succeed("place", file.parent, 1, "127.0.0.2:7400")
    assert tomllib.loads(file.read_text()) == before | {"address": "127.0.0.2:7400", "http": "127.0.0.2:7401"}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's folder")
def test_root_leaves_a_services_folder_alone(program, study, tmp_path):
    program.succeed("split", study, tmp_path)
    center, before = tmp_path / "centers/area-1", contents(tmp_path)
    shutil.chown(center, "nobody")
    restore = "restore", "--config", center / "replica-0.toml", tmp_path
    for words in ("renew", center), ("place", center, 3, "127.0.0.1:7400"), ("up", tmp_path), restore:
        assert "sudo -u 'nobody'" in program.run(*words).stderr
    assert contents(tmp_path) == before


@pytest.mark.parametrize("words", ["split study out --deadline", "replay out --period", "status out 1 --wait"])
def test_a_time_must_be_a_number(program, words):
    result = program.run(*words.split(), "nan")
    assert result.returncode == BAD_INPUT
    assert "is not a number of seconds" in result.stderr


def test_a_leading_zero_does_not_make_a_number_octal(program, federation, replayed, tmp_path):
    assert "Drawing 100 buses" in program.succeed("synth", tmp_path, "--areas", "01", "--buses", "0100")
    assert "snapshot 8" in program.run("status", federation.folder, "008").stderr
    assert "Solution 2," in program.succeed("show", federation.folder, "002")


def test_node_names_a_missing_settings_file(program, tmp_path):
    result = program.run("node", "--config", tmp_path / "absent.toml")
    assert result.returncode == BAD_INPUT
    assert "absent.toml" in result.stderr


def test_demo_publishes_and_leaves_no_process(program, tmp_path):
    output = program.succeed("demo", "--folder", tmp_path, "--period", 0, *SMALL)
    assert output.count("20 of 20") == 2
    assert not processes_naming(tmp_path)
    before = contents(tmp_path)
    assert program.run("demo", "--folder", tmp_path, *SMALL, "--seed", 2).returncode == BAD_INPUT
    assert contents(tmp_path) == before


def test_an_interrupted_demo_leaves_no_process(program, tmp_path):
    command = [program.path, "demo", "--folder", tmp_path, "--period", "600", *SMALL]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert any("20 of 20" in line for line in demo.stdout)
            assert len(processes_naming(tmp_path)) > 6
            demo.send_signal(signal.SIGINT)
            demo.wait(PATIENCE_S)
        finally:
            demo.kill()
    wait_until(lambda: not processes_naming(tmp_path), "the demo's processes are gone")
