"""The clients work through reverse proxies."""

import json
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from steps import publish

import tieline
from harness.federation import now, split


@pytest.fixture(scope="module")
def federation(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as started:
        publish(started, 1)
        yield started


@contextmanager
def served_by(handler):
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}"
        finally:
            proxy.shutdown()


def proxy_of_a_dead_replica(status):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_error(status)

        def do_PUT(self):
            self.do_GET()

    return served_by(Handler)


@pytest.mark.parametrize("status", [502, 504])
def test_a_proxy_whose_replica_is_down_is_left_for_a_sibling(program, federation, status):
    sibling, center = federation.centers["area-1"][1], federation.folder / "centers/area-1"
    with proxy_of_a_dead_replica(status) as url:
        where = f"{url},{sibling.url}", "--token-file", center / "keys/submit.token"
        program.succeed("submit", *where, status, center / "snapshots/1.csv", "--measured-at", now())
        program.succeed("show", *where)
        assert json.loads(program.succeed("watch", *where, "--from-start", "--count", 1, "--json"))["snapshot"] == 1
        assert f"HTTP status {status}" in program.run("show", url, *where[1:]).stderr
        with tieline.Client([url, sibling.url], sibling.token) as client:
            assert client.solution().snapshot == 1
        with tieline.Client(url, sibling.token, patience_s=0) as client, pytest.raises(tieline.Unavailable):
            client.solution()


def test_events_ask_a_proxy_not_to_hold_them_back(federation):
    """nginx passes on only full buffers of an answer without this header."""
    replica = federation.replicas[0]
    with closing(replica.connect()) as proxy:
        proxy.request("GET", "/v1/events", headers={"Authorization": f"Bearer {replica.token}"})
        with proxy.getresponse() as stream:
            assert (stream.status, stream.getheader("X-Accel-Buffering")) == (200, "no")
