"""One area of a file that covers more, as RAW files do. Each branch that leaves it is cut at its midpoint.

Neighbours that number the buses alike give such a branch the same name, which so becomes the boundary point's.
"""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import permutations
from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.balance import Balance, ratios_and_factors
from tieline.importer.borders import tie_names
from tieline.importer.far_ends import far_limits
from tieline.importer.former_names import former_names
from tieline.importer.injections import add_converters_as_units, choose_reference
from tieline.importer.model import NONE, Model, written_label
from tieline.importer.options import Options
from tieline.importer.outsiders import reach_units, supplies_beyond_area
from tieline.importer.raw_case import RATES, Case, key_of
from tieline.importer.refusal import BadInput, listed, refuse
from tieline.importer.stated_flows import lack_voltages, midpoint_flows
from tieline.importer.turning import bring_taps_home, from_the_other_end, to_be_turned, turn


def keep_area(model: Model, options: Options, case: Case | None, balance: Balance) -> None:
    """`case` has the file's records, if it is RAW. `balance` is that of the whole file."""
    area = options.area
    inside = (model["bus"].area == area).to_numpy()
    if not inside.any():
        raise BadInput(f"it has no area {area}, only {', '.join(map(str, np.unique(model['bus'].area)))}")
    switches, in_file = model["switch"], model.names()
    refuse("switches between areas", switches.name[inside[switches.from_bus] != inside[switches.to_bus]])
    _cut_dc_lines(model, inside, options.boundaries or frozenset(), case.nodes if case else {})
    _drop_schemes_that_watch_abroad(model, inside)
    _cut_branches(model, inside, options, case, balance)
    for table in ("shunt", "tap"):
        if model.count(table) and "regulated_bus" in (rows := model[table]):
            abroad = (rows.regulated_bus != NONE) & ~inside[rows.regulated_bus]
            at_home = inside[rows.bus if table == "shunt" else model["branch"].from_bus[rows.branch]]
            model.remarks += listed("controls that watch another area, left out", rows.name[abroad & at_home])
            rows["regulates"] &= ~abroad
    units = model["gen"]
    abroad = (units.regulated_bus != NONE) & ~inside[units.regulated_bus]
    acts_at_home = units.status & units.regulates & inside[units.bus]
    refuse("units that regulate a bus of another area", units.name[abroad & acts_at_home])
    units.loc[abroad, "regulated_bus"] = NONE
    model.keep("bus", inside)
    _drop_transformers_abroad(model)
    for table, owner in (("voltage_level", "bus"), ("substation", "voltage_level")):
        if model.count(table):
            model.keep(table, np.isin(np.arange(model.count(table)), model[owner][table]))
    _drop_schemes_abroad(model)
    model.detailed, model.abroad = model.detailed[inside], frozenset(in_file - model.names())
    if not model["bus"].reference.any():
        choose_reference(model, [])


def _drop_transformers_abroad(model: Model) -> None:
    """Only the center that has the star point can open all three windings. Here the others are plain ties."""
    branches, wholes = model["branch"], model["transformer"]
    is_here = (wholes.name + " star").isin(model["bus"].name)
    what = "transformers whose star point is in another area, so that only that center can list their outage"
    model.remarks += listed(what, wholes.name[~is_here & wholes.index.isin(branches.transformer)])
    model.keep("transformer", is_here)


def _drop_schemes_that_watch_abroad(model: Model, inside: Any) -> None:
    """Before the branches are cut. A center's own end of a tie then is its from end."""
    if not model.count("action"):
        return
    schemes, branches, switches = model["scheme"], model["branch"], model["switch"]
    watches, watched = (schemes.watched_branch != NONE).to_numpy(), branches.iloc[schemes.watched_branch]
    abroad = watches & ~inside[np.where(schemes.end == "from", watched.from_bus, watched.to_bus)]
    schemes.loc[watches & ~inside[watched.from_bus], "end"] = "from"
    own = [
        *switches.name[inside[switches.from_bus]],
        *branches.name[inside[branches.from_bus] | inside[branches.to_bus]],
    ]
    acts_here = schemes.index.isin(model["action"].scheme[model["action"].element.isin(own)])
    model.remarks += listed("schemes that watch another area, left out", schemes.name[abroad & acts_here])
    model.keep("scheme", ~abroad)


