"""Each export becomes a snapshot at the center, on a new model if the equipment or the outages have changed."""

from __future__ import annotations

import re
import time
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from tieline.importer.basis import Place
from tieline.importer.center import Center
from tieline.importer.center_files import MODEL, OUTAGES, CenterFiles
from tieline.importer.folders import summary
from tieline.importer.idle import keep_idle
from tieline.importer.inbox import Export
from tieline.importer.lists import outage_list, require_names
from tieline.importer.model import Model
from tieline.importer.numbering import number_at, number_in_name
from tieline.importer.open_ends import can_state_open_ends, without_links
from tieline.importer.options import Options
from tieline.importer.refusal import BadInput, complain, listed
from tieline.importer.series import Reading, Series
from tieline.importer.snapshot import changed_equipment, has_moved_reference, keep_start, snapshot_text
from tieline.importer.tap_moves import on_known_steps
from tieline.replicas import Refused, TielineError, Unavailable

LOST_MODEL = re.compile(r"model_version \S+ is unknown|has no model yet")
TOO_EARLY = "measured_at is in the future"


class Receipt(NamedTuple):
    what: str
    when: str


class _BadList(BadInput):
    """The fault lies with the center's outage list, and not with the export."""


class _NoVoltages(BadInput):
    """The export gives no snapshot, but later ones may rest on its topology."""


@dataclass
class _Case:
    """A model with its outage list."""

    model: Model
    outages: bytes
    cause: str
    version: str | None = None

    @cached_property
    def contents(self) -> dict[str, bytes]:
        return {MODEL: self.model.text().encode(), OUTAGES: self.outages}


class Feed:
    def __init__(self, network: Path, center: Path, outages: Path | None, options: Options) -> None:
        self._center, self._files = Center(center), CenterFiles(center)
        paired = self._center.charter().get("boundaries", [])
        options = replace(options, boundaries=frozenset(each["name"] for each in paired))
        self._network, self._outages, self._options = network, outages, options
        self._series = Series(network, center, options)
        self._said: set[str] = set()
        self._newest = Place()
        self._in_force: _Case | None = None
        first, self._misfit = self._series.first, None
        try:
            self._case = self._case_of(first)
        except _BadList as error:  # It may fit the exports.
            self._case, self._misfit = _Case(first.model, b"", ""), error
        self._remark_on(first)
        if outages is None:
            self._files.require_default_list(self._case.outages)

    def register_first(self) -> None:
        """For want of any export."""
        if self._misfit:
            raise self._misfit
        self._register(self._case, self._network)
        self._put_in_force(self._case)

    def pass_over(self, exports: list[Export]) -> None:
        self._series.pass_over(exports, self._center.settings()["cycle_s"])

    def save_basis(self) -> None:
        self._series.save()

    def submit(self, export: Export) -> Receipt:
        """Later exports rest on this one unless it is itself at fault, whether or not it is saved."""
        started = time.monotonic()
        reading = self._series.read(export)
        is_due = reading.is_due(self._center.settings()["cycle_s"])
        try:
            saved = self._save(reading, export)
        except Refused as refusal:
            is_early = is_due and TOO_EARLY in str(refusal)
            if is_early or refusal.error == "conflict" or (is_due and str(refusal).startswith(OUTAGES)):
                self._series.accept(reading)
            if is_early:
                raise Unavailable(TOO_EARLY) from refusal
            raise
        except (Unavailable, OSError, _BadList, _NoVoltages):
            if is_due:
                self._series.accept(reading)
            raise
        self._series.accept(reading)
        if saved:
            return Receipt(saved, f"in {time.monotonic() - started:.2f} s")
        return Receipt(str(export.receipt), "before the restart")

    def _save(self, reading: Reading, export: Export) -> str | None:
        """None if an earlier run has saved it, against a model of the same equipment with other readings."""
        model = reading.model
        what = (
            "ties to non-members, whose flows need voltages that balance; export a solved state. "
            "For CGMES, export the SV with it, and the TP if that is new"
        )
        for line in listed(what, [tie for tie in model.fixed_ties if tie in model.unsolved_ties]):
            raise _NoVoltages(f"{export.path}: {line}")
        case, state = self._fit(reading)
        number = number_in_name(export.path.name)
        if number is None:
            number = number_at(reading.place.time_s, self._center.settings()["cycle_s"], self._center.latest_solution())
        measured_at = state.time or datetime.fromtimestamp(export.time_ns / 10**9, UTC)
        try:
            self._send(case, export.path, number, snapshot_text(case.model, state), measured_at)
            saved = f"snapshot {number} on model {case.version}"
        except Refused as refusal:
            if refusal.error != "conflict" or export.receipt is None:
                raise
            saved = None
        try:
            # Where no time tells, it may be the higher ID that was a stray.
            if not reading.place.is_before(self._newest) or (
                not state.time and number > self._center.latest_solution()
            ):
                self._case, self._newest = case, reading.place
                self._put_in_force(case)
        except (TielineError, OSError) as error:
            complain(f"the center's newest model is brought up to date with the next export: {error}")
        return saved

    def _send(self, case: _Case, source: Path, number: int, readings: str, measured_at: datetime) -> None:
        try:
            self._center.submit(number, readings, measured_at, case.version or self._register(case, source))
        except Refused as refusal:
            if not LOST_MODEL.search(str(refusal)):
                raise
            case.cause, self._in_force = "the center has lost it", None
            self._center.submit(number, readings, measured_at, self._register(case, source))

    def _fit(self, reading: Reading) -> tuple[_Case, Model]:
        """The case in use if a snapshot can state all that differs from it, or else a new one. Also gives the state."""
        known = self._case
        keep_idle(known.model, reading.model)
        fresh = self._case_of(reading)
        self._remark_on(reading)
        model, state = known.model, fresh.model
        if can_state_open_ends(model, state, fresh.outages):
            model, state = without_links(model), without_links(state)
        state = on_known_steps(model, state)
        changes = changed_equipment(model, state)
        if not changes and has_moved_reference(model, state, self._center.settings()["slack"]):
            changes.append("reference")
        if fresh.outages != known.outages:
            changes.append("outages")
        if not changes:
            return known, state
        keep_start(known.model, fresh.model)
        fresh.cause = f"of changes in: {', '.join(changes)}"
        return fresh, fresh.model

    def _case_of(self, reading: Reading) -> _Case:
        """A list's rules and shares follow what is in service, so it is worked out for every export."""
        try:
            outages, model = outage_list(self._outages, reading.model, reading.reader.raw_case, self._options)
            if self._outages:
                require_names(self._outages, outages, model)
        except BadInput as error:
            raise _BadList(str(error)) from error
        return _Case(model, outages, "it is the first")

    def _remark_on(self, reading: Reading) -> None:
        for remark in reading.model.remarks:
            if remark not in self._said:
                print(f"{reading.name}: {remark}")
        self._said = set(reading.model.remarks)

    def _register(self, case: _Case, source: Path) -> str:
        """It takes no other model's place yet, since its snapshot may be refused."""
        case.version = self._center.register(case.contents, newest=False)
        print(f"{source.name}: registered model {case.version} ({summary(case.model)}), because {case.cause}")
        return case.version

    def _put_in_force(self, case: _Case) -> None:
        if case is not self._in_force:
            self._center.register(case.contents, newest=True)
            self._files.replace(case.contents, is_default_list=self._outages is None)
            self._in_force = case
