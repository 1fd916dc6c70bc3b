"""Changes a RAW file at random, cycle after cycle, and prints as JSON how a running reader's models compare with a
fresh one's. Runs in the importer's Python."""

import json
import random
import sys
import tempfile
from pathlib import Path
from unittest import mock

import pypowsybl

from tieline.importer.options import Options
from tieline.importer.raw import Raw, fields_of, number_in
from tieline.importer.reader import Reader
from tieline.importer.snapshot import changed_equipment, snapshot_text

RAW, DICE = Raw.of(Path(sys.argv[1]).read_text(errors="replace")), random.Random(1)
IS_35 = RAW.revision >= 35


def edit(section, field, change, rows=None):
    lines = RAW.sections[section]
    rows = range(len(lines)) if rows is None else rows
    for row in DICE.sample(rows, min(3, len(rows))):
        record = fields_of(lines[row])
        record[field] = str(change(number_in(record, field), record))
        lines[row] = ",".join(record)


def drifted(value, _):
    return round(value * DICE.uniform(1, 1.02), 5)


def toggled(value, _):
    return 1 - int(value)


def on_a_step(ratio, winding):
    most, least, count = (number_in(winding, field + 10 * IS_35) for field in (8, 9, 12))
    return least + (most - least) * DICE.randrange(int(count)) / (count - 1) if count > 1 else ratio


def windings(line):
    return [start + line for start, records in RAW.transformers() if len(records) == 4]


def regulating_windings():
    return [row for row in windings(2) if number_in(fields_of(RAW.sections["transformer"][row]), 6 + 9 * IS_35) == 1]


CHANGES = {
    "powers": lambda: [
        edit(*place, drifted) for place in (("load", 5), ("load", 6), ("generator", 2), ("generator", 3))
    ],
    "voltages": lambda: [edit("bus", field, drifted) for field in (7, 8)],
    "units' settings": lambda: [edit("generator", field, drifted) for field in (4, 6, 16 + IS_35)],
    "units": lambda: edit("generator", 14 + IS_35, toggled),
    "loads": lambda: edit("load", 2, toggled),
    "shunts": lambda: [edit("fixed shunt", 2, toggled), edit("switched shunt", 3 + IS_35, toggled)],
    "branches": lambda: [edit("branch", 13 + 10 * IS_35, toggled), edit("transformer", 11, toggled, windings(0))],
    "sections": lambda: edit("switched shunt", 9 + 2 * IS_35, lambda *_: DICE.uniform(-20, 60)),
    "taps": lambda: edit("transformer", 0, on_a_step, regulating_windings()[:3]),
    "a tap between its steps": lambda: edit("transformer", 0, drifted, windings(2)[-1:]),
    "a reactance": lambda: edit("branch", 4, drifted),
}


def main():
    options = Options(hold_controls=True)
    running, cycles = Reader(options), []
    load = mock.Mock(wraps=pypowsybl.network.load_from_binary_buffer)
    with tempfile.TemporaryDirectory() as scratch, mock.patch("pypowsybl.network.load_from_binary_buffer", load):
        export = Path(scratch, "export.raw")
        export.write_text(RAW.text())
        running.read(export)
        for name in [*CHANGES] * 2:
            CHANGES[name]()
            export.write_text(RAW.text())
            load.reset_mock()
            model, was_loaded = running.read(export), load.called
            fresh = Reader(options).read(export)
            for units in (fresh["gen"], model["gen"]):  # Those of a unit that is off mean nothing.
                units.loc[~units.status, ["regulates", "vg_pu"]] = False, 1.0
            differences = changed_equipment(fresh, model) or sorted(
                set(snapshot_text(fresh, model).split()) ^ set(snapshot_text(fresh, fresh).split())
            )
            cycles.append({"change": name, "was_loaded": was_loaded, "differences": differences})
    print(json.dumps(cycles))


main()
