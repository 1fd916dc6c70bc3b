"""`up` loads files that have changed since the last `up` of their center."""

import os
import threading
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest
from open_bugs import promised
from tiny import Bus, Line, Network

from harness.case import REFERENCE
from harness.federation import split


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
        promised(len(versions(federation)) == 2, said)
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
        promised(versions(federation)[-1] == first, said)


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
        promised(versions(federation)[-1] == first, said)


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
        promised(len(versions(federation)) == (1 if was_folder_copied else 2), versions(federation))


def test_an_edit_that_leaves_the_same_model_does_not_undo_a_registration(program, tmp_path):
    with three_centers(program, tmp_path).running() as federation:
        center, fix = federation.folder / "centers/area-1", tmp_path / "fix.csv"
        fix.write_text(list_named("fixed"))
        program.succeed("submit", center, "--model", center / "model.m", "--contingencies", fix)
        federation.up()
        before = versions(federation)
        (center / "model.m").write_text((center / "model.m").read_text() + "% Reviewed.\n")
        said = program.succeed("up", federation.folder)
        promised(versions(federation) == before, said)


@contextmanager
def without_ranks(settings, address):
    """Commands reach the replica through a proxy that lacks that call, as an earlier release does."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            path = self.path.replace("/v1/models/ranks", "/v1/no-such-call")
            with closing(HTTPConnection(address)) as replica:
                replica.request("GET", path, headers={**self.headers, "Host": address})
                answer = replica.getresponse()
                body = answer.read()
            self.send_response(answer.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    text = settings.read_text()
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        settings.write_text(text.replace(address, f"127.0.0.1:{proxy.server_port}"))
        try:
            yield
        finally:
            settings.write_text(text)
            proxy.shutdown()


@pytest.mark.parametrize("is_put_back_first", [True, False])
def test_an_up_beside_old_replicas_hides_no_rollback_from_the_next(program, tmp_path, is_put_back_first):
    with three_centers(program, tmp_path).running() as federation:
        outages = federation.folder / "centers/area-1/contingencies.csv"
        (first,), first_list = versions(federation), outages.read_text()
        outages.write_text(list_named("flawed"))
        federation.up()
        outages.with_name("last-up").unlink()
        if is_put_back_first:
            outages.write_text(first_list)
        with without_ranks(outages.with_name("replica-0.toml"), urlsplit(federation.centers["area-1"][0].url).netloc):
            program.succeed("up", federation.folder)
        outages.write_text(first_list)
        said = program.succeed("up", federation.folder)
        promised(versions(federation)[-1] == first, said)