def _drop_schemes_abroad(model: Model) -> None:
    if not model.count("action"):
        return
    actions, branches = model["action"], model["branch"]
    is_here = actions.element.isin(model["switch"].name) | actions.element.isin(branches.name[branches.to_bus != NONE])
    abroad = np.isin(np.arange(model.count("scheme")), actions.scheme[~is_here])
    model.remarks += listed("schemes that work a tie or another area, left out", model["scheme"].name[abroad])
    model.keep("scheme", ~abroad)


def _are_dead(model: Model, inside: Any) -> Any:
    """By bus of another area, whether it is off or has lost its units. A mere stub has none to lose."""
    is_fed = reach_units(model, np.ones_like(inside), is_live=True)
    return ~model["bus"].status.to_numpy(bool) | (reach_units(model, ~inside, is_live=False) & ~is_fed)


def _cut_dc_lines(model: Model, inside: Any, paired: frozenset[str], nodes: Mapping[int, Iterable[str]]) -> None:
    """A name is unique only within one file, so the label, which is public, has the line's buses too."""
    if not model.count("dc_terminal"):
        return
    terminals = model["dc_terminal"]
    far_buses = terminals.bus.to_numpy().reshape(-1, 2)[:, ::-1].ravel()
    alone = inside[terminals.bus] & ~inside[far_buses]
    is_cut_off = alone & terminals.status & _are_dead(model, inside)[far_buses]
    model.remarks += listed("DC lines that are off since their bus in another area is dead", terminals.name[is_cut_off])
    ends = terminals.assign(status=terminals.status & ~is_cut_off, far_bus=far_buses)[alone]
    # Both of a converter's units may then run, and it must not give its reactive power twice.
    ends.loc[ends.index.isin(model["gen"].dc_line) & ends.name.isin(model.ready), ["q_mvar", "vm_pu"]] = 0.0
    bus_of = {node: f"B{bus}" for bus, names in nodes.items() for node in names}
    buses = [bus_of.get(name, name) for name in model["bus"].name]
    places = ("-".join(sorted([buses[end.bus], buses[end.far_bus]])) for end in ends.itertuples())
    labels = {name: written_label(f"{place} {name}") for name, place in zip(ends.name, places, strict=True)}
    add_converters_as_units(model, ends.name, ends.name.map(labels).astype(object), ends, dc_end=True)
    model.keep("dc_terminal", ~alone)
    model.outage_ids = {name: f"{name} at this end only" for name, label in labels.items() if label not in paired}
    what = "DC lines to other areas, taken as units at this end, whose outage takes the other only if it is paired"
    model.remarks += listed(what, model.outage_ids)


def _names_of_midpoint(name: str, is_symmetric: bool) -> list[str]:
    """Neighbours may pad a circuit, or write a line from either end, so its public name has the lower bus first."""
    if not (found := re.fullmatch(r"([LT])-(\d+)-(\d+)-(.*?)( winding \d)?", name)):
        return [name]
    letter, one, other, circuit, winding = found.groups("")
    orders = permutations(sorted([one, other], key=int)) if letter == "L" and is_symmetric else [(one, other)]
    starts = ["-".join([letter, *order, ""]) for order in orders]
    spellings = circuit.replace(" ", "").upper(), circuit
    return [*(start + spelling + winding for spelling in spellings for start in starts), name]


def _names_by_impedance(ties: pd.DataFrame, names: pd.Series, case: Case | None) -> pd.Series:
    """For branches that share a circuit identifier, which neighbours may list in any order, or leave out. The rank is
    a half's reactance, and `federate` and the center pair the nearest. Twins go by their status before their ratings,
    since neighbours may rate a line differently, and a live half must never meet an open one."""
    shared = names.str.replace(r"(?<=[^-])#\d+$", "", regex=True).str.replace(" ", "")
    ties = ties.assign(shared=shared)[shared.str.match(r"[LT]-\d+-\d+-") & shared.duplicated(keep=False)]
    order = ["x_pu", "r_pu", "b_pu", "status"]
    if case and len(ties):
        rated, order = case.ratings(), [*order, *RATES[:3]]
        ties = ties.assign(key=ties.name.map(key_of)).join(rated[RATES].set_axis(rated.title.map(key_of)), on="key")
    ties = ties.round(9).sort_values(order, ascending=False, kind="stable")
    ranked = pd.Series([f"{tie.shared} rank {tie.x_pu / 2:.4g}" for tie in ties.itertuples()], ties.index, dtype=object)
    return ranked + ["+" * earlier for earlier in ranked.groupby(ranked).cumcount()]


