"""A stand-in for a replica, with one answer to every call."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import count
from threading import Thread


@contextmanager
def replica_answering(status: int, body: bytes, hang_ups: int = 0) -> Iterator[str]:
    """Gives its URL. It leaves the first `hang_ups` calls without an answer."""
    calls = count()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if next(calls) < hang_ups:
                return
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        def do_PUT(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
