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
                if (each.table, each.field, each.value) == ("load", "status", 1):
                    self.drawn.setdefault(each.element, 0j)
                elif each.table == "load" and (power := self.drawn.get(each.element)) is not None:
                    p, q = power.real, power.imag
                    p, q = (applied(each, p), q) if each.field == "p" else (p, applied(each, q))
                    self.drawn[each.element] = complex(p, q)

    def _restated(self, action: Action) -> Iterator[Action]:
        self._sharing.append(action.element)
        if action.operation == "share":
            return
        names, self._sharing = self._sharing, []
        powers = {name: self.drawn[name] for name in names if name in self.drawn}
        if action.operation == "shed":
            yield from self._shed_from(powers, action) if powers else self._nothing_shed(action)
            return
        if not powers:
            powers = dict.fromkeys(names, 0j)
            for name in names:
                yield from (Action("load", name, field, value) for field, value in (("status", 1), ("p", 0), ("q", 0)))
        yield from _received(powers, action.value * self._shed)

    def _nothing_shed(self, action: Action) -> list[Action]:
        self._shed = 0j
        return _added(action.element, 0j)  # A scheme needs an action.

    def _shed_from(self, powers: dict[str, complex], action: Action) -> Iterator[Action]:
        total = sum(powers.values(), 0j)
        rises = action.value < 0
        if rises and total.real == 0:
            self._shed = complex(action.value)
            yield from _received(powers, -self._shed)
            return
        has_any = total.real > 0 or (total.real < 0 and (action.past_limits or rises))
        asked = action.value / total.real if has_any else 0
        part = asked if rises else min(asked, 1)
        self._shed = part * total
        for name, power in powers.items():
            whole = [Action("load", name, field, 0, "scale") for field in "pq"]
            yield from whole if part == 1 else _added(name, -part * power)


def _received(powers: dict[str, complex], received: complex) -> Iterator[Action]:
    total_mw = sum(max(power.real, 0) for power in powers.values())
    for name, power in powers.items():
        yield from _added(name, received * (max(power.real, 0) / total_mw if total_mw else 1 / len(powers)))


def _added(name: str, power: complex) -> list[Action]:
    return [Action("load", name, "p", power.real, "add"), Action("load", name, "q", power.imag, "add")]