def _favour_live_namesake(names: dict[int, list[str]], statuses: pd.Series, paired: frozenset[str]) -> None:
    """If the charter has only one of them, without a rank, that is the one in service."""
    known = [row for row in statuses.index if any(name in paired for name in names[row])]
    if len(known) == 1 and statuses.sum() == 1:
        one, live = known[0], statuses.idxmax()
        names[one], names[live] = names[live], names[one]


def _add_former_names(names: dict[int, list[str]], former: dict[int, str], paired: frozenset[str] | None) -> None:
    """Of parallel ties. One's former name may be another's present one, so a charter that has them all decides."""
    then = {row: former.get(row, known[-1]) for row, known in names.items()}
    if paired and all(name in paired for name in then.values()):
        for row, known in names.items():
            known[:] = [then[row]]
        return
    taken = {name for known in names.values() for name in known}
    for row in names.keys() & former.keys():
        if paired is None or former[row] not in taken:
            names[row].append(former[row])


def _midpoint_names(model: Model, inside: Any, paired: frozenset[str] | None) -> dict[int, list[str]]:
    """By branch that leaves the area. Those that the charter has from their other end are turned."""
    branches, kv = model["branch"], model["bus"].base_kv
    ties = branches[(branches.to_bus != NONE) & (inside[branches.from_bus] != inside[branches.to_bus])]
    names = {tie.Index: _names_of_midpoint(tie.name, kv[tie.from_bus] == kv[tie.to_bus]) for tie in ties.itertuples()}
    if rows := to_be_turned(names, frozenset(paired or ())):
        turn(model, rows)
        names |= {row: [from_the_other_end(names[row][0])] for row in rows}
    return names


def _name_midpoints(model: Model, names: dict[int, list[str]], options: Options, case: Case | None) -> None:
    branches, former = model["branch"], former_names(case) if case else {}
    cut = branches.index.isin(names)
    branches.loc[cut, "boundary"], ties = "", branches[cut]
    public = pd.Series([each[0] for each in names.values()], ties.index, dtype=object)
    ranked = _names_by_impedance(ties, public, case)
    renamed = {row: former[key] for row, key in ties.name.map(key_of).items() if key in former}
    for rows in ties.groupby(public.str.extract(r"^([LT]-\d+-\d+)-", expand=False)).groups.values() if renamed else ():
        if not renamed.keys().isdisjoint(rows):
            _add_former_names({row: names[row] for row in rows}, renamed, options.boundaries)
    if options.boundaries:
        for rows in ranked.groupby(ranked.str.replace(r" rank \S+$", "", regex=True)).groups.values():
            _favour_live_namesake(names, ties.status[rows], options.boundaries)
    for row, name in ranked.items():
        names[row].insert(0, name)
    for row, known in names.items():
        for column, name in tie_names(known, options).items():
            branches.at[row, column] = name


def _note_unpaired(model: Model, ties: pd.DataFrame, far_areas: Any, paired: frozenset[str]) -> None:
    """By area, so that a tie to a member stands out which was built after the charter. Ranks need not be equal."""
    stems = [name.partition(" rank ")[0] for name in ties.boundary]
    spare = Counter(stems) - Counter(name.partition(" rank ")[0] for name in paired)
    is_fixed = (ties.status & ~ties.boundary.isin(paired)).to_numpy(bool) & np.isin(stems, list(spare))
    model.fixed_ties = tuple(ties.name[is_fixed])
    for area in np.unique(far_areas[is_fixed]):
        what = f"ties to area {area} that keep the file's flow, since the charter does not pair them"
        model.remarks += listed(what, ties.name[is_fixed & (far_areas == area)])


