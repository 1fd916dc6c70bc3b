from __future__ import annotations

import json
import os
import secrets
import time
import tomllib
import warnings
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import quote

import pandas as pd

from tieline import mat_file
from tieline.alarms import Alarms, Causes, solution_table, trend_table
from tieline.answers import COLUMNS, Area, LastState, Outcome, Registration, Solution, outage_table, own_keys
from tieline.constraints import Acknowledged, Constraints, Estimate, Handover
from tieline.frames import snapshot_text
from tieline.replicas import PAUSE_S, Refused, Replicas, TielineError, Unavailable, is_loopback
from tieline.studies import Studies

File = str | PathLike[str]
SolutionId = int | Literal["latest"]

MODEL_SILENCE_S = 60
RANKS_SILENCE_S = 15
LONGEST_PAGE = 1000


def _case_text(file: Path) -> str:
    content = file.read_bytes()
    if b"tieline model" in content[:4096].lower() and not mat_file.is_mat_file(content):
        return _outage_text(file)  # A named model, whose letters count too.
    # Old case files have Latin-1 letters in their comments.
    return mat_file.case_text(file) if mat_file.is_mat_file(content) else content.decode("utf-8", "replace")


def _outage_text(file: Path) -> str:
    if b"\0" in (content := file.read_bytes()):  # The center refuses it, and names its format.
        return content.decode("utf-8", "replace")
    try:
        return file.read_text("utf-8")
    except UnicodeDecodeError as error:  # Replacing letters could merge two names.
        error.add_note(f"Save {file} as UTF-8.")
        raise


def _read_token(file: Path) -> str:
    if os.name == "posix" and file.stat().st_mode & 0o077:
        raise PermissionError(f"{file} is open to other users of this machine; run: chmod 600 {file}")
    return file.read_text()


def _url(settings: dict[str, Any]) -> str:
    """A replica that listens at all addresses has a certificate only for its own host."""
    host, _, port = settings["http"].rpartition(":")
    if host in ("0.0.0.0", "[::]") and "address" in settings:
        return f"https://{settings['address'].rpartition(':')[0]}:{port}"
    return f"{'http' if is_loopback(f'http://{host}') else 'https'}://{host}:{port}"


def _urls(folder: Path, settings: list[dict[str, Any]]) -> list[str]:
    """Where `place` is run, the settings are ahead of the charter. On a replica's machine they fall behind it."""
    charter = folder / settings[0]["federation"]
    if (folder / "card.toml").exists() or not charter.exists():
        return [_url(each) for each in settings]
    cards = {card["name"]: card for card in tomllib.loads(charter.read_text("utf-8-sig"))["centers"]}
    by_index = {each["replica"]: each for each in settings}
    urls = []
    for index, address in enumerate(cards.get(settings[0]["center"], {}).get("replicas", [])):
        host, _, port = address.rpartition(":")
        is_current = index in by_index and by_index[index].get("address", address) == address
        http = by_index[index]["http"] if is_current else f"{host}:{int(port) + 1}"
        urls.append(_url({"http": http, "address": address}))
    return urls


def _stage(settled: bool) -> dict[str, str]:
    return {"stage": "settled"} if settled else {}


