"""PSS/E's contingency descriptions, which PowerIO reads, as an outage list."""

from __future__ import annotations

import io
import json
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise, permutations
from math import isclose
from pathlib import Path
from typing import Any

import pandas as pd
import powerio

from tieline.importer.con_actions import for_powerio, power_changes, understood
from tieline.importer.con_rules import expanded, statements_in
from tieline.importer.model import Model
from tieline.importer.outages import list_text, rows_of, single_outages
from tieline.importer.raw_case import TITLES, Case
from tieline.importer.refusal import BadInput, listed, refuse
from tieline.importer.schemes import Action, Scheme, add_schemes

Row = tuple[str, int, str]
"""Of an outage list: kind, number and name."""
SCHEME = " actions"
AT_BUS = ("load", "shunt", "gen")
INJECTIONS = {
    "remove_load": ("load", "L"),
    "change_load": ("load", "L"),
    "remove_shunt": ("shunt", "SH"),
    "remove_switched_shunt": ("shunt", "SwSH"),
    "change_generation": ("gen", "G"),
}
"""By the kind of statement: the table, and the letters that PowSyBl's names have after the bus."""


def _parsed(text: str) -> Any:
    return json.loads(powerio.serialize(powerio.parse(io.StringIO(text), format="psse-con")).text or "")


def _candidates(action: Any) -> list[str]:
    """The names that PowSyBl may have given to what the action switches."""
    match action["kind"]:
        case "open_branch" | "close_branch":
            ends, kinds = permutations([action["from"], action["to"]]), action.get("letter", "LT")
            return [f"{kind}-{one}-{other}-{action['circuit']}" for one, other in ends for kind in kinds]
        case "open_three_winding":
            return [f"T-{a}-{b}-{c}-{action['circuit']}" for a, b, c in permutations(action["buses"])]
        case "open_winding":
            orders, bus = permutations(action["buses"]), action["buses"][0]
            return [f"T-{a}-{b}-{c}-{action['circuit']} winding {(a, b, c).index(bus) + 1}" for a, b, c in orders]
        case "remove_machine" | "add_machine":
            return [f"B{action['bus']}-G{action['id']}"]
        case "block_dc_line":
            return [TITLES[action["table"]].format(name=action["name"])]
        case "disconnect_bus":
            return [f"B{action['bus']}"]
    return []


def _key(name: str) -> str:
    return name.replace(" ", "").upper()


def _with_bus_numbers(lines: list[str], case: Case | None) -> list[str]:
    """A bus may be given by its name in quotes, with its nominal voltage after that if others have the name too."""
    named = re.compile(r"""(?<=\bBUS)\s+(?:'([^']*)'|"([^"]*)")""", re.I)
    places = [index for index, line in enumerate(lines) if named.search(line) and not re.match("(?i)CONTINGENCY", line)]
    if not places or case is None:
        return lines
    buses: dict[str, list[tuple[float, int]]] = {}
    for bus in case["bus"].itertuples():
        buses.setdefault(" ".join(bus.name.upper().split()), []).append((bus.baskv, int(bus.ibus)))

    def number_of(found: re.Match[str]) -> str:
        text = " ".join((found[1] or found[2] or "").upper().split())
        numbers = {number for _, number in buses.get(text, [])}
        for cut in range(len(text)):  # A name of the full width runs into its voltage.
            if re.fullmatch(r"\d+\.?\d*", stated := text[cut:]):
                numbers |= {
                    number
                    for kv, number in buses.get(text[:cut].rstrip(), [])
                    if isclose(kv, float(stated), rel_tol=1e-4)
                }
        if len(numbers) != 1:
            raise BadInput(f"{'several buses are' if numbers else 'no bus is'} named {text}")
        return f" {numbers.pop()}"

    numbered = {index: named.sub(number_of, lines[index]) for index in places}
    return [numbered.get(index, line) for index, line in enumerate(lines)]