def _cut_branches(model: Model, inside: Any, options: Options, case: Case | None, balance: Balance) -> None:
    """The from end's half has the transformer. Each half has its own end's shunt and limits."""
    names, branches = _midpoint_names(model, inside, options.boundaries), model["branch"]
    has_from, has_to = inside[branches.from_bus], inside[branches.to_bus] & (branches.to_bus != NONE)
    leaves, arrives = (has_from & ~has_to & (branches.to_bus != NONE)).to_numpy(), (has_to & ~has_from).to_numpy()
    cut = leaves | arrives
    (flow, start, end), (ratios, _) = midpoint_flows(model, inside), ratios_and_factors(model)
    lacks_voltage, has_gap = lack_voltages(model, inside)
    far_buses = np.where(arrives, branches.from_bus, branches.to_bus)
    branches.loc[cut & ~model["bus"].status.to_numpy(bool)[far_buses], "status"] = False
    flow = np.where(lacks_voltage | balance.is_dead[far_buses], 0, np.where(arrives, -flow, flow))
    is_false = cut & branches.status.to_numpy(bool) & balance.are_false(branches, far_buses, flow.real)
    what = "ties that carry no real flow unless a member has their other half, since the file holds no solution there"
    model.remarks += listed(what, branches.name[is_false])
    model.far_ratios = dict(zip(branches.name[arrives], ratios[arrives], strict=True))
    model.unsolved_ties = tuple(branches.name[is_false | (cut & has_gap)])
    what = "ties that carry nothing unless a member has their other half, since an end has no voltage"
    model.remarks += listed(what, branches.name[cut & has_gap & ~is_false])
    supplies = supplies_beyond_area(model, inside, cut, np.where(arrives, end, start), flow)
    if model.count("tap"):
        taps, steps = model["tap"], model["tap_step"]
        varies = (steps[["r_factor", "x_factor"]] - 1).abs().max(axis=1) > 1e-9
        refuse(
            "ties whose impedance follows their taps", taps.name[cut[taps.branch] & taps.index.isin(steps.tap[varies])]
        )
    if model.count("limit"):
        limits = model["limit"]
        is_abroad = np.where(limits.end == "from", arrives[limits.branch], leaves[limits.branch])
        # The neighbour's model may lack them too, so a branch that is rated only there is judged here.
        is_sole = is_abroad & ~limits.branch.isin(limits.branch[~is_abroad]).to_numpy()
        kv = model["bus"].base_kv.to_numpy()
        by_branch = np.abs(ratios) * kv[branches.from_bus] / kv[branches.to_bus]
        far_pu = np.abs(np.where(arrives, start, end))
        rise = np.divide(np.abs(start + end) / 2, far_pu, out=np.ones(len(cut)), where=(flow != 0) & (far_pu > 0))
        far, turns = far_limits(model, is_abroad, arrives, by_branch, rise), by_branch[limits.branch]
        limits["value"] *= np.where(is_sole & (limits.unit == "A"), np.where(limits.end == "from", turns, 1 / turns), 1)
        limits.loc[cut[limits.branch], "end"] = "from"
        model.keep("limit", ~is_abroad | is_sole)
        model.add("limit", **dict(far.items()))

    _name_midpoints(model, names, options, case)
    if options.boundaries is not None and cut.any():
        _note_unpaired(model, branches[cut], model["bus"].area.to_numpy()[far_buses[cut]], options.boundaries)
    branches.loc[cut, "base_kv"] = model["bus"].base_kv.to_numpy()[branches.to_bus[cut]]
    branches.loc[cut, "p_mw"], branches.loc[cut, "q_mvar"] = flow.real[cut], flow.imag[cut]
    for column, values in supplies.items():
        branches.loc[cut, column] = values
    branches.loc[cut, ["r_pu", "x_pu"]] /= 2
    for part in "gb":
        branches.loc[arrives, f"{part}_pu"] += branches[f"{part}_asym_pu"]
        branches.loc[cut, f"{part}_asym_pu"] = 0.0 - branches[f"{part}_pu"]
    branches.loc[arrives, ["tap", "shift_deg"]] = 1.0, 0.0
    branches.loc[arrives, "from_bus"] = branches.to_bus
    branches.loc[cut, "to_bus"] = NONE
    if model.count("tap"):
        _cut_taps(model, inside, leaves, arrives, options.boundaries)


def _cut_taps(model: Model, inside: Any, leaves: Any, arrives: Any, paired: frozenset[str] | None) -> None:
    """A tie's tap belongs to the center at its from end. If that is no member, it goes to the one that it serves."""
    taps, branches = model["tap"], model["branch"]
    stems = branches.filter(["boundary", "former_boundary"]).map(lambda name: str(name).partition(" rank ")[0])
    is_unpaired = ~stems.isin([name.partition(" rank ")[0] for name in paired or ()]).any(axis=1) & (paired is not None)
    watches_here = np.where(taps.regulated_bus == NONE, taps.end == "to", inside[taps.regulated_bus])
    acts_here = taps.regulates & arrives[taps.branch] & watches_here
    is_kept = acts_here & (taps.controls == "voltage") & is_unpaired.to_numpy()[taps.branch]
    watches_far_end = leaves[taps.branch] & (taps.end == "to")
    is_lost = (acts_here & ~is_kept) | (taps.regulates & watches_far_end)
    model.remarks += listed("controls of taps that act across a tie's midpoint, left out", taps.name[is_lost])
    taps["regulates"] &= ~watches_far_end
    bring_taps_home(model, is_kept.to_numpy(bool))
    model.keep("tap", ~arrives[taps.branch] | is_kept)
