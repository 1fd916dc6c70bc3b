"""What-if, look-ahead, shared and advisory studies, and relief. None is ever a solution."""

from __future__ import annotations

import io
import json
import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime
from os import PathLike
from pathlib import Path
from typing import Any, Literal, TypeAlias
from urllib.parse import quote

import pandas as pd

from tieline.answers import Area, Caution, outage_table, own_keys, table, with_outage_names
from tieline.frames import snapshot_text
from tieline.replicas import Replicas, TielineError

Rows: TypeAlias = str | PathLike[str] | pd.DataFrame
"""A file like a snapshot's, or a DataFrame with its columns. It needs no row `end`."""

SILENCE_S = 15
LISTED = (
    "study asked_at snapshot state reason advisory absent equivalent_age_s forecast_for automatic has_changes"
    " asker title with changed_by has_relief"
)


class StudyFailed(TielineError):
    def __init__(self, answer: Any) -> None:
        super().__init__(f"study {answer['study']} has failed: {answer['message']}")
        self.reason: str = answer["reason"]
        self.centers: tuple[str, ...] = tuple(answer["failed_at"])


@dataclass(frozen=True, eq=False)
class Marks:
    """What every view of a study says."""

    study: str
    advisory: bool
    """Some centers are absent, so all results are estimates."""
    equivalent_age_s: dict[str, float]
    """By absent center."""
    not_assessed: tuple[str, ...] | None
    """The other centers. Their violations and lost load are in no view, and the study may give them new ones."""
    scope: str
    """The same, as a sentence for people."""
    asker: str | None
    title: str | None
    """If it is shared."""
    changed_by: tuple[str, ...]
    """The centers whose changes are applied."""

    @property
    def absent(self) -> tuple[str, ...]:
        return tuple(self.equivalent_age_s)


def _marks(answer: Any) -> dict[str, Any]:
    # While a center is being upgraded, its replicas tell neither of these.
    others = tuple(answer["not_assessed"]) if "not_assessed" in answer else None
    scope = {"not_assessed": others, "scope": answer.get("scope", "Other centers are NOT ASSESSED.")}
    sharing = {name: answer.get(name) for name in ("asker", "title")} | {
        "changed_by": tuple(answer.get("changed_by", ()))
    }
    return {name: answer[name] for name in ("study", "advisory", "equivalent_age_s")} | scope | sharing


def _marked(frame: pd.DataFrame, answer: Any) -> pd.DataFrame:
    frame.attrs.update(_marks(answer).items())
    return frame


@dataclass(frozen=True, eq=False)
class StudyArea(Area, Marks):
    """This center's part of a study."""


@dataclass(frozen=True, eq=False)
class Differences(Marks):
    compared_with: int
    violations: pd.DataFrame
    """This center's alone, each with its `change`: new, standing, cleared or unknown."""
    unlisted: int
    """The violations after outages, if there are too many to list."""
    outages: pd.DataFrame
    """Those whose verdict differs."""
    branches: pd.DataFrame
    """The changes in the base case, the greatest first, as in `buses`. Both are empty if the models differ."""
    buses: pd.DataFrame
    losses: pd.DataFrame
    """The outages that lose more or less load here."""
    cautions: tuple[Caution, ...] | None
    """The study's."""


def _rows(rows: list[Any], columns: str) -> pd.DataFrame:
    """It has those columns even with no rows."""
    names = list(dict.fromkeys([*columns.split(), *(name for row in rows for name in row)]))
    return pd.DataFrame(rows, columns=names)


def _frame(rows: list[Any], columns: str) -> pd.DataFrame:
    """The same, by its first column."""
    return _rows(rows, columns).set_index(columns.split()[0])


@dataclass(frozen=True, eq=False)
class Relief(Marks):
    """At a center that did not ask, only `contingency`, `stage`, `factors` and `ties` are not None."""

    kind: Literal["flow", "voltage"] | None
    element: int | None
    contingency: str | None
    value: float | None
    limit: float | None
    unit: str | None
    factors: pd.DataFrame
    """This center's controls, the most useful first, each with the derivative of `value` and its room."""
    ties: pd.DataFrame
    """The factor of a MW injected at the border."""
    plan: pd.DataFrame | None
    """Changes as `Studies.run` takes them, with the study's own."""
    moves: pd.DataFrame | None
    """What the plan adds to the study's own changes."""
    after: float | None
    """The value in an AC solve with the plan."""
    cured: bool | None
    new_violations: pd.DataFrame | None
    """This center's with the plan, in the base case and after that outage only."""
    worsened: pd.DataFrame | None
    obstacles: pd.DataFrame | None
    """The limits that hold the plan back."""
    setback: str | None
    """Why a plan that does not cure ends there, beside its obstacles."""
    unused: tuple[str, ...] | None
    """The fields of controls that would help, and which such a plan does not move."""
    mw: float | None
    """What the plan's units rise by."""
    stage: str

    @classmethod
    def of(cls, answer: Any) -> Relief:
        plan = answer["plan"]
        figures = "kind", "element", "contingency", "stage", "value", "limit", "unit", "after", "cured"
        limits = {
            name: plan and _marked(_rows(answer[name], "kind element contingency value limit"), answer)
            for name in ("new_violations", "worsened", "obstacles")
        }
        return cls(
            **_marks(answer),
            **{name: answer[name] for name in figures},
            factors=_rows(answer["factors"], "table element field factor value down up"),
            ties=_frame(answer["ties"], "id peer factor"),
            plan=plan
            and pd.read_csv(io.StringIO(plan["changes"]), dtype=str, keep_default_na=False).query("table != 'end'"),
            moves=plan and _rows(plan["moves"], "table element field from to"),
            setback=plan and plan["setback"],
            unused=plan and tuple(plan.get("unused", ())),
            mw=plan and plan["mw"],
            **limits,
        )


