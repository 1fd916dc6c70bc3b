"""The outages of a rule such as SINGLE BRANCH IN SUBSYSTEM, and the `.sub` file that defines its subsystem."""

from __future__ import annotations

import re
from collections.abc import Iterator
from itertools import combinations, takewhile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.archives import text_of, without_utf16
from tieline.importer.raw_case import Case
from tieline.importer.refusal import BadInput, listed, refuse

SINGLES = {"AREA": "area", "ZONE": "zone", "OWNER": "owner", "BUS": "ibus", "KV": "baskv"}
RANGES = {"AREAS": "area", "ZONES": "zone", "OWNERS": "owner", "BUSES": "ibus", "KVRANGE": "baskv"}
_COMMENT = re.compile(
    r"""^[ \t]*COM\b.*|('[^'\n]*'|"[^"\n]*"|^[ \t]*CONTINGENCY[ \t]+[^\s'"]+)|(?:/|(?<!\S)!).*""", re.I | re.M
)
Selection = dict[str, Any]
"""By column of the buses, those that the records about it select."""


def statements_in(path: Path) -> list[str]:
    """The file's lines without their comments. Only those and names can have other letters than ASCII's."""
    text = _COMMENT.sub(lambda found: found[1] or "", text_of(without_utf16(path.read_bytes())))
    return [line.strip() for line in text.split("\n")]


class _SubFile:
    def __init__(self, path: Path, buses: pd.DataFrame) -> None:
        self._path, self._buses, self._lines, self._line = path, buses, statements_in(path), 0
        words = (re.findall(r"""'[^']*'|"[^"]*"|[^\s,]+""", line) for line in self._lines)
        words = (list(takewhile(lambda word: not word.startswith("#"), line)) for line in words)
        self._rest = [(index, word.upper()) for index, line in enumerate(words) for word in line][::-1]

    def _next(self) -> str:
        if not self._rest:
            raise BadInput(f"{self._path} ends within a subsystem, so it may be cut off")
        self._line, word = self._rest.pop()
        return str(word)

    def _error(self) -> BadInput:
        return BadInput(f"line {self._line + 1} of {self._path} is not understood: {self._lines[self._line]}")

    def _select(self, word: str, selection: Selection) -> None:
        if not (column := (SINGLES | RANGES).get(word)):
            raise self._error()
        try:
            bounds = [float(self._next()) for _ in range(1 + (word in RANGES))]
        except ValueError:
            raise self._error() from None
        chosen = self._buses[column].between(min(bounds), max(bounds)).to_numpy()
        selection[column] = selection.get(column, False) | chosen

    def _join(self) -> Any:
        """The buses that meet a record of each kind."""
        selection: Selection = {}
        start, word = self._line, self._next()
        if self._line == start and word not in (*SINGLES, *RANGES, "END"):  # Its name.
            word = self._next()
        while word != "END":
            self._select(word, selection)
            word = self._next()
        if not selection:
            raise self._error()
        return np.all(list(selection.values()), axis=0)

    def _subsystem(self) -> set[float]:
        """Outside a JOIN, records add up."""
        selection: Selection = {}
        skipped: Selection = {}
        chosen = np.zeros(len(self._buses), bool)
        while (word := self._next()) != "END":
            if word == "JOIN":
                chosen |= self._join()
            elif word == "PARTICIPATE":  # This and SCALE share out a transfer, and select no bus.
                while self._next() != "END":
                    pass
            elif word == "SCALE":
                while self._rest and self._rest[-1][0] == self._line and self._rest[-1][1] != "END":
                    self._next()
            elif word == "SKIP":
                self._select(self._next(), skipped)
            else:
                self._select(word, selection)
        for buses in selection.values():
            chosen |= buses
        for buses in skipped.values():
            chosen &= ~buses
        return set(self._buses.ibus[chosen])

    def subsystems(self) -> dict[str, set[float]]:
        found: dict[str, set[float]] = {}
        while self._rest:
            if (word := self._next()) in ("SUBSYSTEM", "SYSTEM"):
                if (name := self._next().strip("'\" ")) in found:
                    raise BadInput(f"{self._path} defines the subsystem {name} twice")
                found[name] = self._subsystem()
            elif word != "END":
                raise self._error()
        return found


