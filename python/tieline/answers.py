"""The API's answers as typed values. A table has its columns even when it has no rows."""

from __future__ import annotations

from dataclasses import dataclass, fields
from datetime import datetime
from typing import Any, Literal

import pandas as pd

_BRANCH = "name label from_bus to_bus from_name to_name"
COLUMNS = {
    "areas": "center model_version measured_at partial",
    "tie_flows": "id from_center to_center p_from_mw q_from_mvar p_to_mw q_to_mvar mismatch_pu from_closed to_closed "
    "energised base_limit_mva outage_limit_mva unsolved",
    "outages": "key center status reason margin unstudied islanding max_tie_mismatch_pu overloaded_ties connected "
    "hurried",
    "buses": "bus vm_pu va_deg name label voltage_level substation",
    "generators": "element p_mw q_mvar name label",
    "branches": f"element p_from_mw q_from_mvar p_to_mw q_to_mvar {_BRANCH} limit unit loading_percent",
    "ties": f"id p_mw q_mvar element {_BRANCH} limit unit loading_percent",
    "dc_terminals": "line bus running p_mw q_mvar name label peer",
    "islands": "centers status reason ties",
    "violations": f"contingency center kind element value base_value limit standing unit {_BRANCH} "
    "end limit_name limit_duration_s allowed_s limit_element limit_label voltage_level substation",
    "losses": "contingency center lost_load_mw dark_buses lost_generation_mw",
    "no_solution": "contingency center reason margin unstudied hurried",
    "unconnected": "contingency center",
    "devices": "kind element position base_position status value low high unit name label",
    "moves": "contingency center kind element position base_position hunting name label",
    "measurements": "table element field measured solved difference tolerance unit fits name label",
    "tokens": "name role added_at withdrawn_at",
    "audit": "time name role replica subject call status result",
    "owners": "center outages violations",
    "effects": "contingency center violations lost_load_mw margin kind element value base_value limit unit name label",
    "gave_way": "contingency center margin bus vm_pu base_vm_pu name label",
}
COLUMNS["alarms"] = f"{COLUMNS['violations']} alarm why"


_NAMES = {"name", "label", "voltage_level", "substation", "from_name", "to_name"}
_NAMES |= {"limit_name", "limit_element", "limit_label"}
"""Columns that a table has only if the model fills them."""


def table(kind: str, rows: list[Any]) -> pd.DataFrame:
    columns = [name for name in COLUMNS[kind].split() if name not in _NAMES or any(name in row for row in rows)]
    frame = pd.DataFrame(rows, columns=columns)
    if "hurried" in frame:
        frame["hurried"] = [row.get("hurried", False) for row in rows]
    return frame.astype({"margin": float}) if "margin" in frame else frame


def outage_table(rows: list[Any]) -> pd.DataFrame:
    """By key. Where the answer has both stages, the settled verdict stands beside the instant one."""
    outages = table("outages", rows)
    if any("settled" in row for row in rows):
        settled = table("outages", [row.get("settled", row) for row in rows])
        outages = outages.join(settled[["status", "reason", "margin"]].add_prefix("settled_"))
    return outages.set_index("key")


def own_keys(area: Any) -> dict[str, str]:
    """The keys of this center's outages, by name."""
    return {outage["id"]: outage["key"] for outage in area["contingencies"]}


@dataclass(frozen=True)
class Fit:
    """A base case against the measurements in this center's snapshot."""

    status: Literal["unchecked", "fits", "differs", "unbalanced"] = "unchecked"
    measurements: int = 0
    differing: int = 0
    imbalance_mw: float | None = None
    """What this center's loads and outputs would export, less what it measures on its ties."""
    warning: str | None = None

    @classmethod
    def of(cls, answer: Any) -> Fit:
        return cls(*(answer["fit"][each.name] for each in fields(cls))) if "fit" in answer else cls()


@dataclass(frozen=True)
class Caution:
    """Something that is wrong besides the listed violations, in either stage."""

    kind: str
    level: Literal["alarm", "caution"]
    count: int
    message: str

    @classmethod
    def all_of(cls, answer: Any) -> tuple[Caution, ...] | None:
        """None from a center that runs a release before 0.8.0."""
        if "cautions" not in answer:
            return None
        return tuple(cls(*(row[each.name] for each in fields(cls))) for row in answer["cautions"])


@dataclass(frozen=True)
class AlarmCounts:
    new: int
    standing: int
    cleared: int
    unknown: int
    """No longer listed, but not shown to be gone."""
    worst_loading_percent: float | None


