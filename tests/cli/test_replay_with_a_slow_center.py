"""`replay` hears out every center that has taken the snapshot."""

import re
import shutil
import threading
import time
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from steps import with_load_in_kilowatts

from harness.federation import split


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
