"""Commands that wait for a snapshot's outcome."""

import json
import select
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer


def test_a_sibling_is_asked_while_the_call_to_a_paused_replica_is_still_open(program, tmp_path):
    paused = socket.create_server(("127.0.0.1", 0))
    was_given_up = []

    class Sibling(BaseHTTPRequestHandler):
        def do_GET(self):
            with paused.accept()[0] as first_call:
                hang_up = select.poll()
                hang_up.register(first_call, select.POLLRDHUP)
                was_given_up.append(bool(hang_up.poll(0)))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"snapshot": 1, "state": "published"}')

    (tmp_path / "token").write_text("a" * 32)
    (tmp_path / "token").chmod(0o600)
    with paused, HTTPServer(("127.0.0.1", 0), Sibling) as sibling:
        threading.Thread(target=sibling.handle_request, daemon=True).start()
        urls = ",".join(f"http://127.0.0.1:{each.getsockname()[1]}" for each in (paused, sibling.socket))
        result = program.run("status", urls, 1, "--wait", 60, "--json", "--token-file", tmp_path / "token")
    assert result.returncode == 0, result
    assert json.loads(result.stdout)["state"] == "published"
    assert was_given_up == [False]
