"""Each export becomes a snapshot at the center, after a new model if the equipment has changed."""

from __future__ import annotations

import copy
import re
import tempfile
import time
import tomllib
import warnings
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from tieline.client import Client
from tieline.importer.center_files import MODEL, OUTAGES, CenterFiles
from tieline.importer.folders import summary
from tieline.importer.lists import outage_list, require_names
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.outages import traced_outages
from tieline.importer.reader import Reader
from tieline.importer.refusal import BadInput
from tieline.importer.snapshot import changed_equipment, snapshot_text
from tieline.replicas import Unavailable


@dataclass(frozen=True)
class Registered:
    model: Model
    version: str
    outages: object
    """What the list depends on besides the equipment."""


def _charter(center: Path) -> dict[str, Any]:
    replica = tomllib.loads(min(center.glob("replica-*.toml")).read_text("utf-8-sig"))
    return tomllib.loads((center / replica["federation"]).read_text("utf-8-sig"))


def _cycle_s(center: Path) -> float:
    return float(_charter(center)["settings"]["cycle_s"])


def _keep_start(earlier: Model, state: Model) -> None:
    """A steady state hypothesis has no voltages, and the solver starts best from some."""
    buses, start = state["bus"], ["vm_pu", "va_deg"]
    if not buses.va_deg.any():
        known = earlier["bus"].set_index("name")[start].reindex(buses.name).reset_index(drop=True)
        buses[start] = known.fillna(buses[start])


class Feed:
    def __init__(self, center: Path, outages: Path | None, options: Options) -> None:
        self._center, self._outages, self._files = center, outages, CenterFiles(center)
        try:
            self._admin, self._submitter = Client.from_folder(center, "admin"), Client.from_folder(center)
        except ValueError as error:
            raise BadInput(str(error)) from error
        options = replace(
            options, boundaries=frozenset(each["name"] for each in _charter(center).get("boundaries", []))
        )
        self._options, self._reader = options, Reader(options)
        self._registered: Registered | None = None
        self._said: set[str] = set()

    def start_from(self, network: Path) -> None:
        model = self._reader.read(network)
        if self._outages is None:
            self._files.require_default_list(outage_list(None, model, None, self._options)[0])
        self._bring_up_to_date(model, network)

    def pass_through(self, export: Path) -> None:
        """Later exports may rest on its equipment."""
        reader = copy.copy(self._reader)
        self._require_own(reader.read(export), export)
        self._reader = reader

    def submit(self, export: Path) -> None:
        before, self._reader = self._reader, copy.copy(self._reader)
        try:
            self._submit(export)
        except Unavailable:
            raise  # The export is good, and later ones may rest on it.
        except Exception:
            self._reader = before
            raise

    def _require_own(self, state: Model, export: Path) -> None:
        """A neighbour's file, or a small part of the network, must not take the model's place."""
        if self._registered:
            known = self._registered.model["branch"].name
            if 2 * (lost := (~known.isin(state["branch"].name)).sum()) > len(known):
                raise BadInput(
                    f"{export}: it lacks {lost} of the model's {len(known)} branches. If that is meant, "
                    "start the importer with it"
                )

    def _submit(self, export: Path) -> None:
        started, stamp = time.monotonic(), export.stat()
        state = self._reader.read(export)
        if (export.stat().st_size, export.stat().st_mtime_ns) != (stamp.st_size, stamp.st_mtime_ns):
            raise BadInput(f"{export}: it is still being written")
        number = self._number_of(export, state)
        self._require_own(state, export)
        registered = self._bring_up_to_date(state, export)
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as readings:
            readings.write(snapshot_text(registered.model, state))
            readings.flush()
            measured_at = state.time or datetime.fromtimestamp(stamp.st_mtime, UTC)
            self._submitter.submit(number, readings.name, measured_at=measured_at, model_version=registered.version)
        took_s = time.monotonic() - started
        print(f"{export.name}: submitted snapshot {number} on model {registered.version} in {took_s:.2f} s")

    def _number_of(self, export: Path, state: Model) -> int:
        """Centers must arrive at the same number without a word between them."""
        if named := re.fullmatch(r"(\d+)(\..*)?", export.name):
            return int(named[1])
        if state.time is None:
            raise BadInput(f"{export}: its format states no time, so name it by its snapshot, as in 17{export.suffix}")
        return int(state.time.timestamp() // _cycle_s(self._center))

    def _bring_up_to_date(self, state: Model, source: Path) -> Registered:
        for remark in state.remarks:
            if remark not in self._said:
                print(f"{source.name}: {remark}")
        self._said = set(state.remarks)
        outages = (
            self._outages.read_bytes()
            if self._outages
            else traced_outages(state, self._options.faults).to_numpy().tolist()
        )
        cause = "it is the first"
        if known := self._registered:
            changes = changed_equipment(known.model, state) + ["outages"] * (outages != known.outages)
            if not changes:
                return known
            _keep_start(known.model, state)
            cause = f"of changes in: {', '.join(changes)}"
        self._registered = Registered(state, self._register(state), outages)
        print(f"{source.name}: registered model {self._registered.version} ({summary(state)}), because {cause}")
        return self._registered

    def _register(self, model: Model) -> str:
        with tempfile.TemporaryDirectory(prefix=".import-", dir=self._center) as scratch, warnings.catch_warnings():
            warnings.simplefilter("ignore")  # The center's remarks are those of `tieline check`.
            case, outages = Path(scratch, MODEL), Path(scratch, OUTAGES)
            listed, model = outage_list(self._outages, model, self._reader.raw_text, self._options)
            case.write_text(model.text(), "utf-8")
            outages.write_bytes(listed)
            if self._outages:
                require_names(self._outages, listed, model)
            version = self._admin.register_model(case, outages)
            self._files.replace(Path(scratch), is_default_list=self._outages is None)
        return str(version)
