"""Where PowSyBl reads a RAW record otherwise than PSS/E means it, the record is restated first."""

from __future__ import annotations

import functools
import math
import re
from collections import Counter

import numpy as np

from tieline.importer.raw import Raw, Record, number_in, title_of
from tieline.importer.refusal import listed, refuse

LEAST_LOAD_MW = 1e-5
ENDS_AND_CIRCUIT = re.compile(r"""\s*(\d+)\s*[\s,]\s*(\d+)\s*[\s,]\s*('[^']*'|"[^"]*"|[^\s,]+)""")
POWER_CONTROL = 2
"""The TYPE of the voltage source converter that sets a line's flow."""


def correct(raw: Raw) -> None:
    _restate_loads(raw)
    _drop_empty_shunts(raw)
    _restate_units(raw)
    _restate_switching_devices(raw)
    _drop_marks_of_metered_ends(raw)
    _tell_circuits_apart(raw)
    _restate_vsc_lines(raw)
    _correct_impedances(raw)


def _drop_empty_shunts(raw: Raw) -> None:
    """PowSyBl does so too, and they are not to be missed."""
    shunts = zip(raw.sections["fixed shunt"], raw.records("fixed shunt"), strict=True)
    raw.sections["fixed shunt"] = [line for line, shunt in shunts if number_in(shunt, 3) or number_in(shunt, 4)]


def _restate_units(raw: Raw) -> None:
    """A wind unit's limits may follow from its power factor. One without a range makes what its limits say."""
    mode_at = 28 if raw.revision >= 35 else 26

    @functools.cache
    def load_buses() -> set[str]:
        return {bus[0] for bus in raw.buses if number_in(bus, 3, 1) == 1}

    def restate(unit: Record) -> Record:
        mode, factor = number_in(unit, mode_at), number_in(unit, mode_at + 1, 1)
        if mode in (2, 3):
            refuse("wind units without a power factor", [title_of(unit, 2)] * (not 0 < abs(factor) <= 1))
            mvar = number_in(unit, 2) * math.tan(math.acos(factor))
            unit[4:6] = map(repr, (abs(mvar), -abs(mvar)) if mode == 2 else (mvar, mvar))
        if number_in(unit, 4, math.inf) == number_in(unit, 5, -math.inf) != number_in(unit, 3) and (
            mode == 3 or unit[0] not in load_buses()
        ):
            unit[3] = unit[4]
        return unit

    raw.edit("generator", restate)


def _drop_marks_of_metered_ends(raw: Raw) -> None:
    """PowSyBl takes the minus for a part of the bus's number."""
    mark = re.compile(r"^(\s*\d+[\s,]+)-")
    raw.sections["branch"] = [mark.sub(r"\1", line) for line in raw.sections["branch"]]


def _tell_circuits_apart(raw: Raw) -> None:
    """Converted cases give parallel branches one circuit identifier, and PowSyBl would keep only one of them."""
    lines, seen, renamed = raw.sections["branch"], Counter[tuple[str, ...]](), []
    for index, line in enumerate(lines):
        if start := ENDS_AND_CIRCUIT.match(line):
            circuit = start[3].strip("'\" ")
            seen[key := (*sorted([start[1], start[2]]), circuit)] += 1
            if seen[key] > 1:
                lines[index] = f"{start[1]},{start[2]},'{circuit}#{seen[key]}'{line[start.end() :]}"
                renamed.append(f"L-{start[1]}-{start[2]}-{circuit}#{seen[key]}")
    raw.remarks += listed("parallel branches that repeat a circuit identifier, kept as", renamed)


def _restate_vsc_lines(raw: Raw) -> None:
    """PowSyBl finds the direction of the flow only if the first converter sets it."""
    lines, records = raw.sections["VSC DC"], raw.records("VSC DC")
    for second in range(2, len(lines), 3):
        if number_in(records[second], 1) == POWER_CONTROL:
            lines[second - 1], lines[second] = lines[second], lines[second - 1]


def _restate_loads(raw: Raw) -> None:
    """PowSyBl adds YQ to the load, though a positive one is capacitive, and passes over a load's generation."""

    def restate(load: Record) -> Record:
        if number_in(load, 10):
            load[10] = repr(-number_in(load, 10))
        if raw.revision >= 34 and number_in(load, 16):
            load[5], load[6] = (repr(number_in(load, at) - number_in(load, at + 9)) for at in (5, 6))
            load[14:17] = "000"
        for constant in (5, 6):  # Its parts become shares of their sum, which so must not vanish.
            parts = [number_in(load, constant + step) for step in (0, 2, 4)]
            if any(parts[1:]) and abs(sum(parts)) < LEAST_LOAD_MW / 2:
                load[constant] = repr(parts[0] + LEAST_LOAD_MW)
        return load

    raw.edit("load", restate)


def _restate_switching_devices(raw: Raw) -> None:
    """As the branches that they are in the power flow."""
    for device in raw.records("switching device"):
        ratings, status = (device[4:16] + ["0"] * 12)[:12], str(int(number_in(device, 16, 1) != 0))
        raw.sections["branch"].append(",".join([*device[:3], "0", device[3], "0", "' '", *ratings, *"0000", status]))
    raw.sections["switching device"] = []


def _correction_tables(raw: Raw) -> dict[int, tuple[list[float], list[complex]]]:
    width, tables, rest = 3 if raw.revision >= 34 else 2, {}, []
    for record in raw.records("impedance correction"):
        rest += [number_in(record, index) for index in range(len(record))]
        points = np.reshape(rest[1 : 1 + (len(rest) - 1) // width * width], (-1, width))
        # From revision 34 a table goes on until a point of zeros.
        if width == 2 or (len(points) and not points[-1].any()):
            points = points[points[:, 1:].any(axis=1)]
            tables[int(rest[0])] = points[:, 0].tolist(), (points[:, 1:] @ [1, 1j][: width - 1]).tolist()
            rest = []
    return tables


def _correct_impedances(raw: Raw) -> None:
    """PowSyBl passes over the tables. The factor at the present ratio or angle goes into the impedance."""
    if not raw.sections["impedance correction"]:
        return
    tables = _correction_tables(raw)
    code_at, table_at = (15, 23) if raw.revision >= 34 else (6, 13)
    corrected, beyond = [], []
    for start, (first, impedance, *windings) in raw.transformers():
        if any(number_in(winding, table_at) for winding in windings):
            table = tables.get(int(number_in(windings[0], table_at)))
            by_angle = abs(number_in(windings[0], code_at)) in (3, 5)
            if (
                len(windings) == 3
                or not table
                or number_in(first, 5, 1) == 3
                or (number_in(first, 4, 1) == 2 and not by_angle)
            ):
                beyond.append(title_of(first, 4))
            else:
                factor = np.interp(number_in(windings[0], 2) if by_angle else number_in(windings[0], 0, 1), *table)
                value = complex(number_in(impedance, 0), number_in(impedance, 1)) * complex(factor)
                raw.sections["transformer"][start + 1] = ",".join([repr(value.real), repr(value.imag), *impedance[2:]])
                corrected.append(title_of(first, 4))
    refuse("impedance corrections of three windings, with CW 2 or CZ 3, or without a table", beyond)
    raw.remarks += listed("transformers whose impedance correction is that of the present position", corrected)
    raw.sections["impedance correction"] = []
