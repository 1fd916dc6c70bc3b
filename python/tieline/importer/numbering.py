"""An export's snapshot ID. Centers must arrive at the same one without a word between them."""

from __future__ import annotations

import re
import time

NUMBERED = re.compile(r"(\d+)(\.([^\d.]*|bz2|raw\d\d))*", re.I)
"""Further digits would make it a date or a time."""
CLOCK_ERROR_S = 86_400


def number_in_name(name: str) -> int | None:
    return int(found[1]) if (found := NUMBERED.fullmatch(name)) else None


def number_at(time_s: float, cycle_s: float, latest_solution: int) -> int:
    """The count of cycles since 1970, which falls when the cycle is lengthened.

    A solution beyond that count shows every center that it has fallen. The ID is then the start of the cycle in
    seconds, or in milliseconds after a cycle of less than a second, and those rise whatever the cycle becomes.
    """
    cycles, soon_s = int(time_s // cycle_s), time.time() + CLOCK_ERROR_S
    if latest_solution <= soon_s / cycle_s:
        return cycles
    return round(cycles * cycle_s * (1 if latest_solution <= soon_s else 1000))