@dataclass(frozen=True)
class AlarmSummary:
    """One center's violations against those of the solution `compared_with`. Without one, all are new."""

    compared_with: int | None
    base_case: AlarmCounts
    after_outages: AlarmCounts
    new_elements: int
    new_losses: int
    """Outages that lose load here which they did not before."""
    no_solution: int
    """Of its own outages."""
    smallest_margin: float | None
    fit: Fit
    cautions: tuple[Caution, ...] | None

    @classmethod
    def of(cls, answer: Any) -> AlarmSummary:
        parts = {
            part: AlarmCounts(*(answer[part][each.name] for each in fields(AlarmCounts)))
            for part in ("base_case", "after_outages")
        }
        members = answer | parts | {"fit": Fit.of(answer), "cautions": Caution.all_of(answer)}
        return cls(*(members[each.name] for each in fields(cls)))


@dataclass(frozen=True)
class Outcome:
    snapshot: int
    state: Literal["pending", "published", "incomplete"]
    reason: str | None
    missing_areas: tuple[str, ...]
    disputed_ties: tuple[int, ...]
    event_id: str | None = None
    """Set on an event. `Client.events(after=event_id)` resumes from it."""
    suspect_areas: tuple[str, ...] = ()
    """The centers whose data kept it from publishing."""
    where_to_look: str | None = None
    """From `Client.wait`, if this center is a suspect: its own buses and readings, in words."""
    suspect_buses: tuple[int, ...] = ()
    """The same buses, the likeliest first."""
    unfinished: Literal["submissions", "base_case", "outages", "sealing", "decision"] | None = None
    """Of a late snapshot, like the next."""
    unfinished_areas: tuple[str, ...] = ()
    disputed_dc_lines: tuple[int, ...] = ()
    overdue: bool = False
    """Past its deadline with no word from the ledger."""
    alarms: AlarmSummary | None = None
    """On a solution's event, if `Client.events` was asked for them."""

    @property
    def published(self) -> bool:
        return self.state == "published"

    @property
    def provisional(self) -> bool:
        """This center has refused it alone, and may itself be the one cut off. It stays refused, but the ledger may
        record another `reason` and other `missing_areas`."""
        return self.state == "incomplete" and self.overdue

    @classmethod
    def of(cls, answer: Any, event_id: str | None = None) -> Outcome:
        missing, disputed = tuple(answer["missing_areas"]), tuple(answer["disputed_ties"])
        look, unfinished = answer["where_to_look"] or {}, answer["unfinished"] or {}
        return cls(
            answer["snapshot"],
            answer["state"],
            answer["reason"],
            missing,
            disputed,
            event_id,
            suspect_areas=tuple(answer["suspect_areas"]),
            where_to_look=look.get("message"),
            suspect_buses=tuple(look.get("buses", ())),
            unfinished=unfinished.get("stage"),
            unfinished_areas=tuple(unfinished.get("areas", ())),
            disputed_dc_lines=tuple(answer["disputed_dc_lines"]),
            overdue=answer["overdue"],
            alarms=AlarmSummary.of(answer["alarms"]) if answer.get("alarms") else None,
        )


class Registration(str):
    """A model's version, which also tells what the center took and how it differs from the model before."""

    new: bool
    compared_with: str | None
    tables: pd.DataFrame
    """By table: `rows`, and how many were `added`, `removed` and `changed`."""
    remarks: list[str]

    @classmethod
    def of(cls, answer: Any) -> Registration:
        saved = cls(answer["model_version"])
        saved.new, saved.compared_with, saved.remarks = answer["new"], answer["compared_with"], answer["remarks"]
        rows = {name: {"rows": count} | answer["changes"][name] for name, count in answer["counts"].items()}
        saved.tables = pd.DataFrame.from_dict(rows, orient="index")
        return saved


@dataclass(frozen=True, eq=False)
class Solution:
    """The public part, which is the same at every center."""

    snapshot: int
    digest: str
    measured_at: datetime
    age_s: float
    contingency_counts: dict[str, int | None]
    smallest_margin: float | None
    """Among the collapses, if there are any."""
    areas: pd.DataFrame
    ties: pd.DataFrame
    islands: pd.DataFrame
    """Each that has a tie or holds a center's main part. More than one means that the interconnection is split."""
    settled_counts: dict[str, int | None] | None
    """As `contingency_counts` once the devices have settled, if the federation has that setting."""

    @classmethod
    def of(cls, answer: Any) -> Solution:
        solution = answer["solution"]
        return cls(
            snapshot=solution["snapshot"],
            digest=solution["digest"],
            measured_at=datetime.fromisoformat(solution["measured_at"]),
            age_s=answer["age_s"],
            contingency_counts=solution["contingencies"],
            settled_counts=solution.get("settled"),
            smallest_margin=solution["smallest_margin"],
            areas=table("areas", solution["areas"]),
            ties=table("tie_flows", solution["ties"]).set_index("id"),
            islands=table("islands", solution["islands"]),
        )


