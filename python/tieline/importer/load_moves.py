"""What a scheme's actions that shed and move load come to, for the loads of one state."""

from __future__ import annotations

from collections import ChainMap
from collections.abc import Iterable, Iterator

import pandas as pd

from tieline.importer.schemes import Action, applied

MOVING = ("share", "shed", "receive")


def running_loads(rows: pd.DataFrame) -> dict[str, complex]:
    rows = rows[rows.status.astype(bool)]
    return dict(zip(rows.name, rows.p_mw + 1j * rows.q_mvar, strict=True))


class WorkedLoads:
    """`drawn` has the running loads after the actions. `plain` does the same with `set`, `add` and `scale` alone."""

    def __init__(self, running: dict[str, complex], actions: Iterable[Action]) -> None:
        self.drawn = ChainMap({}, running)
        self.plain: list[Action] = []
        self._sharing: list[str] = []
        self._shed = 0j
        for action in actions:
            for each in list(self._restated(action)) if action.operation in MOVING else [action]:
                self.plain.append(each)
                if each.table == "load" and (power := self.drawn.get(each.element)) is not None:
                    p, q = power.real, power.imag
                    p, q = (applied(each, p), q) if each.field == "p" else (p, applied(each, q))
                    self.drawn[each.element] = complex(p, q)

    def _restated(self, action: Action) -> Iterator[Action]:
        if action.operation == "receive":
            yield from _added(action.element, action.value * self._shed)
            return
        self._sharing.append(action.element)
        if action.operation == "shed":
            powers = {name: self.drawn.get(name, 0j) for name in self._sharing}
            total = sum(powers.values(), 0j)
            part = min(action.value / total.real, 1) if total.real else 0
            self._sharing, self._shed = [], part * total
            for name, power in powers.items():
                whole = [Action("load", name, field, 0, "scale") for field in "pq"]
                yield from whole if part == 1 else _added(name, -part * power)


def _added(name: str, power: complex) -> list[Action]:
    return [Action("load", name, "p", power.real, "add"), Action("load", name, "q", power.imag, "add")]
