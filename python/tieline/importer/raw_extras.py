"""What a RAW file has and PowSyBl does not keep: buses' limits and areas, shunts between steps, and later ratings."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator

import numpy as np
import pandas as pd

from tieline.importer.model import Model
from tieline.importer.raw import Raw, Record, number_in, title_of
from tieline.importer.refusal import BadInput, listed, refuse

AFTER_AN_OUTAGE_S = 600.0
LETTERS = {"load": "L", "generator": "G", "fixed shunt": "SH", "switched shunt": "SwSH"}
Ratings = list[tuple[str, Record]]


def complete_buses(raw: Raw, model: Model) -> None:
    columns = {"type": (3, 1.0), "area": (4, 1.0), "vmax_pu": (9, 1.1), "vmin_pu": (10, 0.9)}
    records, buses, switches = raw.buses, model["bus"], model["switch"]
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


def name_of(raw: Raw, section: str, record: Record) -> str:
    """In the model, but for its blanks. A transformer has two windings."""
    if not record:
        raise BadInput(f"the {section} data has a line with no fields")
    if section == "branch":
        return f"L-{title_of(record, 3)}"
    if section == "transformer":
        return f"T-{title_of([*record[:2], record[3]], 3)}"
    has_identifier = section != "switched shunt" or raw.revision >= 35
    return f"B{record[0]}-{LETTERS[section]}{title_of(record[1:2], 1) or 1 if has_identifier else 1}"


def _names(raw: Raw, table: str, ratings: Ratings) -> Iterator[str]:
    """Those that the file's records have in a table of the model."""
    if table == "branch":
        yield from (name for name, _ in ratings)
    for section in {"load": ["load"], "gen": ["generator"], "shunt": ["fixed shunt", "switched shunt"]}.get(table, ()):
        yield from (name_of(raw, section, record) for record in raw.records(section))


def require_every_record(raw: Raw, ratings: Ratings, model: Model) -> None:
    """PowSyBl passes over one that repeats an identifier, or stands at a bus that the file lacks."""
    count = {section: len(lines) for section, lines in raw.sections.items()}
    for table, stated, found in (
        ("load", count["load"], model.count("load")),
        ("gen", count["generator"], (~model["gen"].compensator.astype(bool)).sum()),
        ("shunt", count["fixed shunt"] + count["switched shunt"], model.count("shunt")),
        ("branch", len(ratings), model.count("branch")),
    ):
        if found < stated:
            lost = Counter(map(key_of, _names(raw, table, ratings))) - Counter(map(key_of, model[table].name))
            refuse("records that repeat an identifier, or stand at a bus that the file lacks", lost)
    if model.count("dc_terminal") < (count["two-terminal DC"] + count["VSC DC"]) // 3 * 2:
        raise BadInput("a DC line repeats a name, or stands at a bus that the file lacks")


def complete_shunts(raw: Raw, model: Model) -> None:
    """PowSyBl takes the step nearest to BINIT. The rest becomes the shunt's fixed part."""
    shunts, steps = model["shunt"], model["shunt_step"]
    at = 11 if raw.revision >= 35 else 9
    stated = {
        key_of(name_of(raw, "switched shunt", each)): number_in(each, at) for each in raw.records("switched shunt")
    }
    if stated:
        now = steps[steps.position == shunts.position.to_numpy()[steps.shunt]].set_index("shunt").b_mvar
        shunts["b_mvar"] = (shunts.name.map(key_of).map(stated) - now).round(9).fillna(0) + 0.0


def estimated_dc_lines(raw: Raw) -> list[str]:
    """PowSyBl takes a converter's Q from its largest angle, and of its losses only ALOSS."""
    commutated, sourced = raw.records("two-terminal DC"), raw.records("VSC DC")
    names = [title_of(line, 1) for line in commutated[::3] if number_in(line, 1)]
    for line, *converters in zip(sourced[::3], sourced[1::3], sourced[2::3], strict=True):
        has_losses = number_in(line, 2) or any(number_in(each, at) for each in converters for at in (5, 6, 7))
        names += [title_of(line, 1)] * bool(number_in(line, 1, 1) and has_losses)
    return listed("DC lines whose losses and reactive power are only estimated", names)


def ratings_of(raw: Raw) -> Iterator[tuple[str, Record]]:
    """Each branch's name in the model, and its ratings."""
    first, count = (7, 12) if raw.revision >= 34 else (6, 3)
    for line in raw.records("branch"):
        yield name_of(raw, "branch", line), line[first : first + count]
    for _, (buses, _, *windings) in raw.transformers():
        if len(windings) == 2:
            yield name_of(raw, "transformer", buses), windings[0][3 : 3 + count]
        else:
            for side, winding in enumerate(windings, 1):
                yield f"T-{title_of(buses, 4)} winding {side}", winding[3 : 3 + count]


def key_of(name: str) -> str:
    return name.replace(" ", "")


def add_outage_ratings(raw: Raw, ratings: Ratings, model: Model, which: int) -> None:
    """As currents at the nominal voltage, like the first rating."""
    if which == 1:
        higher = (
            name
            for name, rates in ratings
            if number_in(rates, 1) > number_in(rates, 0) or number_in(rates, 2) > number_in(rates, 0)
        )
        model.remarks += listed("branches with higher ratings than the first, left out without --outage-rating", higher)
        return
    if which > 3 and raw.revision < 34:
        raise BadInput(f"it has three ratings, and --outage-rating is {which}")
    rated = pd.Series({key_of(name): number_in(rates, which - 1) for name, rates in ratings}, dtype=float)
    rated, branches = rated[rated > 0], model["branch"]
    rows = pd.Index(map(key_of, branches.name)).get_indexer(rated.index)
    refuse("rated branches that were not found", rated.index[rows < 0])
    for end in ("from", "to"):
        has_end = (end == "from") | (branches.transformer.to_numpy()[rows] < 0)
        kv = model["bus"].base_kv.to_numpy()[branches[f"{end}_bus"].to_numpy()[rows]]
        amperes = 1000 * rated.to_numpy() / (np.sqrt(3) * kv)
        model.add(
            "limit", branch=rows[has_end], end=end, unit="A", value=amperes[has_end], duration_s=AFTER_AN_OUTAGE_S
        )