def _with_numbers(state: pd.DataFrame) -> pd.DataFrame:
    kinds = {name: "Int64" if name in ("element", "from_bus", "to_bus") else "float64" for name in state.columns}
    return state.astype({name: kind for name, kind in kinds.items() if name not in _NAMES and name != "unit"})


def _state_tables(answer: Any) -> dict[str, pd.DataFrame]:
    tables = {kind: table(kind, answer[kind]) for kind in ("buses", "generators", "branches", "ties")}
    return {kind: _with_numbers(state.set_index(state.columns[0])) for kind, state in tables.items()}


def with_outage_names(frame: pd.DataFrame, area: Any) -> pd.DataFrame:
    names = {key: name for name, key in own_keys(area).items()}
    named = frame.rename(columns={"name": "element_name"})
    named.insert(1, "name", frame["contingency"].map(names.get))
    return named


def _outage_tables(answer: Any, *kinds: str) -> dict[str, pd.DataFrame]:
    lists = answer | {"gave_way": [outage | bus for outage in answer["no_solution"] for bus in outage["gave_way"]]}
    return {kind: with_outage_names(table(kind, lists[kind]), answer) for kind in kinds}


@dataclass(frozen=True, eq=False)
class Area:
    """This center's part. In the tables about outages, `name` is that of an outage of its own."""

    snapshot: int
    age_s: float
    lost_load_mw: float
    lost_generation_mw: float
    slack_mw: float
    unrated_branches: int
    """No violation can name these."""
    buses: pd.DataFrame
    generators: pd.DataFrame
    branches: pd.DataFrame
    ties: pd.DataFrame
    violations: pd.DataFrame
    losses: pd.DataFrame
    no_solution: pd.DataFrame
    """Of every center, the smallest margin first."""
    gave_way: pd.DataFrame
    """For each collapse in that order, this center's buses whose voltage runs away, the fastest first."""
    dc_terminals: pd.DataFrame
    unsolved_buses: tuple[int, ...]
    """Their island has no solution, so nothing is known of them."""
    unsolved_load_mw: float
    unconnected: pd.DataFrame
    """Every center's solved outages whose state is not on the curve from the base case, so that others may exist."""
    connected: bool | None
    """After an outage: whether this state is on that curve."""
    devices: pd.DataFrame
    """The regulating taps and shunts, and the schemes that have a trigger, in the state shown."""
    moves: pd.DataFrame
    """What each outage does to them."""
    fit: Fit
    measurements: pd.DataFrame
    """The snapshot's, against the base case. The furthest come first."""
    cautions: tuple[Caution, ...] | None

    @classmethod
    def of(cls, answer: Any) -> Area:
        answer = {"devices": [], "moves": []} | answer  # A center may still run a release without them.
        about_outages = ("violations", "losses", "no_solution", "gave_way", "unconnected", "moves")
        tables = _state_tables(answer) | _outage_tables(answer, *about_outages)
        figures = (
            "snapshot",
            "age_s",
            "lost_load_mw",
            "lost_generation_mw",
            "unsolved_load_mw",
            "slack_mw",
            "unrated_branches",
            "connected",
        )
        return cls(
            **{name: answer[name] for name in figures},
            **tables,
            dc_terminals=table("dc_terminals", answer["dc_terminals"]),
            devices=table("devices", answer["devices"]),
            fit=Fit.of(answer),
            cautions=Caution.all_of(answer),
            measurements=table("measurements", answer.get("measurements", [])),
            unsolved_buses=tuple(row["bus"] for row in answer["unsolved_buses"]),
        )


@dataclass(frozen=True, eq=False)
class LastState:
    """This center in the last state that held on the way to a collapse. It is not a state after the outage."""

    snapshot: int
    age_s: float
    share: float
    """How much of the outage this state has, from 0 to 1."""
    buses: pd.DataFrame
    generators: pd.DataFrame
    branches: pd.DataFrame
    ties: pd.DataFrame
    gave_way: pd.DataFrame
    dc_terminals: pd.DataFrame

    @classmethod
    def of(cls, answer: Any) -> LastState:
        tables = _state_tables(answer) | _outage_tables(answer, "gave_way")
        tables["dc_terminals"] = table("dc_terminals", answer["dc_terminals"])
        return cls(answer["snapshot"], answer["age_s"], answer["share"], **tables)