def _cases(path: Path, raw_case: Case | None) -> tuple[list[Any], list[str]]:
    """Also gives remarks."""
    lines = _with_bus_numbers(statements_in(path), raw_case)
    given = [f"{for_powerio(line)}\n" for line in lines]
    parsed = _parsed("".join(given))
    data = parsed["value"]["data"]
    # Those inside an outage are judged with it.
    cases = list(data.get("cases", []))
    inner = tuple(each["text"].splitlines()[0] for case in cases for each in case.get("actions", []) if "text" in each)
    if kept := {each.get("text") for case in cases for each in case.get("actions", [])} - {None}:
        # PowerIO stops after 16 notes, and those on such statements would hide the others.
        parsed = _parsed("".join("\n" if line.strip() in kept else line for line in given))
    findings = (finding["message"] for finding in parsed.get("diagnostics", []))
    refuse("statements that were not understood", (finding for finding in findings if not finding.endswith(inner)))
    statements = [line.upper().split() for line in lines if line]
    blocks = sum(words[0] == "CONTINGENCY" or words == ["SKIP"] for words in statements)
    if statements.count(["END"]) <= blocks:
        raise BadInput("it lacks the END that closes the file, so it may be cut off")
    if not data.get("automatic"):
        return cases, []
    further, empty = expanded(path, data["automatic"], data.get("skips", []), raw_case)
    return cases + further, empty


def _sections_of_lines(case: Case | None) -> dict[tuple[int, int, str], list[str]]:
    """By a multi-section line's buses, in either order, and its identifier: the names of its sections."""
    if case is None or case["msline"].empty:
        return {}
    between: dict[frozenset[float], list[str]] = {}
    for rows in (case["acline"], case["transformer"].query("kbus == 0")):
        for branch in rows.itertuples():
            between.setdefault(frozenset((branch.ibus, branch.jbus)), []).append(branch.title)
    lines = {}
    for line, dummies in zip(case["msline"].itertuples(), case["msline"].filter(regex=r"^dum").to_numpy(), strict=True):
        sections = [
            between.get(frozenset(ends), []) for ends in pairwise([line.ibus, *dummies[dummies != 0], line.jbus])
        ]
        if all(len(parallel) == 1 for parallel in sections):
            for one, other in permutations([int(line.ibus), int(line.jbus)]):
                lines[one, other, _key(line.mslid)] = [name for [name] in sections]
    return lines


class _Abroad(LookupError):
    """The file has it, beyond the center's area."""


class _Equipment:
    """Finds what statements name."""

    def __init__(self, model: Model, case: Case | None) -> None:
        self._model, self._nodes, self._sections = model, case.nodes if case else {}, _sections_of_lines(case)
        self.idle: list[str] = []
        self._abroad = set(map(_key, model.abroad))
        self.far_sections: list[str] = []
        self._known: dict[str, list[Row]] = {}
        by_name = (rows_of(model, table, model[table].name) for table in ("bus", "branch", *AT_BUS))
        for rows in (*single_outages(model).values(), *by_name):
            for outage, kind, element, name in rows.itertuples(index=False):
                if (kind, element, name) not in self._known.setdefault(_key(outage), []):
                    self._known[_key(outage)].append((kind, element, name))
        self._at_bus: dict[str, list[int]] = {}
        for table in AT_BUS:
            for row, name in enumerate(model[table].name):
                if prefix := re.match(r"B\d+-(SwSH|SH|L|G)", name):
                    self._at_bus.setdefault(prefix[0], []).append(row)

    def _all_at(self, table: str, prefix: str) -> pd.DataFrame:
        if prefix not in self._at_bus:
            raise (_Abroad if any(name.startswith(_key(prefix)) for name in self._abroad) else LookupError)(prefix)
        return self._model[table].iloc[self._at_bus[prefix]]

    def effect(self, action: Any, switched: dict[str, bool]) -> tuple[list[Row], list[Action]]:
        """What a statement takes out, and what else it does, after earlier ones have `switched` those on or off.

        Raises LookupError, with a name, or BadInput.
        """
        kind = action["kind"]
        if kind in INJECTIONS:
            table, letters = INJECTIONS[kind]
            prefix = f"B{action['bus']}-{letters}"
            if "change" in action:
                changed, change = self._all_at(table, prefix), action["change"]
                runs = any(map(switched.get, changed.name, changed.status))
                if not runs and (table, change["op"]) != ("load", "receive"):
                    self.idle.append(prefix)
                removed = {name for name in switched if not switched[name]}
                return [], power_changes(table, list(changed.name), removed, change)
            names = [prefix + action["id"]] if "id" in action else self._all_at(table, prefix).name
            return [row for name in names for row in self._first_of([name])], []
        if kind == "disconnect_bus" and action["bus"] in self._nodes:
            return [row for name in self._nodes[action["bus"]] for row in self._first_of([name])], []
        if not (candidates := _candidates(action)):
            raise BadInput(action.get("text", kind).splitlines()[0])
        rows = self._whole_line(action) or self._first_of(candidates)
        if table_closed := {"close_branch": "branch", "add_machine": "gen"}.get(kind):
            return [], [Action(table_closed, name, "status", 1) for _, _, name in rows]
        return rows, []

    def other_reading(self, action: Any) -> Any:
        """Where a line and a transformer have the same buses and circuit, the statement for the second. Else itself."""
        if action["kind"] not in ("open_branch", "close_branch"):
            return action
        letters = list(dict.fromkeys(name[0] for name in _candidates(action) if _key(name) in self._known))
        return action | {"letter": letters[1]} if len(letters) > 1 else action

    def _whole_line(self, action: Any) -> list[Row]:
        """Empty unless the statement names a multi-section line."""
        if action["kind"] not in ("open_branch", "close_branch"):
            return []
        sections = self._sections.get((int(action["from"]), int(action["to"]), _key(action["circuit"])), [])
        if own := [name for name in sections if _key(name) not in self._abroad]:  # Those stop the flow.
            self.far_sections += [name for name in sections if name not in own]
        return [row for name in own or sections for row in self._first_of([name])]

    def _first_of(self, names: list[str]) -> list[Row]:
        for name in names:
            if _key(name) in self._known:
                return self._known[_key(name)]
        abroad = [name for name in names if _key(name) in self._abroad]
        raise _Abroad(abroad[0]) if abroad else LookupError(names[0])


