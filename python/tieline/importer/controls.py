"""Controls that the model has no place for: refused by name, or held at their schedules and listed."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.refusal import BadInput


@dataclass(frozen=True)
class Converted:
    model: Model
    other_controls: Sequence[str] = ()


def settle_controls(source: Converted, options: Options) -> None:
    found = source.other_controls
    if found and not options.hold_controls:
        advice = "--hold-controls holds them at their schedules. Results are then only approximate."
        raise BadInput("\n  ".join(["these controls change the flows, and the solver lacks them:", *found, advice]))
    source.model.remarks += [f"held: {line}" for line in found]
