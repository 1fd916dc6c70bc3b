"""Controls that the model has no place for: refused by name, or held at their schedules and listed."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

from tieline.importer.injections import drop_shared_slopes
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.reactive_ranges import settle_narrow_ranges
from tieline.importer.refusal import BadInput


@dataclass(frozen=True)
class Converted:
    model: Model
    other_controls: Sequence[str] = ()
    has_stale_voltages: bool = False
    """Any that it has belong to another topology."""
    states_outputs: bool = True
    """The format has a reactive output for each unit, also for one that regulates."""


def settle_controls(source: Converted, options: Options) -> None:
    if source.states_outputs:
        settle_narrow_ranges(source.model)
    drop_shared_slopes(source.model)
    found = source.other_controls
    if found and not options.hold_controls:
        advice = "--hold-controls holds them at their schedules. Results are then only approximate."
        raise BadInput("\n  ".join(["these controls change the flows, and the solver lacks them:", *found, advice]))
    source.model.remarks += [f"held: {line}" for line in found]
