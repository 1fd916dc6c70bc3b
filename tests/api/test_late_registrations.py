"""A registration arrives after its client has given it up."""

import socket
import threading
from contextlib import closing, contextmanager
from http.client import HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from deployment import Deployment
from open_bugs import promised, within
from tiny import Network

import tieline

# A registration that its client gave up at a proxy does not pass those that the client made since.


def given_up_at_a_proxy(replica, case):
    """What the proxy has read from a client that then hung up."""
    client_end, proxy_end = socket.socketpair()
    with closing(replica.connect()) as client:
        client.sock = client_end
        client.request(*replica.post_model(case), {"Authorization": f"Bearer {replica.token}"})
    with proxy_end, proxy_end.makefile("rb") as received:
        return received.read()


def pass_on(request, replica):
    """The proxy keeps its own connection open until the answer. Gives its status."""
    with closing(replica.connect()) as proxy:
        proxy.send(request)
        with HTTPResponse(proxy.sock) as answer:
            answer.begin()
            return answer.status


@contextmanager
def proxy_that_holds_writes(replica):
    """Gives its URL, and the paths and bodies of the writes on whose clients it has hung up."""
    held = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            answer = replica.succeed("GET", self.path)  # After a 503 the client would write to the sibling.
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.body)

        def do_POST(self):
            held.append((self.path, self.rfile.read(int(self.headers["Content-Length"]))))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}", held
        finally:
            proxy.shutdown()


def register(replica, case, folder):
    """With a rank."""
    (file := folder / "registered.m").write_text(case)
    with tieline.Client(replica.url, replica.token) as admin:
        return admin.register_model(file)


@pytest.mark.parametrize("client", ["python", "command"])
def test_a_try_that_one_of_our_clients_gave_up_passes_no_later_registration(program, tmp_path, client):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        behind_proxy, sibling, _ = federation.centers["area-2"]
        older, newer = (sibling.model().replace("\t1\t100\t", f"\t1\t{load}\t") for load in (101, 102))
        (file := tmp_path / "older.m").write_text(older)
        with proxy_that_holds_writes(behind_proxy) as (url, held):
            if client == "python":
                with tieline.Client([url, sibling.url], sibling.token) as admin:
                    admin.register_model(file)
            else:
                token = sibling.folder / "keys/admin.token"
                program.succeed("submit", f"{url},{sibling.url}", "--token-file", token, "--model", file)
        newest = register(sibling, newer, tmp_path)

        answer = behind_proxy.succeed("POST", *held[0]).json()
        promised(sibling.get("/v1/status")["model_versions"][1:] == [answer["model_version"], newest], answer)
        assert answer["remarks"] == [f"model {newest} was registered after this call began, and stays the newest"]


def test_a_request_without_a_rank_passes_no_later_registration(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        behind_proxy, sibling, _ = federation.centers["area-2"]
        older, newer = (sibling.model().replace("\t1\t100\t", f"\t1\t{load}\t") for load in (101, 102))
        delayed = given_up_at_a_proxy(behind_proxy, older)
        sent_again, newest = sibling.load_model(older), sibling.load_model(newer)
        assert sibling.get("/v1/status")["model_versions"][1:] == [sent_again, newest]

        status = pass_on(delayed, behind_proxy)
        promised(sibling.get("/v1/status")["model_versions"][-1] == newest, f"after {status}, the older is the newest")


def test_nor_one_whose_model_the_center_has_never_seen_and_replay_does_not_guess(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        behind_proxy, sibling, _ = federation.centers["area-2"]
        older, newer = (sibling.model().replace("\t1\t100\t", f"\t1\t{load}\t") for load in (101, 102))
        delayed = given_up_at_a_proxy(behind_proxy, older)
        newest = register(sibling, newer, tmp_path)

        assert pass_on(delayed, behind_proxy) == 200
        status = sibling.get("/v1/status")
        promised(status["model_versions"][-1] == newest, "the older is the newest")
        replayed = program.run("replay", federation.folder, "--period", 0)
        assert replayed.returncode == 2
        assert f"area-2's newest model may be any of {newest}, {status['newest_models'][1]}" in replayed.stderr
        assert federation.replicas[0].call("GET", "/v1/snapshots/1").status == 404

        register(sibling, newer, tmp_path)
        program.succeed("replay", federation.folder, "--period", 0)
        assert sibling.get("/v1/solutions/1")["solution"]["areas"][1]["model_version"] == newest


@pytest.mark.parametrize("is_sent_again", [True, False])
def test_the_model_registered_last_stays_the_newest(program, tmp_path, is_sent_again):
    """A registration that its client gave up at a paused replica does not pass those that the client made since."""
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        paused, sibling, _ = federation.centers["area-2"]
        older, newer = (paused.model().replace("\t1\t100\t", f"\t1\t{load}\t") for load in (101, 102))
        paused.pause()
        with closing(paused.connect()) as connection:
            connection.request(*paused.post_model(older), {"Authorization": f"Bearer {paused.token}"})
        if is_sent_again:
            sibling.load_model(older)
        newest = sibling.load_model(newer)
        versions = sibling.get("/v1/status")["model_versions"]
        assert (len(versions), versions[-1]) == (2 + is_sent_again, newest)

        paused.resume()
        assert federation.is_healthy_within(30)
        assert not within(3, lambda: sibling.get("/v1/status")["model_versions"] != versions)