def _singles(rule: Any, inside: set[float], skips: list[Any], case: Case) -> Iterator[tuple[str, Any, bool]]:
    """Of each element in service that the rule covers: its name, its statement, and whether it is the center's."""
    if rule["target"] == "unit":
        units = case["generator"]
        for unit in units[(units.stat != 0) & units.ibus.isin(inside)].itertuples():
            bus, name = int(unit.ibus), unit.machid.strip()
            yield f"G_{bus}_{name}", {"kind": "remove_machine", "bus": bus, "id": name}, unit.is_own
        return
    skipped = {(*sorted([skip["from"], skip["to"]]), skip["circuit"].strip().upper()) for skip in skips}
    kv = dict(zip(case["bus"].ibus, case["bus"].baskv, strict=True))
    lines = case["acline"]
    taken = {(*sorted(ends), ckt.strip().upper()) for *ends, ckt in zip(lines.ibus, lines.jbus, lines.ckt, strict=True)}
    for letter, rows in (("L", lines.assign(kbus=0)), ("T", case["transformer"])):
        is_star_abroad = (rows.kbus != 0) & (case.of_buses("area", rows.ibus) != case.area) & (case.area is not None)
        chosen = rows[["ibus", "jbus", "kbus", "ckt"]].assign(is_own=rows.is_own & ~is_star_abroad)[rows.stat != 0]
        for *ends, stated, is_own in chosen.itertuples(index=False):
            buses, circuit = [int(bus) for bus in ends if bus], stated.strip()
            count = sum(bus in inside for bus in buses)
            if rule["target"] == "tie":
                is_covered = 0 < count < len(buses)
            elif len(buses) == 3 and rule["low_voltage_3w"]:
                is_covered = min(buses, key=kv.__getitem__) in inside
            else:
                is_covered = count == len(buses)
            if not is_covered or (place := (*sorted(buses), circuit.upper())) in skipped:
                continue
            name = "_".join(map(str, [*buses, circuit]))
            if len(buses) == 3:
                yield f"T_{name}", {"kind": "open_three_winding", "buses": buses, "circuit": circuit}, is_own
            else:
                action = {"kind": "open_branch", "from": buses[0], "to": buses[1], "circuit": circuit, "letter": letter}
                yield f"{letter if place in taken else 'L'}_{name}", action, is_own


def expanded(path: Path, rules: list[Any], skips: list[Any], case: Case | None) -> tuple[list[Any], list[str]]:
    """The rules' outages, as PowerIO gives those that are written out, and remarks."""
    file = path.with_suffix(".SUB" if path.suffix.isupper() else ".sub")
    if case is None or not file.exists():
        raise BadInput(f"it states outages by subsystem, which needs a RAW file and {file}")
    subsystems = _SubFile(file, case["bus"]).subsystems()
    names = [rule["subsystem"].strip().upper() for rule in rules]
    refuse("subsystems that were not found", (name for name in names if name not in subsystems))
    outages: dict[str, list[Any]] = {}
    empty, abroad = [], []
    for rule, name in zip(rules, names, strict=True):
        covered = list(_singles(rule, subsystems[name], skips, case))
        singles = [(outage, action) for outage, action, is_own in covered if is_own]
        abroad += [outage for outage, _, is_own in covered if not is_own]
        groups = [dict(group) for group in combinations(singles, {"single": 1, "double": 2}[rule["order"]])]
        outages |= {"+".join(group): list(group.values()) for group in groups}
        if not groups:
            empty.append(f"{rule['order']} {rule['target']} in subsystem {name}".upper())
    remarks = listed(f"rules of {path.name} that give no outage", empty)
    remarks += listed(f"outages in other areas that the rules of {path.name} give, left out", abroad)
    return [{"name": name, "actions": actions} for name, actions in outages.items()], remarks