class Client:
    """One center, through any of its replicas. Use one per thread.

    A call moves to another replica when one is down, silent or catching up. It raises `Unavailable` after
    `patience_s`, and `Refused` when the center says no.
    """

    def __init__(
        self, urls: str | Sequence[str], token: str, *, authority: File | None = None, patience_s: float = 30
    ) -> None:
        """`authority` is the center's `authority.pem`, for HTTPS. Keep its `retirements.pem` in the same folder."""
        self._replicas = Replicas([urls] if isinstance(urls, str) else urls, token, authority, patience_s)
        self.studies = Studies(self._replicas)

    @classmethod
    def from_folder(
        cls, center: File, role: Literal["read", "submit", "admin"] = "submit", *, patience_s: float = 30
    ) -> Self:
        """Takes the addresses, token and authority from a center's folder, `FED/centers/NAME`."""
        folder = Path(center)
        settings = [tomllib.loads(file.read_text("utf-8-sig")) for file in sorted(folder.glob("replica-*.toml"))]
        if not settings:
            raise ValueError(f"{folder} is not a center's folder: it has no replica-I.toml")
        urls = _urls(folder, settings)
        token = _read_token(folder / settings[0]["tokens"][role])
        return cls(urls, token, authority=folder / "keys/authority.pem", patience_s=patience_s)

    def close(self) -> None:
        self._replicas.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def status(self) -> dict[str, Any]:
        return dict(self._replicas.get("/v1/status"))

    def register_model(self, case: File, contingencies: File | None = None, *, newest: bool = True) -> Registration:
        """Gives the model's version. Needs the admin token. Without a list, every single outage is studied.

        With `newest=False` the model is saved and can be used, but takes no other's place as the newest.
        """
        body = {"case": _case_text(Path(case)), "case_name": Path(case).name}
        if contingencies is not None:
            body |= {"contingencies": _outage_text(Path(contingencies)), "contingencies_name": Path(contingencies).name}
        # Every try has the same rank, so one that is given up and arrives late passes no later registration.
        place = {"rank": self._next_rank() if newest else None}
        answer = self._replicas.open(
            "POST", "/v1/models", place, body=json.dumps(body).encode(), silence_s=MODEL_SILENCE_S
        )
        saved = Registration.of(answer.json())
        for remark in saved.remarks:
            warnings.warn(f"{case}: {remark}", stacklevel=2)
        return saved

    def _next_rank(self) -> int:
        return int(self._replicas.open("GET", "/v1/models/ranks", silence_s=RANKS_SILENCE_S).json()["next_rank"])

    def submit(
        self,
        snapshot: int,
        readings: File | pd.DataFrame,
        *,
        measured_at: datetime,
        model_version: str | None = None,
        partial: bool = False,
        complete: bool = False,
    ) -> None:
        """Returns once a majority of the center's replicas has saved it. The same call again is harmless.

        `readings` is a snapshot file, or a DataFrame with its columns: table, element, field and value. Like
        the file it needs a row `end`, unless `complete` vouches that nothing was cut from it.
        """
        if measured_at.utcoffset() is None:
            raise ValueError("measured_at needs a time zone")
        body = snapshot_text(readings, complete) if isinstance(readings, pd.DataFrame) else Path(readings).read_bytes()
        parameters = {"measured_at": measured_at.isoformat(), "model_version": model_version}
        parameters["partial"] = "true" if partial else None
        self._replicas.open("PUT", f"/v1/snapshots/{snapshot:d}", parameters, body=body)

    def wait(self, snapshot: int, timeout_s: float = 60) -> Outcome:
        """The outcome, published or incomplete. Raises TimeoutError if there is none in time."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                # Short waits, so that a paused replica is soon left for another.
                outcome = Outcome.of(self._replicas.get(f"/v1/snapshots/{snapshot:d}", wait=min(1, timeout_s)))
                if outcome.state != "pending":
                    return outcome
                cause = f"it waits for {', '.join(outcome.missing_areas) or 'the solve'}"
            except Refused as refusal:
                if refusal.error != "not_found":
                    raise
                cause = str(refusal)
            except Unavailable:
                if time.monotonic() >= deadline:
                    raise
                time.sleep(PAUSE_S)
                continue
            if time.monotonic() >= deadline:
                raise TimeoutError(f"snapshot {snapshot} has no outcome after {timeout_s} s: {cause}")
            self._replicas.turn_to_sibling()

    def events(self, after: str | Literal[0] | None = None, *, alarms: bool = False) -> Iterator[Outcome]:
        """Every outcome from this call on, or after the event `after`; 0 gives all. None is skipped or repeated."""
        start = self.status()["event_id"] if after is None else str(after)
        return (Outcome.of(data, event_id) for event_id, data in self._replicas.events(start, alarms))

    def estimates(self) -> Iterator[Estimate]:
        """The estimate that the live list has now, if any, and each later one. A failing replica may skip some."""
        seen = set()
        for _, data in self._replicas.events(self.status()["event_id"], estimates=True):
            if data.get("source") == "estimate" and data["study"] not in seen:
                seen.add(data["study"])
                yield Estimate.of(data)

    def constraints(self, snapshot: SolutionId | None = None) -> Constraints:
        """The live list with its alarms, which may be of an estimate. Or else those of one solution."""
        path = "/v1/constraints" if snapshot is None else f"/v1/solutions/{snapshot}/constraints"
        return Constraints.of(self._replicas.get(path))

    def acknowledge(
        self,
        ids: str | Iterable[str],
        *,
        snapshot: int,
        note: str | None = None,
        solved: bool = False,
        turn: int | None = None,
    ) -> Acknowledged:
        """`snapshot` and `turn` are those of the list that was seen. One ID that is not covered raises `Refused`.

        Without `turn`, the first list of that snapshot counts as seen, or if `solved` the first of its solution.
        """
        body: dict[str, Any] = {"snapshot": int(snapshot), "note": note} | ({"study": None} if solved else {})
        if turn is not None:
            body["turn"] = int(turn)

        def send(path: str, **more: Any) -> Any:
            return self._replicas.open("PUT", f"/v1/constraints/{path}", body=json.dumps(body | more).encode()).json()

        if isinstance(ids, str):
            return Acknowledged.of([send(f"{quote(ids, safe='')}/acknowledgement")])
        listed, most = list(ids), 10_000  # A body has a limit.
        parts = [listed[first : first + most] for first in range(0, len(listed) or 1, most)]
        return Acknowledged.of([send("acknowledgement", constraints=part) for part in parts])

    def handover(self, since: datetime) -> Handover:
        """What was raised in a shift or stands from before it, for how long, and who acknowledged it."""
        if since.utcoffset() is None:
            raise ValueError("since needs a time zone")
        return Handover.of(self._replicas.get("/v1/constraints/handover", since=since.isoformat()))

    def solution(self, snapshot: SolutionId = "latest") -> Solution:
        return Solution.of(self._replicas.get(f"/v1/solutions/{snapshot}"))

    def contingencies(self, snapshot: SolutionId = "latest", *, settled: bool = False) -> pd.DataFrame:
        """Every center's outages, by key. Its `attrs` have the solution's `snapshot` and `age_s`."""
        answer = self._replicas.get(f"/v1/solutions/{snapshot}/contingencies", **_stage(settled))
        outages = outage_table(answer["contingencies"])
        outages.attrs.update(snapshot=answer["snapshot"], age_s=answer["age_s"])
        return outages

    def area(self, snapshot: SolutionId = "latest", contingency: str | None = None, *, settled: bool = False) -> Area:
        """This center's base case, or its state after an outage: one of its own by name, or any by key.

        With `settled`, outages are as they end once taps, shunts and triggered schemes have acted.
        """
        return Area.of(self._area(snapshot, contingency, **_stage(settled)))

    def last_state(self, snapshot: SolutionId, contingency: str, *, settled: bool = False) -> LastState:
        """The last state that held on the way to a collapse, named as for `area`. Any other outage is refused."""
        return LastState.of(self._area(snapshot, contingency, last_state="true", **_stage(settled)))

    def alarms(self, snapshot: SolutionId = "latest", *, since: int | None = None, settled: bool = False) -> Alarms:
        """This center's violations against the solution before, or against the solution `since`."""
        answer = self._replicas.get(f"/v1/solutions/{snapshot}/alarms", since=since, **_stage(settled))
        return Alarms.of(answer, self._area(answer["snapshot"], None, lists="contingencies"))

    def causes(self, snapshot: SolutionId = "latest", *, names: bool = False, settled: bool = False) -> Causes:
        """Whose outages endanger this center. With `names`, the notices name its equipment."""
        answer = self._replicas.get(f"/v1/solutions/{snapshot}/causes", names=str(names).lower(), **_stage(settled))
        return Causes.of(answer, self._area(answer["snapshot"], None, lists="contingencies"))

    def solutions(
        self, count: int = 100, *, before: int | None = None, until: datetime | None = None, alarms: bool = False
    ) -> pd.DataFrame:
        """The last `count` with a lower ID than `before`, and measured by `until`. The newest comes first."""
        rows = self._pages("/v1/solutions", "solutions", count, before, until, alarms="true" if alarms else None)
        return solution_table(rows, alarms)

    def trend(
        self,
        *,
        branch: int | str | None = None,
        bus: int | str | None = None,
        count: int = 100,
        before: int | None = None,
        until: datetime | None = None,
    ) -> pd.DataFrame:
        """A branch's loading in percent, or a bus's voltage in pu, in the solutions that `solutions` would list."""
        points = self._pages("/v1/trend", "points", count, before, until, branch=branch, bus=bus)
        if {point.get("in_model") for point in points} - {None} == {False}:
            element = f'branch "{branch}"' if bus is None else f'bus "{bus}"'
            raise Refused(404, "not_found", f"this center has no {element} in these {len(points)} solutions")
        return trend_table(points)

    def add_token(self, name: str, role: Literal["read", "submit", "admin"] = "read") -> str:
        """Gives a new token, which cannot be shown again. Like the next two, it needs the admin token."""
        token = secrets.token_hex(32)
        self._replicas.open("PUT", f"/v1/tokens/{quote(name, safe='')}", {"role": role}, body=token.encode())
        return token

    def withdraw_token(self, name: str) -> None:
        # Every try names the tokens that are meant, so one that is given up and arrives late ends no later token.
        path, give_up = f"/v1/tokens/{quote(name, safe='')}", time.monotonic() + self._replicas.patience_s
        ids, possibly_stale = self._present_ids(name)
        while possibly_stale:
            with suppress(TielineError):  # It ends at least at the replicas in reach.
                self._replicas.open("DELETE", path, {"only": ids}, once=True)
            if time.monotonic() > give_up:
                raise Unavailable("no majority of this center's replicas has saved the withdrawal; make it again")
            time.sleep(PAUSE_S)
            self._replicas.turn_to_sibling()
            ids, possibly_stale = self._present_ids(name)
        self._replicas.open("DELETE", path, {"only": ids})

    def _present_ids(self, name: str) -> tuple[str, bool]:
        """Also whether the list may be stale."""
        listed = self._replicas.open("GET", "/v1/tokens", {"allow_stale": "true"}).json()
        named = [token for token in listed["tokens"] if token["name"] == name.lower()]
        meant = [token for token in named if not token["withdrawn_at"]] or named[-1:]
        return ",".join(token["id"] for token in meant), listed["possibly_stale"]

    def tokens(self) -> pd.DataFrame:
        return pd.DataFrame(self._replicas.get("/v1/tokens")["tokens"], columns=COLUMNS["tokens"].split())

    def audit(
        self,
        count: int = 100,
        *,
        name: str | None = None,
        subject: str | None = None,
        before: datetime | None = None,
        days: int | None = None,
    ) -> pd.DataFrame:
        """Every call but reads, newest first. Its `attrs` say whether it is known to be `complete`."""
        end = before.isoformat() if before else None
        rows: list[Any] = []
        answer: dict[str, Any] = {}
        while not answer or answer.get("resume"):
            limit, after = count - len(rows), answer.get("resume")
            answer = self._replicas.get(
                "/v1/audit", limit=limit, name=name, subject=subject, before=end, days=days, after=after
            )
            rows += answer["entries"]
        entries = pd.DataFrame(rows, columns=COLUMNS["audit"].split())
        entries["time"] = pd.to_datetime(entries["time"], utc=True)
        entries.attrs["complete"] = answer["complete"]
        return entries

    def _pages(
        self, path: str, name: str, count: int, before: int | None, until: datetime | None, **more: str | int | None
    ) -> list[Any]:
        rows: list[Any] = []
        while len(rows) < count:
            limit, end = min(count - len(rows), LONGEST_PAGE), until.isoformat() if until else None
            page = self._replicas.get(path, limit=limit, before=before, until=end, **more)
            rows += page[name]
            if (before := page["next"]) is None:
                break
        return rows

    def _area(self, snapshot: SolutionId, contingency: str | None, **more: str) -> Any:
        if contingency is not None:
            outline = self._replicas.get(f"/v1/solutions/{snapshot}/area", lists="contingencies")
            snapshot, contingency = outline["snapshot"], own_keys(outline).get(contingency, contingency)
        return self._replicas.get(f"/v1/solutions/{snapshot}/area", contingency=contingency, **more)