def _other_readings(cases: list[Any], equipment: _Equipment) -> Iterator[Any]:
    for case in cases:
        actions = [each for statement in case.get("actions", ()) for each in understood(statement)]
        if (others := list(map(equipment.other_reading, actions))) != actions:
            yield {"name": f"{case['name']} other branch", "actions": others}


def con_list(path: Path, model: Model, raw_case: Case | None, by_name: bool) -> tuple[str, Model]:
    """An outage that does more than take equipment out lists a scheme of its own name, which joins the model."""
    equipment = _Equipment(model, raw_case)
    try:
        cases, remarks = _cases(path, raw_case)
        cases += (twins := list(_other_readings(cases, equipment)))
        what = "outages added since a statement fits both a line and a transformer"
        remarks += listed(what, (twin["name"] for twin in twins))
        refuse(
            "names that several outages have", (name for name, n in Counter(c["name"] for c in cases).items() if n > 1)
        )
        refuse("outages that take nothing out", (case["name"] for case in cases if not case.get("actions")))
        outages, unknown, unmodelled = [], [], []
        schemes: dict[str, list[Action]] = {}
        abroad: dict[str, str] = {}
        for case in cases:
            switched: dict[str, bool] = {}
            for action in (each for statement in case["actions"] for each in understood(statement)):
                try:
                    rows, actions = equipment.effect(action, switched)
                except _Abroad as name:
                    abroad[case["name"]] = f"{case['name']} ({name})"
                except LookupError as name:
                    unknown.append(f"{case['name']} ({name})")
                except BadInput as cause:
                    unmodelled.append(f"{case['name']} ({cause})")
                else:
                    outages += [(case["name"], *row) for row in rows]
                    switched |= {name: False for _, _, name in rows}
                    switched |= {each.element: True for each in actions if each.field == "status"}
                    if actions:
                        schemes.setdefault(case["name"] + SCHEME, []).extend(actions)
                        outages.append((case["name"], "scheme", case["name"] + SCHEME, case["name"] + SCHEME))
        refuse("outages of equipment that the network lacks", unknown)
        at_home = {outage for outage, *_ in outages}
        refuse("outages that also work another area's equipment", (abroad[name] for name in abroad if name in at_home))
        if abroad and not at_home:
            refuse("it has only outages of other areas' equipment", abroad)
        remarks += listed("outages of other areas' equipment, left to their owners", abroad)
        remarks += listed("sections of lines in other areas, whose charging stays on", equipment.far_sections)
        refuse("outages with a statement that Tieline cannot carry out", unmodelled)
    except (BadInput, powerio.PowerIOError) as error:
        raise BadInput(f"{path}: {error}") from error
    model.remarks += listed("idle loads and units, which the list's changes of power leave idle", equipment.idle)
    model.remarks += remarks
    extended = replace(model, tables=dict(model.tables))
    add_schemes(extended, [Scheme(name, actions) for name, actions in schemes.items()])
    table = pd.DataFrame(outages, columns=["id", "kind", "element", "name"]).drop_duplicates()
    return list_text(table, by_name), extended
