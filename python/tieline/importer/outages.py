"""The outage list of a file that comes without one: each branch and unit, alone and as protection clears it."""

from __future__ import annotations

from collections.abc import Collection, Iterator

import numpy as np
import pandas as pd

from tieline.importer.graph import components, joined_by
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import BadInput, listed

TRACED = " to breakers"
KINDS = {
    "branch": "branch",
    "gen": "generator",
    "dc_terminal": "dcline",
    "switch": "switch",
    "bus": "busbar",
    "load": "load",
    "shunt": "shunt",
}


def rows_of(model: Model, table: str, ids: object) -> pd.DataFrame:
    return pd.DataFrame({"id": ids, "kind": KINDS[table], "element": model.numbers(table), "name": model[table].name})


def list_text(rows: pd.DataFrame, by_name: bool) -> str:
    """Numbers also fit a study's MATPOWER view. Names also fit a center's later models."""
    rows = rows.assign(element=rows.name) if by_name else rows
    return f"{rows[['id', 'kind', 'element']].to_csv(index=False)}end,,\n"


def single_outages(model: Model) -> dict[str, pd.DataFrame]:
    """By table, a row for each element. A three-winding transformer's branches share its name."""
    branches = model["branch"]
    whole = np.append(model["transformer"].name.to_numpy(), "")[branches.transformer]
    units = [model.outage_ids.get(name, name) for name in model["gen"].name]
    ids = {"branch": np.where(branches.transformer == NONE, branches.name, whole), "gen": units}
    if model.count("dc_terminal"):
        ids["dc_terminal"] = model["dc_terminal"].name
    singles = {table: rows_of(model, table, names) for table, names in ids.items()}
    return singles | {"branch": singles["branch"][: len(branches) - model.gauges]}


def _further_outages(model: Model, faults: Collection[str]) -> Iterator[pd.DataFrame]:
    """Each such element alone. A busbar with its breakers is left to the tracing."""
    nodes = model["bus"]
    chosen = {"switch": model["switch"].kind == "breaker", "bus": ~nodes.hidden & ~model.detailed}
    for table in (table for table, kind in KINDS.items() if kind in faults):
        rows = rows_of(model, table, model[table].name)
        yield rows[chosen[table]] if table in chosen else rows


def default_list(model: Model, faults: Collection[str], by_name: bool) -> str:
    lists = (*single_outages(model).values(), *_further_outages(model, faults), traced_outages(model, faults))
    parts = [rows for rows in lists if len(rows)]
    if not parts:
        raise BadInput("the network has neither branches nor units")
    return list_text(pd.concat(parts, ignore_index=True).drop_duplicates(), by_name)


def _terminals(model: Model, singles: dict[str, pd.DataFrame]) -> pd.DataFrame:
    """Every terminal at a node. Those of loads, shunts and busbars have no outage's row."""
    parts = [singles["branch"].assign(bus=model["branch"][end]) for end in ("from_bus", "to_bus")]
    parts += [rows.assign(bus=model[table].bus) for table, rows in singles.items() if table != "branch"]
    passive = np.concatenate([model["load"].bus, model["shunt"].bus, np.flatnonzero(model["bus"].busbar)])
    parts.append(pd.DataFrame({"id": "", "kind": "", "element": 0, "name": "", "bus": passive.astype(int)}))
    terminals = pd.concat([part for part in parts if len(part)], ignore_index=True)
    at_node = model.detailed & ~model["bus"].hidden.to_numpy()
    return terminals[(terminals.bus != NONE) & at_node[terminals.bus]]


def leave_unprotected_parts(model: Model) -> None:
    """Nodes may stand for buses. Where a fault would meet no switch, or spread round a mesh, they are not detailed."""
    if not model.detailed.any():
        return
    switches, branches = model["switch"], model["branch"][model["branch"].to_bus != NONE]
    bay = joined_by(model, (switches.status & (switches.kind != "breaker")) | (switches.kind == "link"))
    first_winding = branches.from_bus.groupby(branches.transformer).transform("first")
    far = branches.to_bus.where(branches.transformer == NONE, first_winding)
    ways = np.unique(np.sort([bay[branches.from_bus], bay[far]], axis=0), axis=1)
    ways = ways[:, ways[0] != ways[1]]
    zone = components(bay.max() + 1, *ways)
    is_meshed = np.bincount(zone[ways[0]], minlength=zone.max() + 1) >= np.bincount(zone)
    has_switch = np.isin(zone, zone[bay[switches[["from_bus", "to_bus"]].to_numpy(int)]])[bay]
    model.detailed = has_switch & ~is_meshed[zone[bay]]
    untraced = branches.name[(has_switch & ~model.detailed)[branches.from_bus]]
    model.remarks += listed("branches of a mesh that no breaker parts, whose faults are not traced", untraced)


