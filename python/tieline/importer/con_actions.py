"""What the statements of a PSS/E contingency do beyond taking equipment out."""

from __future__ import annotations

import re
from dataclasses import replace
from typing import Any

import pandas as pd

from tieline.importer.refusal import BadInput
from tieline.importer.schemes import Action

_LOAD_FIELDS = {"p": "p_mw", "q": "q_mvar"}
_AMOUNT = r"(?P<amount>[-+]?(?:\d+\.?\d*|\.\d+)) (?P<unit>MW|PERCENT)"
_WHAT = r"(?P<what>LOAD|GENERATION)"
_CIRCUIT = r"(?: (?:CKT|CIRCUIT) ['\"]? ?([^\s'\"]+) ?['\"]?)?"
_OPEN = r"^(?:OPEN|TRIP|DISCONNECT)\s+"
_CLOSE = re.compile(rf"CLOSE (?:BRANCH|LINE) FROM BUS (\d+) TO BUS (\d+){_CIRCUIT}")
_WINDING = re.compile(rf"OPEN WINDING AT BUS (\d+) TO BUS (\d+) TO BUS (\d+){_CIRCUIT}")
_CHANGE = re.compile(rf"(?:CHANGE|ALTER|MODIFY) BUS (?P<bus>\d+) {_WHAT} BY {_AMOUNT}")
_MOVE = re.compile(rf"MOVE {_AMOUNT} {_WHAT} FROM BUS (?P<bus>\d+) TO BUS (?P<other>\d+)")


def for_powerio(line: str) -> str:
    """It knows one verb for a bus, and would take the statement that opens one winding for all three."""
    line = re.sub(rf"{_OPEN}BUS\b", "DISCONNECT BUS", line, flags=re.I)
    return re.sub(rf"{_OPEN}THREEWINDING\s+AT\b", "OPEN WINDING AT", line, flags=re.I)


def understood(statement: Any) -> list[Any]:
    """PowerIO keeps a few common statements as text. Those that this does not know either stay so."""
    if statement["kind"] != "unrecognized":
        return [statement]
    text = " ".join(statement["text"].upper().split())
    if closing := _CLOSE.fullmatch(text):
        return [{"kind": "close_branch", "from": closing[1], "to": closing[2], "circuit": closing[3] or "1"}]
    if winding := _WINDING.fullmatch(text):
        return [{"kind": "open_winding", "buses": winding.group(1, 2, 3), "circuit": winding[4] or "1"}]
    found = _CHANGE.fullmatch(text) or _MOVE.fullmatch(text)
    # A share of one bus's power is no fixed amount at the other.
    if not found or (found.re is _MOVE and found["unit"] != "MW"):
        return [statement]
    amount = {"amount": float(found["amount"]), "unit": found["unit"].lower()}
    rise = {"kind": f"change_{found['what'].lower()}", "bus": int(found["bus"]), "change": amount | {"op": "increase"}}
    if found.re is _CHANGE:
        return [rise]
    source, target = map(int, found.group("bus", "other")[:: -1 if float(found["amount"]) < 0 else 1])
    amount["amount"] = abs(float(found["amount"]))
    return [
        rise | {"bus": source, "change": amount | {"op": "decrease", "moves": True}},
        rise | {"bus": target, "change": amount | {"op": "receive"}},
    ]


def sheds_or_moves(table: str, change: Any) -> bool:
    """A rise in MW is a negative amount to shed."""
    return table == "load" and change["op"] != "set" and change["unit"] != "percent"


def load_moves(names: list[str], removed: set[str], change: Any) -> list[Action]:
    """For the loads of one bus, idle ones too: the center works out in each state which run, and how much they bear."""
    left = [name for name in names if name not in removed]
    if change["op"] == "receive":
        if not left:
            raise BadInput(f"it moves load to a bus after removing {', '.join(names)}, which leaves none to take it")
        last = Action("load", left[-1], "p", 1, "receive")
    elif left:
        last = Action("load", left[-1], "p", 0 - _signed(change), "shed", past_limits="moves" not in change)
    else:
        last = Action("load", names[-1], "p", 0, "shed")
    return [*(Action("load", name, "p", 0, "share") for name in left[:-1]), last]


def power_changes(table: str, rows: pd.DataFrame, change: Any) -> list[Action]:
    """Any other change, for the loads or units of one bus."""
    actions = _shared_out(table, rows, change)
    return list(map(_past_limits, actions)) if table == "gen" else actions


def _signed(change: Any) -> float:
    return float(-change["amount"] if change["op"] == "decrease" else change["amount"])


def _past_limits(action: Action) -> Action:
    """A statement stops a unit neither at its PMIN nor at its PMAX."""
    if action.operation == "set" or (action.operation, action.value) == ("scale", 0):
        return replace(action, operation="set")
    return replace(action, past_limits=True)


def _shared_out(table: str, rows: pd.DataFrame, change: Any) -> list[Action]:
    """They share megawatts as they share the bus's power now, and a load keeps its power factor. If none is in service,
    the change has no effect."""
    fields = _LOAD_FIELDS if table == "load" else {"pg": "pg_mw"}
    amount = _signed(change)
    if change["unit"] == "percent" or (change["op"], amount) == ("set", 0):
        factor = amount / 100 + (change["op"] != "set")
        return [Action(table, name, field, factor, "scale") for name in rows.name for field in fields]
    running = rows[rows.status] if rows.status.any() else rows.assign(**dict.fromkeys(fields.values(), 0.0))
    (real, column), *_ = fields.items()
    operation, total_mw = "set" if change["op"] == "set" else "add", running[column].sum()
    if total_mw == 0:
        return [Action(table, name, real, amount / len(running), operation) for name in running.name]
    return [
        Action(table, name, field, amount * power / total_mw, operation)
        for field, column in fields.items()
        for name, power in zip(running.name, running[column], strict=True)
    ]