@dataclass(frozen=True, eq=False)
class Study(Marks):
    """One that is done. Its methods read more, through the client that gave it."""

    snapshot: int
    age_s: float
    contingency_counts: dict[str, int]
    ties: pd.DataFrame
    without_forecast: tuple[str, ...]
    """In a look-ahead, the centers that stand as in the snapshot."""
    outages_beyond_bound: int
    """How many are undetermined because the changes make them move the shared slack too far."""
    islands: pd.DataFrame
    """As a solution's, like the next three."""
    areas: pd.DataFrame
    settled_counts: dict[str, int | None] | None
    smallest_margin: float | None
    _replicas: Replicas = field(repr=False)

    def cautions(self) -> tuple[Caution, ...] | None:
        return Caution.all_of(self._read("area", False, lists="no_solution"))

    def area(self, contingency: str | None = None, *, settled: bool = False) -> StudyArea:
        """As `Client.area`."""
        if contingency is not None:
            contingency = own_keys(self._read("area", False, lists="contingencies")).get(contingency, contingency)
        answer = self._read("area", settled, contingency=contingency)
        area = StudyArea(**_marks(answer), **vars(Area.of(answer)))
        _marked(area.violations, answer)
        return area

    def contingencies(self, *, settled: bool = False) -> pd.DataFrame:
        """Those that were studied, by key. Its `attrs` have the marks."""
        answer = self._read("contingencies", settled)
        return _marked(outage_table(answer["contingencies"]), answer)

    def differences(self, solution: int | None = None, *, settled: bool = False) -> Differences:
        """From that solution. By default from the one of the study's snapshot, or else from the latest."""
        answer = self._read("differences", settled, solution=solution, limit=2**62)
        rows = answer["violations"]
        more = pd.DataFrame(rows, columns=["change", "why", "published_value"])
        outline = self._read("area", False, lists="contingencies")
        return Differences(
            **_marks(answer),
            compared_with=answer["compared_with"],
            violations=_marked(with_outage_names(table("violations", rows).join(more), outline), answer),
            unlisted=answer["unlisted"],
            outages=_frame(answer["outages"], "key center status reason published_reason was_assessed"),
            losses=_frame(answer.get("losses", []), "key center lost_load_mw published_lost_load_mw"),
            cautions=Caution.all_of(outline),
            branches=_frame(
                answer.get("branches", []), "element p_mw published_p_mw loading_percent published_loading_percent"
            ),
            buses=_frame(answer.get("buses", []), "bus vm_pu published_vm_pu"),
        )

    def relief(self) -> Relief:
        """Of a study that has one, also if another center has shared it."""
        return Relief.of(self._read("relief", False))

    def _read(self, view: str, settled: bool, **parameters: str | int | None) -> Any:
        return self._replicas.get(
            f"/v1/studies/{self.study}/{view}", stage="settled" if settled else None, **parameters
        )


def _content(rows: Rows) -> bytes:
    return snapshot_text(rows, complete=True) if isinstance(rows, pd.DataFrame) else Path(rows).read_bytes()


def _time_text(time: datetime) -> str:
    if time.utcoffset() is None:
        raise ValueError("a forecast's time needs a time zone")
    return time.isoformat()


