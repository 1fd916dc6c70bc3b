"""What the statements of a PSS/E contingency do beyond taking equipment out."""

from __future__ import annotations

import re
from typing import Any

from tieline.importer.refusal import BadInput
from tieline.importer.schemes import Action

_FIELDS = {"load": ("p", "q"), "gen": ("pg",)}
_AMOUNT = r"(?P<amount>[-+]?(?:\d+\.?\d*|\.\d+)) (?P<unit>MW|PERCENT|%)"
_WHAT = r"(?P<what>LOAD|GENERATION)"
_WORD = r"['\"]? ?([^\s'\"]+) ?['\"]?"
_CIRCUIT = rf"(?: (?:CKT|CIRCUIT) {_WORD})?"
_OPEN = r"^(?:OPEN|TRIP|DISCONNECT)\s+"
_CLOSE = re.compile(rf"CLOSE (?:BRANCH|LINE) FROM BUS (\d+) TO BUS (\d+){_CIRCUIT}")
_WINDING = re.compile(rf"OPEN WINDING AT BUS (\d+) TO BUS (\d+) TO BUS (\d+){_CIRCUIT}")
_CHANGE = re.compile(rf"(?:CHANGE|ALTER|MODIFY) BUS (?P<bus>\d+) {_WHAT} BY {_AMOUNT}")
_SWITCHED_SHUNT = re.compile(rf"REMOVE SWSHUNT {_WORD} FROM BUS (\d+)")
_BLOCK = re.compile(r"BLOCK (TWOTERMDC|VSCDC) ['\"]?([^'\"]+)['\"]?")
_MOVE = re.compile(rf"MOVE {_AMOUNT} {_WHAT} FROM BUS (?P<bus>\d+) TO BUS (?P<other>\d+)")
_SPELLINGS = {
    rf"{_OPEN}BUS\b": "DISCONNECT BUS",
    rf"{_OPEN}(?=(?:LOAD|UNIT|MACHINE|SHUNT|SWSHUNT)\b)": "REMOVE ",
    rf"{_OPEN}THREEWINDING\s+AT\b": "OPEN WINDING AT",
    r"^REDUCE\b": "DECREASE",
    r"^BUS(?:NUMBERS|NAMES)$": "",
}
"""PowerIO knows fewer verbs, and would take the statement that opens one winding for all three."""


def for_powerio(line: str) -> str:
    for spelling, known in _SPELLINGS.items():
        line = re.sub(spelling, known, line, flags=re.I)
    return line


def _can_move(move: re.Match[str]) -> bool:
    """Only a load can shed a fraction, and none can give more than it has."""
    return move["unit"] == "MW" or (move["what"] == "LOAD" and 0 <= float(move["amount"]) <= 100)


def understood(statement: Any) -> list[Any]:
    """PowerIO keeps a few common statements as text. Those that this does not know either stay so."""
    if statement["kind"] != "unrecognized":
        return [statement]
    text = " ".join(statement["text"].upper().split())
    if closing := _CLOSE.fullmatch(text):
        return [{"kind": "close_branch", "from": closing[1], "to": closing[2], "circuit": closing[3] or "1"}]
    if winding := _WINDING.fullmatch(text):
        return [{"kind": "open_winding", "buses": winding.group(1, 2, 3), "circuit": winding[4] or "1"}]
    if shunt := _SWITCHED_SHUNT.fullmatch(text):
        return [{"kind": "remove_switched_shunt", "bus": int(shunt[2]), "id": shunt[1]}]
    if blocked := _BLOCK.fullmatch(text):
        return [{"kind": "block_dc_line", "table": blocked[1].lower(), "name": blocked[2]}]
    found = _CHANGE.fullmatch(text) or _MOVE.fullmatch(text)
    if not found or (found.re is _MOVE and not _can_move(found)):
        return [statement]
    amount = {"amount": float(found["amount"]), "unit": "mw" if found["unit"] == "MW" else "percent"}
    rise = {"kind": f"change_{found['what'].lower()}", "bus": int(found["bus"]), "change": amount | {"op": "increase"}}
    if found.re is _CHANGE:
        return [rise]
    source, target = map(int, found.group("bus", "other")[:: -1 if float(found["amount"]) < 0 else 1])
    amount["amount"] = abs(float(found["amount"]))
    return [
        rise | {"bus": source, "change": amount | {"op": "decrease", "moves": True}},
        rise | {"bus": target, "change": amount | {"op": "receive"}},
    ]


def power_changes(table: str, names: list[str], removed: set[str], change: Any) -> list[Action]:
    """For the loads or units of one bus, idle ones too: the center works out in each state which run, and how much each
    bears. A statement stops a unit neither at its PMIN nor at its PMAX."""
    amount = float(-change["amount"] if change["op"] == "decrease" else change["amount"])
    is_fraction, is_move = change["unit"] == "percent", "moves" in change or change["op"] == "receive"
    if (is_fraction and not is_move) or (change["op"], amount) == ("set", 0):
        return _scaled(table, names, amount / 100 + (change["op"] != "set"))
    field, left = _FIELDS[table][0], [name for name in names if name not in removed]
    if change["op"] == "receive":
        if not left:
            raise BadInput(f"it moves power to a bus after removing {', '.join(names)}, which leaves none to take it")
        last = Action(table, left[-1], field, 1, "receive", past_limits=table == "gen")
    elif not left:
        last = Action(table, names[-1], field, 0, "shed")
    elif is_fraction:
        last = Action(table, left[-1], field, change["amount"] / 100, "shed_fraction")
    elif change["op"] == "set":
        last = Action(table, left[-1], field, amount, "total")
    else:  # A rise is a negative amount to shed.
        last = Action(table, left[-1], field, 0 - amount, "shed", past_limits=table == "gen" or "moves" not in change)
    return [*(Action(table, name, field, 0, "share") for name in left[:-1]), last]


def _scaled(table: str, names: list[str], factor: float) -> list[Action]:
    operation = "set" if (table, factor) == ("gen", 0) else "scale"
    past_limits = table == "gen" and factor != 0
    return [Action(table, name, field, factor, operation, past_limits) for name in names for field in _FIELDS[table]]
