"""The regulating controls of units, shunts and tap changers."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd

from tieline.importer.cgmes.layout import Layout
from tieline.importer.cgmes.objects import Objects
from tieline.importer.model import NONE, Model
from tieline.importer.refusal import listed


def controls_of(objects: Objects, layout: Layout, model: Model, devices: Any) -> pd.DataFrame:
    """By device. The `mode` is empty unless both the device and its control are enabled."""
    controls = objects.texts("RegulatingCondEq.RegulatingControl TapChanger.TapChangerControl", devices)
    switches = (
        ("RegulatingCondEq.controlEnabled TapChanger.controlEnabled", devices),
        ("RegulatingControl.enabled", controls),
    )
    is_on, may_be_on = (
        np.all([objects.flags(*each, default) for each in switches], axis=0) for default in (False, True)
    )
    terminals, modes = (
        objects.texts("RegulatingControl.Terminal", controls),
        objects.words("RegulatingControl.mode", controls),
    )
    buses, targets = layout.buses(terminals), objects.numbers("RegulatingControl.targetValue", controls)
    bands = objects.numbers("RegulatingControl.targetDeadband", controls, 0)
    acts = is_on & (modes != "") & (buses != NONE) & np.isfinite(targets)
    lacking = devices[may_be_on & (controls != "") & ~acts]
    model.remarks += listed("devices whose control lacks its status, mode, target or node, taken as off", lacking)
    # Exporters state kV under any multiplier, so only a figure that cannot be in kV is taken for volts.
    is_plain = objects.words("RegulatingControl.targetValueUnitMultiplier", controls) == "none"
    scale = np.where(is_plain & (modes == "voltage") & (targets > 100 * layout.kv[buses]), 1e-3, 1)
    columns = {"mode": np.where(acts, modes, ""), "terminal": terminals, "bus": buses}
    return pd.DataFrame(columns | {"target": targets * scale, "half_band": bands * scale / 2}, devices)


def voltage_bands(controls: pd.DataFrame, layout: Layout) -> tuple[Any, Any, Any]:
    """For devices that step: whether each keeps a voltage, and the edges of its band in pu."""
    keeps = ((controls["mode"] == "voltage") & (controls.target > 0) & (controls.half_band >= 0)).to_numpy()
    low, high = ((controls.target + way * controls.half_band) / layout.kv[controls.bus] for way in (-1, 1))
    return keeps, low.where(keeps).to_numpy(), high.where(keeps).to_numpy()


def sign_at(layout: Layout, watched: str, terminal: str) -> int:
    """1 if the flow into the watched terminal is that into this one, -1 if it is the opposite, and else 0."""
    if watched == terminal:
        return 1
    return dict(layout.in_series(watched)).get(terminal, 0)
