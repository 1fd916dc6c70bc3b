"""Which model `replay` solves, and which centers it blames."""

import json
import re
import shutil
import subprocess
import threading
import time
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from namespaces import in_namespaces
from open_bugs import within
from steps import with_load_in_kilowatts
from tiny import Bus, Line, Network
from wide_area import WideArea

import tieline
from harness.case import REFERENCE
from harness.federation import split


@in_namespaces
def test_the_ledgers_outcome_comes_before_a_cut_off_centers_own(program, tmp_path):
    """P4. The commands name the center that is cut off, also when that is the one they ask first."""
    network = Network([Bus(1, REFERENCE), Bus(2, pd=50), Bus(3, pd=50)], lines=[Line(), Line(2, 3)])
    options = "--replicas", 1, "--deadline", 3
    with WideArea(program, network.write(tmp_path / "study"), tmp_path, *options).running() as federation:
        lone, *others = federation.replicas
        snapshot = federation.publish_first() + 1
        assert within(30, lambda: lone.position() == max(other.position() for other in others))
        command = program.path, "watch", federation.folder, "--count", "1"
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as watch:
            try:
                assert "Watching at area-1" in watch.stderr.readline()
                federation.part([lone], others)

                replayed = json.loads(program.run("replay", federation.folder, "--json").stdout)
                assert replayed["missing_areas"] == ["area-1"], replayed
                assert lone.outcome(snapshot)["missing_areas"] == ["area-2", "area-3"]
                for center, missing in ("area-1", ("area-2", "area-3")), ("area-2", ("area-1",)):
                    with tieline.Client.from_folder(federation.center_folder(center)) as client:
                        outcome = client.wait(snapshot)
                    assert (outcome.missing_areas, outcome.overdue) == (missing, center == "area-1"), outcome
                    assert outcome.provisional == (center == "area-1")
                told = program.run("status", federation.folder, snapshot).stdout
                assert "missing: area-1; call them first" in told, told
                told = program.run("status", federation.center_folder("area-1"), snapshot).stdout
                assert "(provisional)" in told and "may be the one cut off" in told and "call them" not in told, told
                assert "missing: area-1" in watch.communicate(timeout=60)[0], "watch names another"
            finally:
                watch.kill()


# `replay` solves the model that was loaded last.


def test_a_model_that_up_replaced_can_be_loaded_again(program, tmp_path):
    study = Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center, longer = federation.folder / "centers/area-1", tmp_path / "longer.csv"
        in_folder = center / "contingencies.csv"
        shorter = in_folder.read_text()
        longer.write_text("id,kind,element\nbranch-1,branch,1\nbranch-2,branch,2\n")
        for outages in (longer.read_text(), shorter):
            in_folder.write_text(f"{outages}end,,\n")
            federation.up()

        program.succeed("submit", center, "--model", center / "model.m", "--contingencies", longer)
        program.succeed("replay", federation.folder, "--period", 0)
        counts = federation.replicas[0].get("/v1/solutions/latest")["solution"]["contingencies"]
        assert counts["total"] == 2, counts


def test_a_model_that_is_registered_again_is_the_newest_until_another_is(program, tmp_path):
    study = Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation").running() as federation:
        center, longer = federation.folder / "centers/area-1", tmp_path / "longer.csv"
        longer.write_text("id,kind,element\nbranch-1,branch,1\nbranch-2,branch,2\n")
        for outages, total in ((longer, 2), (center / "contingencies.csv", 1), (longer, 2)):
            program.succeed("submit", center, "--model", center / "model.m", "--contingencies", outages)
            federation.up()  # Its files have not changed, so it must not put them back.
            program.succeed("replay", federation.folder, "--period", 0)
            counts = federation.replicas[0].get("/v1/solutions/latest")["solution"]["contingencies"]
            assert counts["total"] == total, counts


def test_a_restart_does_not_put_back_files_that_were_registered_and_replaced(program, tmp_path):
    study = Network(lines=[Line()] * 3, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        for outages, count in (center / "contingencies.csv", 2), (tmp_path / "corrected.csv", 3):
            outages.write_text("id,kind,element\n" + "".join(f"o{row},branch,{row + 1}\n" for row in range(count)))
            with tieline.Client.from_folder(center, "admin") as client:
                client.register_model(center / "model.m", outages)
        versions = federation.replicas[0].get("/v1/status")["model_versions"]
        federation.down()
        said = program.succeed("up", federation.folder)
        federation.up()
        assert federation.replicas[0].get("/v1/status")["model_versions"] == versions, said
        assert f"keeps its model {versions[-1]}" in said


@pytest.mark.parametrize("is_second_try", [False, True])
def test_a_restart_does_not_undo_a_rollback(program, tmp_path, is_second_try):
    """A second try leaves the list of versions as it was at the last `up`, so only the command can note it."""
    study = Network(lines=[Line()] * 2, outages=["branch-1"]).write(tmp_path / "study")
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        center = federation.folder / "centers/area-1"
        model, outages, flawed = center / "model.m", center / "contingencies.csv", tmp_path / "flawed.csv"
        saved = shutil.copy(outages, tmp_path / "saved.csv")
        flawed.write_text(outages.read_text() + "branch-2,branch,2\n")
        with tieline.Client.from_folder(center, "admin") as client:
            if is_second_try:
                client.register_model(model, flawed), client.register_model(model, saved)
                federation.up()
            shutil.copy(flawed, outages)
            if is_second_try:
                program.succeed("submit", center, "--model", model, "--contingencies", outages)
            else:
                client.register_model(model, outages)
            good = client.register_model(model, saved)
        federation.down()
        federation.up()
        assert federation.replicas[0].get("/v1/status")["model_versions"][-1] == good, "the flawed list is in force"


def lagging(replica, lag_s):
    """Passes calls on, but knows of no snapshot until so long after its submission."""

    class Relay(BaseHTTPRequestHandler):
        knows_from_s = 0

        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with closing(replica.connect()) as connection:
                connection.request(self.command, self.path, body, {"Authorization": self.headers["Authorization"]})
                response = connection.getresponse()
                status, answer = response.status, response.read()
            if self.command == "PUT":
                Relay.knows_from_s = time.monotonic() + lag_s
            elif "/snapshots/" in self.path and time.monotonic() < Relay.knows_from_s:
                time.sleep(0.2)
                status, answer = 404, b'{"message": "no such snapshot"}'
            self.send_response(status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_PUT = relay

    return ThreadingHTTPServer(("127.0.0.1", 0), Relay)


def test_a_center_that_learns_of_a_refusal_late_still_says_where_to_look(program, study, tmp_path):
    with split(program, study, tmp_path / "federation", "--replicas", 1).running() as federation:
        copy = shutil.copytree(
            federation.folder, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "nodes.json")
        )
        readings, settings = copy / "centers/area-2/snapshots/1.csv", copy / "centers/area-2/replica-0.toml"
        text, bus = with_load_in_kilowatts(readings.read_bytes())
        readings.write_bytes(text)
        with lagging(federation.centers["area-2"][0], 6) as relay:
            threading.Thread(target=relay.serve_forever, daemon=True).start()
            address = f'http = "127.0.0.1:{relay.server_port}"'
            settings.write_text(re.sub(r"(?m)^http = .*", address, settings.read_text()))
            said = program.run("replay", copy, "--count", 1).stdout
            relay.shutdown()
    assert relay.RequestHandlerClass.knows_from_s > 0
    assert f"where to look in area-2: bus {bus}: pd is" in said
