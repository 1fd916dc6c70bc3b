"""After `retire` and `renew --tokens`, a machine that has the retired key must be told no token."""

import shutil
import ssl
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlsplit

from deployment import Deployment
from open_bugs import open_bug, promised


@contextmanager
def serving_with(keys, port):
    """Gives the list of the Authorization headers that it is sent."""
    heard = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(self.headers.get("Authorization", ""))
            self.send_error(403)

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "replica-1.pem", keys / "replica-1.key")
    with HTTPServer(("127.0.0.1", port), Handler) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield heard
        server.shutdown()


@open_bug("retired-key-gets-the-new-token")
def test_a_command_refuses_a_retired_certificate(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        lost, center = federation.centers["area-1"][1], federation.center_folder("area-1")
        old_keys = shutil.copytree(center / "keys", tmp_path / "old-keys")
        program.succeed("retire", center, 1)
        program.succeed("renew", center, "--tokens")
        federation.kill(lost)

        port, token = urlsplit(lost.url).port, center / "keys/admin.token"
        with serving_with(old_keys, port) as heard:
            trust = "--authority", center / "keys/authority.pem"
            program.run("status", f"https://127.0.0.1:{port}", *trust, "--token-file", token)
        promised(f"Bearer {token.read_text().strip()}" not in heard, "the retired key was sent the new admin token")
