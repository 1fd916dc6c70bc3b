"""What a RAW file has and PowSyBl does not keep: buses' limits and areas, and all ratings but the first."""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np
import pandas as pd

from tieline.importer.model import Model
from tieline.importer.raw import Raw, Record, number_in, title_of
from tieline.importer.refusal import BadInput, listed, refuse

AFTER_AN_OUTAGE_S = 600.0


def complete_buses(raw: Raw, model: Model) -> None:
    columns = {"type": (3, 1.0), "area": (4, 1.0), "vmax_pu": (9, 1.1), "vmin_pu": (10, 0.9)}
    records, buses, switches = raw.records("bus"), model["bus"], model["switch"]
    stated = pd.DataFrame(
        [[number_in(record, *place) for place in columns.values()] for record in records],
        [str(int(number_in(record, 0))) for record in records],
        list(columns),
    )
    refuse("bus numbers that are used twice", stated.index[stated.index.duplicated()])
    # A node goes by the first bus of its voltage level.
    own = buses.name.str.extract(r"^B(\d+)$")[0]
    level = model["voltage_level"].name.str.extract(r"(\d+)")[0].to_numpy()[buses.voltage_level]
    stated = stated.reindex(own.where(own.notna(), level)).reset_index(drop=True)
    areas = stated.area.fillna(1).to_numpy(int)
    areas[switches.to_bus] = areas[switches.from_bus]
    buses["area"] = areas
    buses["status"] = ~(own.notna() & (stated.type == 4))
    buses[["vmax_pu", "vmin_pu"]] = stated[["vmax_pu", "vmin_pu"]].where(~buses.hidden, 0.0, axis=0).fillna(0.0)


def _ratings(raw: Raw) -> Iterator[tuple[str, Record]]:
    """Each branch's name in the model, and its ratings."""
    first, count = (7, 12) if raw.revision >= 34 else (6, 3)
    for line in raw.records("branch"):
        yield f"L-{title_of(line, 3)}", line[first : first + count]
    for _, (buses, _, *windings) in raw.transformers():
        if len(windings) == 2:
            yield f"T-{title_of([*buses[:2], buses[3]], 3)}", windings[0][3 : 3 + count]
        else:
            for side, winding in enumerate(windings, 1):
                yield f"T-{title_of(buses, 4)} winding {side}", winding[3 : 3 + count]


def _key(name: str) -> str:
    """A minus marks the metered end."""
    return name.replace(" ", "").replace("--", "-")


def add_outage_ratings(raw: Raw, model: Model, which: int) -> None:
    """As currents at the nominal voltage, like the first rating."""
    if which == 1:
        higher = (
            name
            for name, rates in _ratings(raw)
            if number_in(rates, 1) > number_in(rates, 0) or number_in(rates, 2) > number_in(rates, 0)
        )
        model.remarks += listed("branches with higher ratings than the first, left out without --outage-rating", higher)
        return
    if which > 3 and raw.revision < 34:
        raise BadInput(f"it has three ratings, and --outage-rating is {which}")
    rated = pd.Series({_key(name): number_in(rates, which - 1) for name, rates in _ratings(raw)}, dtype=float)
    rated, branches = rated[rated > 0], model["branch"]
    rows = pd.Index(map(_key, branches.name)).get_indexer(rated.index)
    refuse("rated branches that were not found", rated.index[rows < 0])
    for end in ("from", "to"):
        has_end = (end == "from") | (branches.transformer.to_numpy()[rows] < 0)
        kv = model["bus"].base_kv.to_numpy()[branches[f"{end}_bus"].to_numpy()[rows]]
        amperes = 1000 * rated.to_numpy() / (np.sqrt(3) * kv)
        model.add(
            "limit", branch=rows[has_end], end=end, unit="A", value=amperes[has_end], duration_s=AFTER_AN_OUTAGE_S
        )