def traced_outages(model: Model, faults: Collection[str]) -> pd.DataFrame:
    """A fault spreads through closed disconnectors, and through branches, until it meets breakers.

    A bay is what it reaches within one voltage level, and a zone all that it reaches. A zone is listed if clearing it
    takes more than one element, or opens several breakers of a bay, as in a ring. Breakers count whatever their
    state, so that the list does not change when one is operated. A fault in a breaker, or its failure to open,
    takes the zones on both its sides. No center can open another's breakers, so each side of a tie is a zone.
    """
    if not model.detailed.any():
        return pd.DataFrame()
    switches, terminals = model["switch"], _terminals(model, single_outages(model))
    is_breaker = switches.kind == "breaker"
    links = switches[switches.status & ~is_breaker], model["branch"][model.count("branch") - model.gauges :]
    bay = components(model.count("bus"), *np.vstack([rows[["from_bus", "to_bus"]] for rows in links]).T)
    terminals = terminals.assign(bay=bay[terminals.bus], area=model["bus"].area.to_numpy()[terminals.bus])
    # A branch that is off passes no fault on. Where it is alone in its bay, the list need not change with its status.
    is_off = (terminals.kind == "branch") & terminals.name.isin(model["branch"].name[~model["branch"].status])
    terminals = terminals[~(is_off & terminals.bay.duplicated(keep=False))]
    faulted = terminals[terminals.kind.isin(["branch", "generator"])]
    zone = components(bay.max() + 1, faulted.bay, faulted.groupby(["kind", "id", "area"]).bay.transform("first"))

    breakers = rows_of(model, "switch", "")[is_breaker]
    one, other = bay[switches.from_bus[is_breaker]], bay[switches.to_bus[is_breaker]]
    bounds = zone[one] != zone[other]
    breakers = pd.concat([breakers.assign(bay=one)[bounds], breakers.assign(bay=other)[bounds]])
    is_shared = (np.bincount(terminals.bay, minlength=len(zone)) > 1) | (
        np.bincount(breakers.bay, minlength=len(zone)) > 1
    )

    # A line alone in its bay is opened at its own end, which spares the solver a switch.
    is_lone = ~is_shared & np.isin(np.arange(len(zone)), terminals.bay[terminals.kind != ""])
    cleared = pd.concat([terminals[terminals.kind != ""], breakers[~is_lone[breakers.bay]]], ignore_index=True)
    cleared = cleared.assign(zone=zone[cleared.bay]).drop(columns="id")

    is_abroad = faulted.area != faulted.groupby(["kind", "id"]).area.transform("first")
    where = (" in area " + faulted.area.astype(str)).where(is_abroad, "")
    sites = [pd.DataFrame({"id": faulted.id + TRACED + where, "bay": faulted.bay})]
    for table in (table for table in ("bus", "load", "shunt") if KINDS[table] in faults):
        rows = model[table].assign(bus=model[table].index)[model[table].busbar] if table == "bus" else model[table]
        rows = rows[model.detailed[rows.bus]]
        sites.append(pd.DataFrame({"id": rows.name + TRACED, "bay": bay[rows.bus]}))
    spots = pd.concat(sites)
    spots = spots.assign(zone=zone[spots.bay])[["id", "zone"]].drop_duplicates("zone")
    spots = spots[spots.zone.isin(zone[is_shared])]
    if "switch" in faults:
        spots = pd.concat([spots, pd.DataFrame({"id": breakers.name + TRACED, "zone": zone[breakers.bay]})])
    rows = spots.merge(cleared.reset_index(), on="zone")
    return rows.sort_values(["id", "index"])[["id", "kind", "element", "name"]]
