"""Feeds the importer damaged copies of networks and lists. A .con, .sub or .csv needs the RAW file of its name.

It may refuse with BadInput and in no other way. A reader that has read earlier exports must give what a fresh one
gives. Run this with the importer's Python.
"""

from __future__ import annotations

import argparse
import copy
import random
import re
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from xml.etree import ElementTree

from tieline.importer.archives import members_of, zipped
from tieline.importer.lists import outage_list, require_names
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.reader import Reader
from tieline.importer.refusal import BadInput
from tieline.importer.snapshot import changed_equipment, snapshot_text

OPTIONS = Options(hold_controls=True, faults=("busbar", "switch", "load", "shunt"))
WORDS = [b"", *b"0 1 2 3 4 -1 0.5 1.07 -7.5 1e30 99999999999999999999 nan inf x ' , / true false \xff".split()]
Check = Callable[[Path], bool]
"""Says whether the file was accepted."""


def damaged(content: bytes, dice: random.Random) -> bytes:
    lines = content.splitlines(keepends=True)
    for _ in range(dice.choice((1, 1, 2, 4))):
        row = dice.randrange(len(lines))
        line = lines[row]
        words = list(re.finditer(dice.choice((rb"[-\w.]+", rb"(?<![-\w.])-?[\d.]+(?![-\w])")), line))
        if words and dice.random() < 0.8:
            word = dice.choice(words)
            lines[row] = line[: word.start()] + dice.choice(WORDS) + line[word.end() :]
        else:
            lines[row] = dice.choice((b"", 2 * line, dice.choice(lines), line[: dice.randint(0, len(line))] + b"\n"))
    return b"".join(lines)


def damaged_xml(content: bytes, dice: random.Random) -> bytes:
    """It stays well formed, or the importer's own code would hardly ever see it."""
    root = ElementTree.fromstring(content)
    places = [(parent, child) for parent in root.iter() for child in parent]
    for parent, element in dice.sample(places, dice.choice((1, 1, 2, 4))):
        word, roll = dice.choice(WORDS).decode("latin-1"), dice.random()
        if roll < 0.25:
            parent.remove(element)
        elif roll < 0.3:
            parent.append(copy.deepcopy(element))
        elif roll < 0.35:
            element.tag = dice.choice(list(parent)).tag
        elif element.attrib:
            key = dice.choice(sorted(element.attrib))
            others = [other.attrib[key] for _, other in places if key in other.attrib]
            element.set(key, dice.choice(others) if roll < 0.9 else word)
        else:
            element.text = word
    return bytes(ElementTree.tostring(root))


def differences(fresh: Model, running: Model) -> list[str]:
    for units in (fresh["gen"], running["gen"]):  # Those of a unit that is off mean nothing.
        units.loc[~units.status, ["regulates", "vg_pu"]] = False, 1.0
    return changed_equipment(fresh, running) or sorted(
        set(snapshot_text(fresh, running).splitlines()) ^ set(snapshot_text(fresh, fresh).splitlines())
    )


def network_check(sound: Path, options: Options) -> Check:
    running = Reader(options)

    def check(file: Path) -> bool:
        running.read(sound)
        try:
            model = copy.copy(running).read(file)
            fresh = Reader(options).read(file, check_balance=True)
            outage_list(None, fresh, None, options)[1].text()
        except BadInput:
            return False
        assert not (found := differences(fresh, model)), f"a running reader differs in {found}"
        return True

    return check


def list_check(sound: Path, options: Options) -> Check:
    reader = Reader(options)
    model = reader.read(sound.with_suffix(".raw"))

    def check(file: Path) -> bool:
        listed = file.with_suffix(".con") if file.suffix == ".sub" else file
        try:
            outage_list(listed, copy.deepcopy(model), reader.raw_case, options)[1].text()
            if file.suffix == ".csv":
                require_names(file, file.read_bytes(), model)
        except BadInput:
            return False
        return True

    return check


def fuzz(sound: Path, options: Options, seed: int, runs: int, failures: Path) -> bool:
    check = (list_check if sound.suffix in (".con", ".sub", ".csv") else network_check)(sound, options)
    assert check(sound), f"{sound} is refused as it is, so damage to it would show nothing"
    members, dice, accepted, places = members_of(sound), random.Random(seed), 0, set[str]()
    with tempfile.TemporaryDirectory() as scratch:
        for companion in sound.parent.glob(f"{sound.stem}.*"):
            shutil.copy(companion, scratch)
        file = Path(scratch, sound.name)
        for run in range(runs):
            name = dice.choice(sorted(members))
            damage = damaged_xml if name.endswith(".xml") and dice.random() < 0.9 else damaged
            content = damage(members[name], dice)
            file.write_bytes(content if len(members) == 1 else zipped(members | {name: content}).getvalue())
            try:
                accepted += check(file)
            except Exception:
                if (place := re.sub(r"\d", "", traceback.format_exc())) not in places:
                    places.add(place)
                    print(shutil.copy(file, failures / f"{seed}-{run}-{sound.name}"), traceback.format_exc())
    print(f"{sound}: {runs} runs, {accepted} accepted, {len(places)} kinds of failure")
    return not places


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("failures", type=Path, help="the folder for inputs that fail")
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=100, help="for each file")
    parser.add_argument("--own", action="store_true", help="as for `tieline import`, like the next")
    parser.add_argument("--area", type=int)
    words = parser.parse_args()
    options = replace(OPTIONS, own=words.own or words.area is not None, area=words.area)
    passed = [fuzz(file, options, words.seed, words.runs, words.failures) for file in words.files]
    return not all(passed)


if __name__ == "__main__":
    sys.exit(main())
