"""A client reads where its write stands at an upgraded replica, and then fails over to one of the last release."""

from contextlib import contextmanager
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from deployment import Deployment
from raw_calls import bearer
from studying import HEADER, done, tomorrow
from test_upgrade_from_release import released  # noqa: F401
from tiny import Network

import tieline


@contextmanager
def proxy_that_passes_only_reads(replica):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            answer = replica.succeed("GET", self.path)
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.body)

        def do_PUT(self):
            self.send_error(502)

        def do_DELETE(self):
            self.send_error(502)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}"
        proxy.shutdown()


@pytest.mark.parametrize("through", ["commands", "python"])
def test_the_old_replica_takes_the_write(program, released, tmp_path, through):  # noqa: F811
    federation = Deployment(released, Network().write(tmp_path / "study"), tmp_path)
    new, old, _ = federation.centers["area-2"]
    new.command[0] = str(program.path)
    with federation.running(), proxy_that_passes_only_reads(new) as url:
        federation.must_publish(1)
        old.succeed("PUT", "/v1/tokens/anna", b"a" * 32)
        (file := tmp_path / "rows.csv").write_text(f"{HEADER}bus,2,pd,110\n")
        writes = {
            ("forecast", tomorrow(), file): lambda at: at.studies.set_forecast(
                datetime.fromisoformat(tomorrow()), file
            ),
            ("advisory", "on"): lambda at: at.studies.advise_every_cycle(),
            ("token", "--withdraw", "anna"): lambda at: at.withdraw_token("anna"),
        }
        for (command, *words), write in writes.items():
            if through == "commands":
                program.succeed(command, f"{url},{old.url}", *words, "--token-file", old.folder / "keys/admin.token")
            else:
                with tieline.Client([url, old.url], old.token) as client:
                    write(client)

        assert round(done(old, snapshot=1, forecast_for=tomorrow())["ties"][0]["p_from_mw"]) == 110
        assert old.get("/v1/advisory")["every_cycle"]
        assert old.call("GET", "/metrics", headers=bearer("a" * 32)).status == 401
