"""HTTP calls to whichever of a center's replicas answers."""

from __future__ import annotations

import ipaddress
import json
import time
from collections.abc import Iterator, Mapping, Sequence
from os import PathLike
from typing import Any

import httpx

from tieline.retirements import refusing_retired_keys

TRANSIENT = (502, 503, 504, 507)
"""502 and 504 are a proxy's words for a replica that gave no answer."""
UNAUTHORIZED = 401
PAUSE_S = 0.2
LONGEST_SILENCE_S = 15
"""A replica sends a heartbeat every 5 s, so a stream this quiet comes from a paused or unreachable one."""


class TielineError(Exception):
    pass


class Refused(TielineError):
    """The center answered, and the same call would fail again."""

    def __init__(self, status: int, error: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.error = error


class Unavailable(TielineError):
    """No replica served in time. A submission may or may not have been saved, and can be sent again."""


def is_loopback(url: str) -> bool:
    host = httpx.URL(url).host
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def _checked(url: str) -> str:
    if not url.startswith("https://") and not (url.startswith("http://") and is_loopback(url)):
        raise ValueError(f"{url} must start with https://, since the token would travel in the clear")
    return url.rstrip("/")


def _refusal(response: httpx.Response) -> Refused:
    try:
        answer = response.json()
        return Refused(response.status_code, answer["error"], answer["message"])
    except (ValueError, KeyError, TypeError):
        return Refused(response.status_code, "unknown", f"{response.url} gave HTTP status {response.status_code}")


def _is_one_replicas_word(response: httpx.Response) -> bool:
    """New tokens reach the replicas one restart at a time, and one replica's clock may be wrong."""
    try:
        return response.status_code == UNAUTHORIZED or response.json()["ask_sibling"] is True
    except (ValueError, KeyError, TypeError):
        return False


class Replicas:
    def __init__(
        self, urls: Sequence[str], token: str, authority: str | PathLike[str] | None, patience_s: float
    ) -> None:
        if not urls:
            raise ValueError("a center has at least one replica")
        self._urls = [_checked(url) for url in urls]
        self.patience_s = patience_s
        # A proxy from the environment would see the token and the model.
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token.strip()}"},
            verify=refusing_retired_keys(authority),
            trust_env=False,
        )

    def close(self) -> None:
        self._http.close()

    def open(
        self,
        method: str,
        path: str,
        parameters: Mapping[str, str | float | None] | None = None,
        *,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        silence_s: float = 5,
        stream: bool = False,
        once: bool = False,
    ) -> httpx.Response:
        """Tries every replica at least once, starting with the last that answered, until the patience runs out."""
        given = {name: value for name, value in (parameters or {}).items() if value is not None}
        timeout = httpx.Timeout(silence_s, connect=3)
        deadline = time.monotonic() + (0 if once else self.patience_s)

        def send(url: str) -> httpx.Response:
            request = self._http.build_request(
                method, url + path, params=given, content=body, headers=headers, timeout=timeout
            )
            return self._http.send(request, stream=stream)

        while True:
            causes, refusals = [], []
            for url in list(self._urls):
                try:
                    response = send(url)
                    if response.is_success:
                        return response
                    response.read()
                    refusals.append(_refusal(response))
                    if response.status_code not in TRANSIENT and not _is_one_replicas_word(response):
                        raise refusals[-1]
                    causes.append(f"{url}: {refusals[-1]}")
                except httpx.TransportError as error:
                    causes.append(f"{url}: {error}")
                self._demote(url)
            is_late = time.monotonic() >= deadline
            # Siblings that are restarting may yet serve what a minority refuses.
            is_final = is_late or 2 * len(refusals) > len(self._urls)
            if refusals and is_final and all(refusal.status not in TRANSIENT for refusal in refusals):
                raise refusals[0]
            if is_late:
                raise Unavailable("; ".join(causes))
            time.sleep(PAUSE_S)

    def get(self, path: str, **parameters: str | float | None) -> Any:
        return self.open("GET", path, parameters).json()

    def events(self, after: str, alarms: bool = False, estimates: bool = False) -> Iterator[tuple[str, Any]]:
        """The ID and data of each event after `after`, resumed at another replica whenever a stream ends."""
        while True:
            headers = {"Last-Event-ID": after}
            wanted = {"alarms": "true" if alarms else None, "estimates": "true" if estimates else None}
            response = self.open("GET", "/v1/events", wanted, headers=headers, silence_s=LONGEST_SILENCE_S, stream=True)
            serving = self._urls[0]
            try:
                for event in _whole_events(response):
                    after = event.get("id", after)
                    yield after, json.loads(event["data"])
            except httpx.TransportError:
                pass
            finally:
                response.close()
            self._demote(serving)
            time.sleep(PAUSE_S)

    def turn_to_sibling(self) -> None:
        """For a wait that has brought no news. A replica that is cut off may answer, and never have any."""
        self._demote(self._urls[0])

    def _demote(self, url: str) -> None:
        self._urls = sorted(self._urls, key=lambda each: each == url)


def _lines(response: httpx.Response) -> Iterator[str]:
    """httpx would also end a line at letters that a label may have."""
    rest = b""
    for piece in response.iter_bytes():
        *whole, rest = (rest + piece).split(b"\n")
        yield from (line.decode() for line in whole)


def _whole_events(response: httpx.Response) -> Iterator[dict[str, str]]:
    """An event counts only once its blank line has come, so one that is cut off is asked for again."""
    fields: dict[str, str] = {}
    for line in _lines(response):
        if line.strip():
            name, _, value = line.partition(":")
            fields[name] = value.strip()
        else:
            if "data" in fields:
                yield fields
            fields = {}
