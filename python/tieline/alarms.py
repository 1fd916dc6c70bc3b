"""A center's violations against an earlier solution's and by their causes, and lists over many solutions."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import pandas as pd

from tieline.answers import AlarmSummary, Caution, table, with_outage_names

_COUNTS = ["new", "standing", "cleared", "unknown", "worst_loading_percent"]
_ALARM_COLUMNS = [
    *(f"{part}_{count}" for part in ("base_case", "after_outages") for count in _COUNTS),
    *("compared_with", "new_elements", "new_losses", "no_solution", "smallest_margin", "fit_status", "cautions"),
]


@dataclass(frozen=True, eq=False)
class Alarms:
    snapshot: int
    age_s: float
    summary: AlarmSummary
    violations: pd.DataFrame
    """As an area's, with `alarm`. One that is `cleared` or `unknown` has the earlier solution's values."""
    unlisted: int
    """The violations after outages, if they are too many to list."""

    @classmethod
    def of(cls, answer: Any, area: Any) -> Alarms:
        violations = with_outage_names(table("alarms", answer["violations"]), area)
        summary = AlarmSummary.of(answer["alarms"])
        return cls(answer["snapshot"], answer["age_s"], summary, violations, answer["unlisted"])


@dataclass(frozen=True, eq=False)
class Causes:
    """What outages do to this center. Their owners cannot see that."""

    snapshot: int
    age_s: float
    owners: pd.DataFrame
    """By center, the gravest first: the counts of `outages` and `violations`."""
    outages: pd.DataFrame
    """Each with its worst violation here, the load that it darkens, and the `margin` if buses here collapse."""
    notices: dict[str, str]
    """By center, a text for its staff. Nothing sends it."""
    cautions: tuple[Caution, ...] | None
    """They tell of outages without a solution, whose effect here is not known."""

    @classmethod
    def of(cls, answer: Any, area: Any) -> Causes:
        causes = answer["causes"]
        effects = [
            (effect["worst"] or {}) | effect | {"center": cause["center"]}
            for cause in causes
            for effect in cause["effects"]
        ]
        return cls(
            answer["snapshot"],
            answer["age_s"],
            table("owners", causes).set_index("center"),
            with_outage_names(table("effects", effects), area),
            {cause["center"]: cause["notice"] for cause in causes if cause["notice"]},
            Caution.all_of(answer),
        )


def _by_snapshot(rows: pd.DataFrame, columns: list[str]) -> pd.DataFrame:
    frame = rows.reindex(columns=["snapshot", "measured_at", *columns]).set_index("snapshot")
    return frame.assign(measured_at=pd.to_datetime(frame["measured_at"].map(pd.Timestamp), utc=True))


def solution_table(rows: list[Any], with_alarms: bool) -> pd.DataFrame:
    flat = pd.json_normalize([row | (row.get("alarms") or {}) for row in rows], sep="_")
    summaries = [row.get("alarms") or {} for row in rows]
    flat["compared_with"] = pd.array([summary.get("compared_with") for summary in summaries], dtype="Int64")
    flat["cautions"] = pd.Series([Caution.all_of(summary) for summary in summaries], dtype=object)
    return _by_snapshot(flat, ["age_s", "digest", "model_version", "partial", *(_ALARM_COLUMNS * with_alarms)])


def trend_table(rows: list[Any]) -> pd.DataFrame:
    frame = _by_snapshot(
        pd.DataFrame(rows), ["read", "value", "after_outage", "contingency", "center", "in_model", "stage"]
    )
    return frame.astype({"value": float, "after_outage": float})
