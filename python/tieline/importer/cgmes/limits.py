"""Operational limits, on flows and on voltages."""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np
import pandas as pd

from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects
from tieline.importer.gauges import rate_switches
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed

UNITS = {"CurrentLimit": "A", "ApparentPowerLimit": "MVA", "ActivePowerLimit": "MW"}


def _limits_of(objects: Objects, *classes: str) -> pd.DataFrame:
    """Each has its `place`: a terminal, or a whole piece of equipment. A value of 0 is no limit."""
    names = objects.of(*classes)
    sets = objects.texts("OperationalLimit.OperationalLimitSet", names)
    normal = objects.numbers(" ".join(f"{kind}.normalValue" for kind in classes), names)
    of_limit, types = pd.factorize(objects.texts("OperationalLimit.OperationalLimitType", names))
    kinds = objects.words("OperationalLimitType.kind OperationalLimitType.limitType", types)
    known = "patl", "tatl", "patlt", "tc", "tct", "highvoltage", "lowvoltage"
    kinds = [
        kind.lower() or label.lower() * (label.lower() in known)
        for kind, label in zip(kinds, objects.labels(types), strict=True)
    ]
    seconds = objects.numbers("OperationalLimitType.acceptableDuration", types)
    seconds[objects.flags("OperationalLimitType.isInfiniteDuration", types) & ~(seconds > 0)] = np.inf
    limits = {
        "limit": names,
        "unit": objects.classes_of(names),
        "group": sets,
        "place": objects.texts("OperationalLimitSet.Terminal OperationalLimitSet.Equipment", sets),
        "value": objects.numbers(" ".join(f"{kind}.value" for kind in classes), names, normal),
        "kind": np.array(kinds, dtype=object)[of_limit],
        "direction": objects.words("OperationalLimitType.direction", types)[of_limit],
        "duration_s": seconds[of_limit],
    }
    return pd.DataFrame(limits)[limits["value"] != 0]


def _list(model: Model, layout: Layout, what: str, limits: pd.DataFrame) -> None:
    """By their equipment, where they have any."""
    places = zip(limits.place, limits.limit, strict=True)
    model.remarks += listed(what, (layout.owner(place)[0] or place or limit for place, limit in places))


def add_flow_limits(objects: Objects, layout: Layout, model: Model, end_at: dict[str, tuple[int, str]]) -> None:
    limits = _limits_of(objects, *UNITS)
    holds = limits.kind.isin(["patl", "tatl", ""]) & ((limits.direction != "low") | (limits.kind == "patl"))
    for kind, others in limits[~holds].groupby("kind"):
        what = "lower limits on flows" if kind in ("tatl", "") else f"limits of the kind {kind}"
        _list(model, layout, f"{what}, left out", others)
    _list(model, layout, "limits without a positive value, left out", limits[holds & ~(limits.value > 0)])
    limits = limits[holds & limits.value.between(0, 1e30)]
    timeless = limits[(limits.kind == "tatl") & limits.duration_s.isna()]
    _list(model, layout, "temporary limits without a duration, taken as permanent", timeless)
    lasts = (limits.kind != "patl") & limits.duration_s.between(0, np.iinfo(np.int32).max, inclusive="left")
    limits = limits.assign(duration_s=limits.duration_s.where(lasts, np.inf), unit=limits.unit.map(UNITS))

    def gauges() -> Iterator[tuple[str, int, str, bool]]:
        """A whole transformer's current is taken as that of its first winding, which has the highest voltage."""
        for place in limits.place.unique():
            if place in end_at:
                yield place, *end_at[place], True
                continue
            terminals = layout.terminals.get(place, [place])
            feeders = [feeder for each in terminals[:1] if each not in end_at for feeder, _ in layout.in_series(each)]
            for index, terminal in enumerate(
                each for each in (*terminals, *[each for each in feeders if each in end_at][:1]) if each in end_at
            ):
                is_further = index > 0 and objects.classes.get(place) == "PowerTransformer"
                yield place, *end_at[terminal], not is_further

    ends = pd.DataFrame(gauges(), columns=["place", "branch", "end", "has_current"]).astype({"branch": int})
    lost = limits[~limits.place.isin(ends.place)]
    switches = pd.Index(model["switch"].name).get_indexer([layout.owner(place)[0] or place for place in lost.place])
    rated = lost[switches != NONE]
    rate_switches(model, switches[switches != NONE], rated.value, rated.duration_s, rated.unit, rated.group)
    _list(model, layout, "limits on flows that are not those of one branch, left out", lost[switches == NONE])
    limits = limits.merge(ends)
    limits = limits[(limits.unit != "A") | limits.has_current.astype(bool)]
    model.add(
        "limit", **{column: limits[column] for column in ("branch", "end", "unit", "group", "duration_s", "value")}
    )


def set_voltage_limits(objects: Objects, layout: Layout, model: Model) -> None:
    """A node has the tightest of its level's limits and those at its terminals."""
    limits = _limits_of(objects, "VoltageLimit")
    edges = limits.kind.where(~limits.kind.isin(["", "patl"]), limits.direction + "voltage")
    low = objects.numbers("VoltageLevel.lowVoltageLimit", layout.levels)
    high = objects.numbers("VoltageLevel.highVoltageLimit", layout.levels)
    low, high, taken = np.where(low > 0, low, 0), np.where(high > 0, high, np.inf), []
    for place, edge, kv in zip(limits.place, edges, limits.value, strict=True):
        buses = layout.buses(layout.terminals.get(place, [place]))
        buses = buses[buses != NONE]
        buses = buses[~layout.is_point[buses]]
        if len(buses) and objects.classes.get(place) == "PowerTransformer":
            buses = buses[[np.argmin(np.abs(layout.kv[buses] - kv))]]
        taken.append(len(buses) > 0 and kv > 0 and edge in ("lowvoltage", "highvoltage"))
        if taken[-1] and edge == "lowvoltage":
            low[buses] = np.maximum(low[buses], kv)
        elif taken[-1]:
            high[buses] = np.minimum(high[buses], kv)
    what = "limits on voltages that are not the highest or lowest of a node in the network, left out"
    _list(model, layout, what, limits[~np.array(taken, dtype=bool)])
    buses = model["bus"]
    model.remarks += listed("nodes whose lower voltage limit is above the upper, left without", buses.name[low > high])
    buses["vmin_pu"] = np.where(low > high, 0, low / layout.kv)
    buses["vmax_pu"] = np.where((low > high) | (high > 1e30), 0, high / layout.kv)
