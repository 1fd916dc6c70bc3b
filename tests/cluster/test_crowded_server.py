"""Readers cannot lock out submissions, and HTTP is spoken as its RFCs say."""

import gzip
import os
import resource
import socket
import subprocess
import time
from contextlib import ExitStack
from email.utils import parsedate_to_datetime
from http.client import HTTPResponse
from itertools import count
from urllib.parse import urlsplit

import pytest
from steps import publish

from harness.federation import now, split
from harness.replica import PATIENCE_S, wait_until

fresh_ids = count(100)


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        publish(started, 1)
        yield started


def send(replica, text):
    address = urlsplit(replica.url)
    connection = socket.create_connection((address.hostname, address.port), PATIENCE_S)
    connection.sendall(text.encode())
    return connection


def ask(replica, target):
    return send(replica, f"GET {target} HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer {replica.token}\r\n\r\n")


def answer_to(connection):
    with connection, HTTPResponse(connection) as response:
        response.begin()
        return response.status, response.headers, response.read().decode()


def assert_serves_writers(federation, replica):
    replica.hang_up()
    assert replica.call("GET", "/v1/health").status == 200
    path = f"/v1/snapshots/{next(fresh_ids)}?measured_at={now()}"
    assert replica.call("PUT", path, federation.snapshot_files(1)[replica.center]).status == 200
    assert replica.call("GET", "/v1/solutions/latest").status == 200


@pytest.mark.parametrize("target", ["/v1/events", "/v1/snapshots/99999?wait=600"])
def test_streams_and_waiting_reads_leave_room_for_submissions_and_health(federation, target):
    replica = federation.replicas[0]
    with ExitStack() as crowd:
        for _ in range(700):
            crowd.enter_context(ask(replica, target))
        status, _, body = answer_to(ask(replica, target))
        assert (status, "limit of 512" in body) == (503, True)
        assert_serves_writers(federation, replica)


def test_connections_that_say_nothing_make_way_for_a_submission(federation):
    replica = federation.replicas[1]
    with ExitStack() as crowd:
        for _ in range(2500):
            crowd.enter_context(send(replica, ""))
        assert_serves_writers(federation, replica)


def test_waits_whose_clients_have_left_do_not_use_up_the_room_for_waiting(federation):
    replica = federation.replicas[2]
    for _ in range(9):
        with ExitStack() as crowd:
            for _ in range(500):
                crowd.enter_context(ask(replica, "/v1/snapshots/99999?wait=600"))
            replica.call("GET", "/v1/health")
        wait_until(lambda: len(os.listdir(f"/proc/{replica.pid}/fd")) < 100, "the replica has closed them")
    began = time.monotonic()
    assert replica.call("GET", "/v1/snapshots/99998?wait=1").status == 404
    assert time.monotonic() - began >= 1


def test_reads_whose_clients_have_left_are_not_computed(program, tmp_path):
    sizes = "--areas 2 --buses 30000 --ties 10 --contingencies 4 --snapshots 1"
    program.succeed("synth", tmp_path / "study", *sizes.split())
    federation = split(program, tmp_path / "study", tmp_path / "federation", "--replicas", 1, "--deadline", 600)
    for settings in federation.folder.glob("centers/*/replica-0.toml"):
        settings.write_text("threads = 2\n" + settings.read_text())
    with federation.running():
        federation.publish(1, federation.snapshot_files(1))
        replica, target = federation.replicas[0], "/v1/solutions/1/area?lists=buses,branches"

        def cpu_s_of_reads(abandoned, awaited):
            before = replica.cpu_s()
            for _ in range(abandoned):
                ask(replica, target).close()
            replica.hang_up()  # A new connection is served after those before it.
            for _ in range(awaited):
                replica.succeed("GET", target)
            return replica.cpu_s() - before

        assert cpu_s_of_reads(abandoned=500, awaited=1) < cpu_s_of_reads(abandoned=0, awaited=200)


def test_an_answer_has_a_date_and_a_target_may_be_a_whole_url(federation):
    replica = federation.replicas[3]
    began = time.time()
    status, headers, body = answer_to(ask(replica, f"{replica.url}/v1/solutions/1/contingencies?limit=0"))
    assert (status, '"contingencies":[]' in body) == (200, True)
    assert began - 1 <= parsedate_to_datetime(headers["Date"]).timestamp() <= time.time()


@pytest.mark.parametrize(
    ("rest", "status"), [("HTTP/1.1", 400), ("HTTP/1.1\r\nHost: a\r\nHost: b", 400), ("HTTP/1.0", 200)]
)
def test_a_request_names_one_host_unless_it_is_older_than_that_rule(federation, rest, status):
    found, _, body = answer_to(send(federation.replicas[3], f"GET /v1/health {rest}\r\n\r\n"))
    assert (found, "Host" in body) == (status, status == 400)


@pytest.mark.parametrize(
    ("headers", "encode", "status", "cause"),
    [
        ({"Content-Range": "bytes 0-99/900000"}, bytes, 400, "Content-Range"),
        ({"Content-Encoding": "gzip"}, gzip.compress, 415, "compressed with gzip"),
        ({}, gzip.compress, 415, "compressed with gzip"),
        ({"Transfer-Encoding": "gzip"}, gzip.compress, 501, "Transfer-Encoding"),
    ],
)
def test_a_partial_or_compressed_body_is_refused_as_such(federation, headers, encode, status, cause):
    replica = federation.replicas[3]
    body = encode(federation.snapshot_files(1)[replica.center])
    token = {"Authorization": f"Bearer {replica.token}"}
    snapshot = f"/v1/snapshots/{next(fresh_ids)}"
    answer = replica.call("PUT", f"{snapshot}?measured_at={now()}", body, token | headers)
    assert (answer.status, cause in answer.json()["message"]) == (status, True)
    assert replica.call("GET", snapshot).status == 404


def test_idle_clients_leave_a_replica_the_files_that_it_needs(program, study, tmp_path, federation):
    """The module's federation has raised this process's own limit."""
    with split(program, study, tmp_path / "limited", "--replicas", 1).running() as limited, ExitStack() as idle:
        replica = limited.replicas[0]
        limited.kill(replica)
        too_few = subprocess.run(["prlimit", "--nofile=200:200", *replica.command], capture_output=True, timeout=60)
        assert (too_few.returncode, b"ulimit -n" in too_few.stderr) == (2, True)

        replica.command = ["prlimit", "--nofile=500:500", *replica.command]
        limited.restart([replica])
        for _ in range(600):
            connection = idle.enter_context(ask(replica, "/v1/health"))
            connection.settimeout(30)
            assert connection.recv(12) == b"HTTP/1.1 200"
        publish(limited, 1)
