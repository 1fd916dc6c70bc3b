"""The selected groups of limits on flows."""

from __future__ import annotations

import csv
from collections.abc import Iterator
from xml.etree.ElementTree import Element

import numpy as np
import pandas as pd
from pypowsybl.network import Network

from tieline.importer.model import AFTER_AN_OUTAGE_S, Model
from tieline.importer.refusal import listed

UNITS = {"CURRENT": "A", "APPARENT_POWER": "MVA", "ACTIVE_POWER": "MW"}
TYPES = {"currentLimits": "CURRENT", "apparentPowerLimits": "APPARENT_POWER", "activePowerLimits": "ACTIVE_POWER"}
SIDES = {"": "NONE", "1": "ONE", "2": "TWO", "3": "THREE"}
COLUMNS = ["element_id", "side", "group_name", "selected", "type", "acceptable_duration", "value"]
ANY_FLOW = 1e9
"""For the last step of a ladder, which has no value. To the solver an infinite limit is none."""


def _ladder(limits: Element) -> Iterator[tuple[float, float]]:
    """Durations and values. A limit of the kind LOW begins where its duration does, and so ends the step below."""
    steps = [
        (float(step.get("acceptableDuration", "inf")), float(step.get("value", "inf")))
        for step in limits.iterfind("{*}temporaryLimit")
    ]
    if limits.get("detectionKind") != "LOW":
        return iter([(-1, float(limits.get("permanentLimit", "nan"))), *steps])
    steps.sort(reverse=True)
    return zip([-1, *(seconds for seconds, _ in steps)], [*(value for _, value in steps), np.inf], strict=True)


def limits_in(network: Element) -> pd.DataFrame:
    """As PowSyBl's table would have them, if it knew the kind LOW and several selected groups."""
    rows = []
    for suffix, side in SIDES.items():
        for element in network.iterfind(f".//{{*}}operationalLimitsGroup{suffix}/.."):
            [selected] = csv.reader([element.get(f"selectedOperationalLimitsGroupIds{suffix}", "")])
            for group in element.iterfind(f"{{*}}operationalLimitsGroup{suffix}"):
                place = element.get("id"), side, group.get("id"), group.get("id") in selected
                for tag, kind in TYPES.items():
                    rows += [(*place, kind, *step) for each in group.iterfind(f"{{*}}{tag}") for step in _ladder(each)]
    return pd.DataFrame(rows, columns=COLUMNS)


def add_limits(network: Network, stated: pd.DataFrame | None, ends: pd.DataFrame, model: Model) -> None:
    if stated is None:
        stated = network.get_operational_limits(attributes=["value", "selected"], show_inactive_sets=True).reset_index()
    limits = stated[stated.type.isin(UNITS) & (stated.value > 0)]
    limits = limits.merge(ends, left_on=["element_id", "side"], right_on=["element", "side"])
    is_judged = limits.groupby(["branch", "end"]).selected.transform("any")
    model.remarks += listed("branches with groups of limits of which none is selected", limits.element[~is_judged])
    limits = limits[limits.selected.astype(bool)]

    lasts = limits.acceptable_duration.between(0, np.iinfo(np.int32).max, inclusive="left")
    limits = limits.assign(duration_s=np.where(lasts, limits.acceptable_duration, np.inf))
    is_open_ended = (limits.value >= 1e30) & (limits.duration_s >= AFTER_AN_OUTAGE_S)
    what = f"last steps of limits that allow any flow for {AFTER_AN_OUTAGE_S:g} s or more, left out"
    model.remarks += listed(what, limits.element[is_open_ended & lasts])
    keys = ["branch", "end", "type", "group_name", "duration_s"]
    limits = limits[~is_open_ended].groupby(keys, as_index=False, sort=False).value.min()
    model.add(
        "limit",
        branch=limits.branch,
        end=limits.end,
        unit=limits.type.map(UNITS),
        group=limits.group_name,
        value=limits.value.where(limits.value < 1e30, ANY_FLOW),
        duration_s=limits.duration_s,
    )
