"""PowSyBl's tables, each fetched once and with only the columns in use."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from pypowsybl.network import Network

SAME_LOAD = 1e-3
TERMINAL = "voltage_level{0}_id node{0} bus_breaker_bus{0}_id bus{0}_id connected{0}"
WINDING = "r{0} x{0} g{0} b{0} rated_u{0}"
REGULATION = "target_v target_q regulating regulation_mode regulated_element_id regulated_bus_id"

EQUIPMENT = {
    "busbar_sections": ([""], ""),
    "generators": (
        [""],
        f"{REGULATION} target_p min_p max_p min_q_at_target_p max_q_at_target_p reactive_limits_kind",
    ),
    "batteries": ([""], "target_p target_q regulating"),
    "static_var_compensators": ([""], f"{REGULATION} b_min b_max slope local_target_q"),
    "loads": ([""], "p0 q0"),
    "shunt_compensators": (
        [""],
        "model_type section_count solved_section_count max_section_count regulating target_v target_deadband "
        "regulated_element_id "
        "regulating_bus_id",
    ),
    "vsc_converter_stations": ([""], f"{REGULATION} loss_factor min_q_at_target_p max_q_at_target_p"),
    "lcc_converter_stations": ([""], "loss_factor power_factor"),
    "boundary_lines": ([""], None),  # With their properties, which say whether the boundary is DC.
    "lines": (["1", "2"], "r x g1 b1 g2 b2"),
    "2_windings_transformers": (["1", "2"], "r x g b rated_u1 rated_u2"),
    "3_windings_transformers": (["1", "2", "3"], " ".join(["rated_u0", *map(WINDING.format, "123")])),
}
"""By table, the sides and the further columns."""


def fetch_equipment(network: Network, known: dict[str, pd.DataFrame]) -> dict[str, pd.DataFrame]:
    tables = {}
    for kind, (sides, columns) in EQUIPMENT.items():
        get = getattr(network, f"get_{kind}")
        if kind in known:
            tables[kind] = known[kind]
        elif columns is None:
            tables[kind] = get(all_attributes=True)
        else:
            tables[kind] = get(attributes=" ".join(["name", columns, *map(TERMINAL.format, sides)]).split())
    return tables


def names_of(ids: Any) -> Any:
    """RAW pads its identifiers with blanks, which no table keeps."""
    return np.array([each.strip() for each in ids], dtype=object)


def is_remote(table: pd.DataFrame) -> Any:
    """Whether each device's control watches another element's terminal."""
    return ((table.regulated_element_id != table.index) & (table.regulated_element_id != "")).to_numpy()


def bounded(values: Any) -> Any:
    """PowSyBl writes the largest number for no limit."""
    return np.where(np.abs(values) < 1e30, values, np.copysign(np.inf, values))


def is_current(network: Network, solved: pd.Series) -> bool:
    """Whether these results of a power flow belong to the file's state. They do not if all loads have changed since."""
    if solved.isna().all():
        return False
    loads = network.get_loads(attributes=["p0", "p"]).dropna().query("p0 != 0")
    return loads.empty or bool(((loads.p / loads.p0 - 1).abs() < SAME_LOAD).any())
