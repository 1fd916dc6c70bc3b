"""What 0.7.0 called the branches of a RAW file. Its charters know their ties by those names."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from itertools import count

import pandas as pd

from tieline.importer.raw_case import Case, key_of
from tieline.importer.raw_reading import STRIPPED_REVISION

Ends = tuple[float, ...]
WINDINGS = "", " winding 1", " winding 2", " winding 3"


def _renumbered(ends: list[Ends], stated: pd.Series) -> Iterator[str]:
    """In revision 34 and RAWX, a repeated circuit became the lowest free number."""
    places = [(tuple(sorted(buses)), text.strip("'\" ") or "1") for buses, text in zip(ends, stated, strict=True)]
    taken, seen = set(places), set()
    for buses, circuit in places:
        given = circuit
        if (buses, circuit) in seen:
            given = next(each for each in map(str, count(1)) if (buses, each) not in taken)
        seen.add((buses, circuit))
        taken.add((buses, given))
        yield given


def _circuits(case: Case, kind: str, rows: pd.DataFrame) -> Iterator[str]:
    """Elsewhere it kept its double quotes, and only a transformer's empty one was 1."""
    ends = list(map(tuple, rows.filter(["ibus", "jbus", "kbus"]).to_numpy().tolist()))
    if case.is_rawx or case.revision == STRIPPED_REVISION:
        yield from _renumbered(ends, rows.stated_ckt)
        return
    seen = Counter[tuple[Ends, str]]()
    for buses, text in zip(ends, rows.stated_ckt, strict=True):
        circuit = text.strip("'") or ("1" if kind == "transformer" else "")
        place = (buses, circuit.strip()) if kind == "transformer" else (tuple(sorted(buses)), circuit.strip('" '))
        seen[place] += 1
        yield f"{place[1]}#{seen[place]}" if seen[place] > 1 else circuit


def former_names(case: Case) -> dict[str, str]:
    """By the key of its name, for each of the center's branches that had another."""
    names: dict[str, str] = {}
    for kind in ("acline", "transformer"):
        rows = case[kind][case[kind].is_own]
        for title, now, then in zip(rows.title, rows.ckt, _circuits(case, kind, rows), strict=True):
            if key_of(now) != key_of(then):
                former = title.removesuffix(now.strip()) + then.rstrip()
                names |= {key_of(title + winding): former + winding for winding in WINDINGS}
    return names
