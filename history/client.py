"""HTTP calls that record themselves. None is repeated here: a repeat is a call of its own in the record."""

from __future__ import annotations

import json
import re
import ssl
import tomllib
from collections.abc import Iterator
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from history.record import Call, Recorder, now_s

PATHS = {
    "model": ("POST", "/v1/models"),
    "submit": ("PUT", "/v1/snapshots/{}"),
    "flawed submit": ("PUT", "/v1/snapshots/{}"),
    "state": ("GET", "/v1/snapshots/{}"),
    "latest": ("GET", "/v1/solutions/latest"),
    "solution": ("GET", "/v1/solutions/{}"),
    "contingencies": ("GET", "/v1/solutions/{}/contingencies"),
    "page": ("GET", "/v1/solutions/{}/contingencies"),
    "area": ("GET", "/v1/solutions/{}/area"),
    "trespass": ("GET", "/v1/solutions/{}/area"),
    "last state": ("GET", "/v1/solutions/{}/area"),
    "status": ("GET", "/v1/status"),
    "health": ("GET", "/v1/health"),
    "advise": ("PUT", "/v1/advisory"),
    "start study": ("POST", "/v1/studies"),
    "studies": ("GET", "/v1/studies"),
    "study": ("GET", "/v1/studies/{study}"),
    "study outages": ("GET", "/v1/studies/{study}/contingencies"),
}
LONG_ANSWERS = ("latest", "solution", "contingencies", "area", "last state")
EVENT_SILENCE_S = 15
"""Three of the stream's comment lines."""
LATE_COMMENT_S = 7
"""The promised 5 s, and two for a busy client."""


class Node:
    """One replica's HTTP port. Any thread may call."""

    def __init__(self, federation: Path, center: str, replica: int, url: str) -> None:
        self.center, self.replica = center, replica
        self.name = f"{center}/{replica}"
        self.final = False
        self.url, self._url = url, urlsplit(url)
        self._keys = federation / "centers" / center / "keys"
        self._token = self.saved_token("admin")
        self._trust = ssl.create_default_context(cafile=self._keys / "authority.pem")
        self._idle: list[HTTPConnection] = []

    def saved_token(self, role: str) -> str:
        return (self._keys / f"{role}.token").read_text().strip()

    def _headers(self, token: str = "") -> dict[str, str]:
        return {"Authorization": f"Bearer {token or self._token}"}

    def _connect(self, timeout_s: float) -> HTTPConnection:
        if self._url.scheme == "http":
            return HTTPConnection(self._url.netloc, timeout=timeout_s)
        return HTTPSConnection(self._url.netloc, timeout=timeout_s, context=self._trust)

    def _exchange(
        self, method: str, path: str, body: bytes | None, timeout_s: float, token: str = ""
    ) -> tuple[int, bytes]:
        try:
            connection = self._idle.pop()
        except IndexError:
            connection = self._connect(timeout_s)
        try:
            connection.timeout = timeout_s
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(method, path, body, self._headers(token))
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException) as error:
            connection.close()
            self._idle = []  # They lead to the same process, and would each cost a call.
            return 0, repr(error).encode()
        self._idle.append(connection)
        if response.status == 401 and not token:  # A replica takes renewed tokens from its next start.
            self._token = self.saved_token("admin")
        return response.status, content

    def is_healthy(self, timeout_s: float = 2) -> bool:
        return self._exchange("GET", "/v1/health", None, timeout_s)[0] == 200

    def status_of(self, path: str) -> int:
        """Of a read that is not recorded."""
        return self._exchange("GET", path, None, EVENT_SILENCE_S)[0]

    def call(
        self,
        recorder: Recorder,
        what: str,
        snapshot: int,
        timeout_s: float,
        query: dict[str, Any],
        body: bytes | None = None,
        recipe: dict[str, Any] | None = None,
        token: str = "",
    ) -> Call:
        """`recipe` is recorded in place of `body`."""
        method, path = PATHS[what]
        target = path.format(snapshot, **recipe or {}) + (f"?{urlencode(query)}" if query else "")
        call = Call(self.center, self.replica, what, snapshot, query | (recipe or {}), now_s(), final=self.final)
        call.status, content = self._exchange(method, target, body, timeout_s, token)
        call.end_s = now_s()
        if call.ok and what in LONG_ANSWERS:
            call.answer, rest = _set_apart(content)
            call.body = recorder.keep(rest)
            call.snapshot = snapshot or call.answer["snapshot"]
        else:
            call.answer = json.loads(content) if call.status else {"message": content.decode()}
        recorder.add(call)
        return call

    def events(self, recorder: Recorder, after: str) -> Iterator[Call | None]:
        """One stream, until it breaks. Gives None for a comment line, so that the caller can stop."""
        with suppress(OSError, HTTPException), closing(self._connect(EVENT_SILENCE_S)) as connection:
            start_s, event_id = now_s(), after
            connection.request("GET", "/v1/events", headers=self._headers() | {"Last-Event-ID": after})
            response = connection.getresponse()
            while response.status == 200 and (line := self._next_line(recorder, response)).endswith(b"\n"):
                if line.startswith(b"id:"):
                    event_id = line[3:].strip().decode()
                elif line.startswith(b"data:"):
                    state = json.loads(line[5:]) | {"id": event_id}
                    call = Call(self.center, self.replica, "event", state["snapshot"], {"after": after}, start_s)
                    call.end_s, call.status, call.answer, call.final = now_s(), 200, state, self.final
                    recorder.add(call)
                    after = event_id
                    yield call
                elif line.startswith(b":"):
                    yield None

    def _next_line(self, recorder: Recorder, stream: HTTPResponse) -> bytes:
        start_s = now_s()
        try:
            return stream.readline()
        finally:
            if now_s() - start_s > LATE_COMMENT_S:
                recorder.add(Call(self.center, self.replica, "silence", 0, {}, start_s, now_s()))


def _set_apart(content: bytes) -> tuple[dict[str, Any], bytes]:
    """Takes out what may differ between reads. Parsing megabytes here would hold up every other client."""
    members = {}
    for name in ("age_s", "possibly_stale", "snapshot"):
        if found := re.search(rb'"%b":([^,}]+)' % name.encode(), content):
            members[name] = json.loads(found[1])
            if name != "snapshot":
                content = content[: found.start(1)] + b"null" + content[found.end(1) :]
    return members, content


def read_nodes(federation: Path, lists: list[Path]) -> list[Node]:
    """From every machine's `nodes.json` or, given none, from the replicas' settings."""
    entries = [entry for path in lists for entry in json.loads(path.read_text())]
    urls = {(entry["center"], entry["replica"]): entry["url"] for entry in entries}
    for path in [] if lists else federation.glob("centers/*/replica-*.toml"):
        settings = tomllib.loads(path.read_text())
        scheme = "http" if settings["http"].startswith(("127.", "localhost:", "[::1]")) else "https"
        urls[settings["center"], settings["replica"]] = f"{scheme}://{settings['http']}"
    if not urls:
        raise FileNotFoundError(f"{federation} has no centers/NAME/replica-I.toml")
    return [Node(federation, center, replica, url) for (center, replica), url in sorted(urls.items())]
