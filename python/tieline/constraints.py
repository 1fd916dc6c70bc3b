"""A center's elements that are near or past a limit, their alarms, and a shift's handover."""

from __future__ import annotations

from dataclasses import dataclass, fields
from datetime import datetime
from typing import Any, Literal

import pandas as pd

from tieline.answers import Caution

_STATES = "base_value base_limit base_unit worst_value worst_limit worst_unit contingency center contingency_title"
_ROW = f"id kind element name label title place kv level unit {_STATES} stage outages pocket".split()
_PEAKS = ["peak_now", "peak_after_outage"]
_COURSE = ["alarm", "since", "raised_in", "times_raised", "returned_at", "why", "only_estimated", *_PEAKS]
_NUMBERS = dict.fromkeys(["kv", "base_value", "base_limit", "worst_value", "worst_limit"], "float64")
_COUNTS = ["element", "outages", "raised_in", "times_raised"]
_TIMES = ["since", "returned_at", "ended_at", "time"]


def _table(rows: list[Any], columns: list[str]) -> pd.DataFrame:
    frame = pd.DataFrame(rows, columns=columns, dtype=object)
    for name in columns:
        if name in _TIMES:
            frame[name] = pd.to_datetime(frame[name].map(pd.Timestamp), utc=True)
        elif name in _COUNTS:
            frame[name] = pd.array([row.get(name) for row in rows], dtype="Int64")
    return frame.astype({name: kind for name, kind in _NUMBERS.items() if name in columns}).infer_objects()


@dataclass(frozen=True, eq=False)
class Constraints:
    source: Literal["solution", "estimate"]
    snapshot: int
    absent: tuple[str, ...]
    """The centers that an estimate does without. Their outages are not studied."""
    age_s: float
    rows: pd.DataFrame
    """By `id`, the gravest first. Only the live list has the columns of alarms."""
    cautions: tuple[Caution, ...]
    risks: tuple[Caution, ...]
    """Outages that collapse this center, or lose load here."""
    turn: int | None = None
    """Of the live list, for `acknowledge`."""
    study: str | None = None
    """That an estimate is."""
    possibly_stale: bool = False
    warning_percent: float | None = None

    @classmethod
    def of(cls, answer: Any) -> Constraints:
        columns = _ROW + [*_COURSE, "note", "acknowledged_by"] * ("alarms" in answer)
        return cls(
            answer.get("source", "solution"),
            answer["snapshot"],
            tuple(answer.get("absent", ())),
            answer["age_s"],
            _table(answer["constraints"], columns).set_index("id"),
            Caution.all_of(answer) or (),
            Caution.all_of({"cautions": answer["risks"]}) or (),
            answer.get("turn"),
            answer.get("study"),
            answer["possibly_stale"],
            answer["warning_percent"],
        )


@dataclass(frozen=True)
class Acknowledged:
    """What became of each ID."""

    acknowledged: tuple[str, ...]
    raised_since: tuple[str, ...]
    """These still await it, since they were raised after the snapshot that was seen."""
    without_alarm: tuple[str, ...]

    @classmethod
    def of(cls, answers: list[Any]) -> Acknowledged:
        return cls(*(tuple(id_ for answer in answers for id_ in answer[each.name]) for each in fields(cls)))


@dataclass(frozen=True)
class Estimate:
    """An estimate of a snapshot that lacks a center has reached the live list. It is never a solution."""

    snapshot: int
    study: str
    measured_at: datetime
    absent: tuple[str, ...]
    now: int | None
    """This center's elements that it finds violated, like the next. None if it has failed."""
    after_outage: int | None
    raised: int
    """The alarms that it has raised."""
    cautions: tuple[Caution, ...] | None = None
    """None from a center that runs a release before 0.10.0."""

    @classmethod
    def of(cls, data: Any) -> Estimate:
        measured_at = pd.Timestamp(data["measured_at"]).to_pydatetime()
        counts = data["now"], data["after_outage"], data["raised"]
        return cls(data["snapshot"], data["study"], measured_at, tuple(data["absent"]), *counts, Caution.all_of(data))


@dataclass(frozen=True, eq=False)
class Handover:
    alarms: pd.DataFrame
    """Those that stand, or have ended since the shift began. An element may have had several."""
    acknowledgements: pd.DataFrame
    """Each with the `id` and `since` of its alarm."""
    incomplete_until: datetime | None = None
    """Alarms up to then may be missing, since not all solutions could be taken in."""

    @classmethod
    def of(cls, answer: Any) -> Handover:
        alarms = answer["alarms"]
        given = [alarm | each for alarm in alarms for each in alarm["acknowledgements"]]
        return cls(
            _table(alarms, ["id", "kind", "element", "title", "kv", *_COURSE, "duration_s", "ended_at"]),
            _table(given, ["id", "since", "title", "time", "by", "snapshot", "note"]),
            pd.Timestamp(until).to_pydatetime() if (until := answer.get("incomplete_until")) else None,
        )