def _listed(names: str | Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


class Studies:
    """A client's `studies`."""

    def __init__(self, replicas: Replicas) -> None:
        self._replicas = replicas

    def run(
        self,
        snapshot: int | Literal["latest"] = "latest",
        changes: Rows | None = None,
        outages: str | Sequence[str] = "all",
        *,
        absent: str | Sequence[str] = (),
        forecast_for: datetime | None = None,
        deadline_s: float | None = None,
        share: str | None = None,
        with_study: str | None = None,
    ) -> Study:
        """Solves a stored snapshot with this center's changes, and waits for that. Raises `StudyFailed`.

        `outages` are names from this center's list and any center's keys, or "all". Under the title `share`, every
        center reads its own results. The changes of the shared study `with_study` stay applied, and "latest" is then
        its snapshot.
        """
        order = {
            "outages": "all" if isinstance(outages, str) and outages == "all" else _listed(outages),
            "absent": _listed(absent),
            "forecast_for": forecast_for and _time_text(forecast_for),
        }
        return self.get(self._start(snapshot, changes, deadline_s, share, with_study, order))

    def relieve(
        self,
        kind: Literal["flow", "voltage"],
        element: int | str,
        contingency: str | None = None,
        *,
        snapshot: int | Literal["latest"] = "latest",
        changes: Rows | None = None,
        settled: bool = False,
        plan: bool = True,
        deadline_s: float | None = None,
        share: str | None = None,
        with_study: str | None = None,
    ) -> Relief:
        """Finds the factors and a verified plan for an own element, in the base case or after any center's outage.

        The first three are as in a row of `Client.constraints`, and the others as in `run`.
        """
        wanted = {
            "kind": kind,
            "element": element if isinstance(element, str) else int(element),
            "contingency": None if pd.isna(contingency) else contingency,
            "stage": "settled" if settled else "instant",
            "plan": plan,
        }
        return self.get(self._start(snapshot, changes, deadline_s, share, with_study, {"relieve": wanted})).relief()

    def _start(
        self,
        snapshot: int | Literal["latest"],
        changes: Rows | None,
        deadline_s: float | None,
        share: str | None,
        with_study: str | None,
        order: dict[str, Any],
    ) -> str:
        if snapshot == "latest" and with_study is not None:
            snapshot = self._replicas.get(f"/v1/studies/{quote(with_study, safe='')}")["snapshot"]
        elif snapshot == "latest":
            snapshot = self._replicas.get("/v1/solutions/latest")["solution"]["snapshot"]
        text = None if changes is None else _content(changes).decode()
        given = {
            "snapshot": int(snapshot),
            "changes": text,
            "deadline_s": deadline_s,
            "share": share,
            "with": with_study,
        }
        order = order | {name: value for name, value in given.items() if value is not None}
        if text is not None and not text.endswith("\n"):
            order["changes_from_file"] = True
        key, body = {"key": secrets.token_hex(12)}, json.dumps(order).encode()  # So all tries give one study.
        answer = self._replicas.open("POST", "/v1/studies", key, body=body, silence_s=SILENCE_S)
        return str(answer.json()["study"])

    def get(self, study: str) -> Study:
        """Waits for one that has been started, at most until its own deadline. Raises `StudyFailed`."""
        while (answer := self._replicas.get(f"/v1/studies/{quote(study, safe='')}", wait=1))["state"] == "pending":
            self._replicas.turn_to_sibling()
        if answer["state"] == "failed":
            raise StudyFailed(answer)
        return Study(
            **_marks(answer),
            snapshot=answer["snapshot"],
            age_s=answer["age_s"],
            contingency_counts=answer["contingencies"],
            ties=table("tie_flows", answer["ties"]).set_index("id"),
            without_forecast=tuple(answer["without_forecast"]),
            outages_beyond_bound=answer.get("outages_beyond_bound", 0),
            islands=table("islands", answer["islands"]),
            areas=table("areas", answer["areas"]),
            settled_counts=answer.get("settled"),
            smallest_margin=answer["smallest_margin"],
            _replicas=self._replicas,
        )

    def recent(
        self, count: int = 100, *, snapshot: int | None = None, advisory: bool | None = None, shared: bool | None = None
    ) -> pd.DataFrame:
        """By ID, the newest first, with those that other centers have shared."""
        rows = self._replicas.get("/v1/studies", limit=count, snapshot=snapshot, advisory=advisory, shared=shared)[
            "studies"
        ]
        return pd.DataFrame(rows, columns=LISTED.split()).set_index("study")

    def set_forecast(self, time: datetime, readings: Rows) -> None:
        """Gives this center's readings for a future time to every center's studies. They stay in this center."""
        self._put_in_turn("/v1/forecast", {"for": _time_text(time)}, _content(readings))

    def advises_every_cycle(self) -> bool:
        return bool(self._replicas.get("/v1/advisory")["every_cycle"])

    def advise_every_cycle(self, wanted: bool = True) -> None:
        """Asks for an advisory study of each snapshot that lacks another center. `recent` lists them."""
        self._put_in_turn("/v1/advisory", {}, json.dumps({"every_cycle": wanted}).encode())

    def _put_in_turn(self, path: str, parameters: dict[str, str], body: bytes) -> None:
        """Every try has the same rank, so one that is given up and arrives late passes no later write."""
        rank = self._replicas.open("GET", f"{path}/rank", parameters).json()["next_rank"]
        self._replicas.open("PUT", path, {**parameters, "rank": rank}, body=body, silence_s=SILENCE_S)
