"""A model has a node and an open link where a branch is open at one end. A snapshot states that as its `open_end`."""

from __future__ import annotations

import re
from dataclasses import replace

import numpy as np
import pandas as pd

from tieline.importer.circuits import ENDS
from tieline.importer.model import NONE, Model

BUSBAR_OUTAGE = re.compile(rb'(?:^|[,;\t|])[ "]*busbar[ "\r]*(?:$|[,;\t|])', re.I | re.M)


def _links(model: Model) -> pd.DataFrame:
    """Their rows of `switch`, each with its `branch` and that one's `end`, 1 or 2. A tie has no `open_end`."""
    switches = model["switch"][model["switch"].kind == "link"].reset_index(names="row")
    if switches.empty:
        return switches.assign(branch=0, end=0)
    branches = model["branch"][model["branch"].to_bus != NONE]
    ends = [
        pd.DataFrame({"name": branches.name + f" end {side}", "to_bus": branches[f"{end}_bus"], "end": side})
        for side, end in enumerate(ENDS, 1)
    ]
    return switches.merge(pd.concat(ends).reset_index(names="branch"))


def can_state_open_ends(known: Model, state: Model, outages: bytes) -> bool:
    """Whether they differ in those, and no outage does: that of a busbar takes only the branches closed there."""
    moved = [
        set(zip(links.name, model["bus"].name[links.from_bus], strict=True))
        for model in (known, state)
        for links in [_links(model)]
    ]
    buses = {bus.replace('"', '""').encode() for _, bus in moved[0] ^ moved[1]}
    faults = filter(BUSBAR_OUTAGE.search, outages.splitlines())
    return bool(buses) and not any(bus in fault for fault in faults for bus in buses)


def without_links(model: Model) -> Model:
    """Its branches have `open_end` in their place."""
    links, plain = _links(model), replace(model, tables={table: rows.copy() for table, rows in model.tables.items()})
    branches = plain["branch"]
    branches["open_end"] = 0
    for side, end in enumerate(ENDS, 1):
        here = links[links.end == side]
        branches.loc[here.branch, [f"{end}_bus", "open_end"]] = here[["from_bus", "end"]].to_numpy(int)
    plain.keep("bus", ~plain["bus"].index.isin(links.to_bus))
    return plain


def rows_for_open_ends(model: Model, open_ends: pd.Series) -> list[str]:
    """Where the model itself has a link, that is closed or stays open."""
    links, ends = _links(model), open_ends.to_numpy(copy=True)
    stays = ends[links.branch] == links.end
    ends[links.branch[stays]] = 0
    rows, numbers = np.flatnonzero(ends), model.numbers("branch")
    return [
        *(f"switch,{number},status,1" for number in model.numbers("switch")[links.row[~stays]]),
        *(f"branch,{numbers[row]},open_end,{ends[row]}" for row in rows),
    ]
