"""Imports each file, runs it cut in three ways, and compares the base case and outages with PowSyBl's."""

from __future__ import annotations

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness.devices import tables_of
from harness.federation import Federation, Program, split
from harness.replica import Refused

TOLERANCE_PU = 1e-4
CUTS = (1, 2, 3, 4)
Tables = dict[str, list[dict[str, str]]]


class Places:
    """Where PowSyBl's terminals and buses are in the model."""

    def __init__(self, tables: Tables, buses: list[list[tuple[str, int]]], is_raw: bool) -> None:
        self._branches = {row["name"] for row in tables["branch"]}
        self._is_raw = is_raw
        self._boundary_lines = {
            row["name"].removesuffix(" boundary") for row in tables["bus"] if row["name"].endswith(" boundary")
        }
        nodes = {(row["name"], 0): row["bus"] for kind in ("gen", "load", "shunt") for row in tables.get(kind, [])}
        for row in tables["branch"]:
            name, _, winding = row["name"].partition(" winding ")
            ends = (
                {int(winding): row["from_bus"]}
                if winding
                else {0: row["from_bus"], 1: row["from_bus"], 2: row["to_bus"]}
            )
            nodes |= {(name, side): node for side, node in ends.items()}
        found = [
            [int(nodes[name.strip(), side]) for name, side in bus if (name.strip(), side) in nodes] for bus in buses
        ]
        self.node_of_bus = [each[0] if each else None for each in found]
        self._bus_of_terminal = {(name, side): index for index, bus in enumerate(buses) for name, side in bus}
        self._bus_of_node = {node: index for index, each in enumerate(found) for node in each}
        closed = [
            (int(row["from_bus"]), int(row["to_bus"])) for row in tables.get("switch", []) if row["status"] == "1"
        ]
        while news := {
            far: self._bus_of_node[near]
            for ends in closed
            for near, far in (ends, ends[::-1])
            if near in self._bus_of_node and far not in self._bus_of_node
        }:
            self._bus_of_node |= news

    def is_unwatched(self, violation: Any) -> bool:
        """PowSyBl keeps no voltage limits of a RAW file, and the reference reads no flow on a boundary line."""
        return self._is_raw if violation["kind"] == "voltage" else violation["name"] in self._boundary_lines

    def of_theirs(self, violation: Any) -> object:
        name, side = violation["terminal"]
        if violation["unit"] == "vm_pu":
            return self._bus_of_terminal[name, side]
        return name.strip() if name.strip() in self._branches else f"{name.strip()} winding {side}"

    def of_ours(self, violation: Any) -> object:
        return (
            violation["name"]
            if violation["kind"] == "flow"
            else self._bus_of_node.get(violation["element"], violation["name"])
        )


@dataclass
class Tally:
    states: int = 0
    agreeing: int = 0
    unsolved: int = 0
    worst_pu: float = 0
    violations: int = 0
    extra: int = 0
    missed: int = 0
    unwatched: int = 0
    notes: list[str] = field(default_factory=list)

    def add(self, name: str, places: Places, theirs: Any, ours: list[Any] | None, key: str | None) -> None:
        self.states += 1
        if ours is None:
            self.unsolved += 1
            self.notes.append(f"{name}: no solution")
            return
        voltages = {bus["bus"]: bus["vm_pu"] for area in ours for bus in area["buses"]}
        pairs = [
            (voltages[node], vm)
            for node, vm in zip(places.node_of_bus, theirs["vm_pu"], strict=True)
            if node in voltages
        ]
        worst_pu = max(abs((mine or 0) - (other or 0)) for mine, other in pairs)
        listed = [
            each for area in ours for each in area["violations"] if each["contingency"] == key and not each["standing"]
        ]
        found = {places.of_ours(each) for each in listed if not places.is_unwatched(each)}
        self.unwatched += sum(map(places.is_unwatched, listed))
        allowed = {places.of_theirs(each) for each in theirs["violations"]}
        needed = {places.of_theirs(each) for each in theirs["violations"] if not each["borderline"]}
        self.worst_pu = max(self.worst_pu, worst_pu)
        self.violations += len(needed)
        self.extra += len(found - allowed)
        self.missed += len(needed - found)
        if worst_pu <= TOLERANCE_PU and needed <= found <= allowed:
            self.agreeing += 1
        else:
            self.notes.append(f"{name}: {worst_pu:.1e} pu, extra {found - allowed}, missed {needed - found}")


def state_as_powsybl(study: Path, tables: Tables, expected: Any) -> None:
    """Its outages, from its units' base outputs. An imported list has each under the same name."""
    wanted = {name.strip() for name in expected["outages"]}
    header, *rows = csv.reader((study / "contingencies.csv").read_text().splitlines())
    with (study / "contingencies.csv").open("w", newline="") as file:
        csv.writer(file).writerows([header, *(row for row in rows if row[0] in wanted), rows[-1]])
    units, outputs = {row["name"]: row for row in tables["gen"]}, []
    for name, solved in expected["units"].items():
        unit = units[name.strip()]
        # One that the slack has taken down to 0 still shares it, at PowSyBl.
        outputs.append(f"gen,{unit['number']},pg,{solved['p_mw'] or 1e-9 * (float(unit['pg_mw']) > 0)}")
    (study / "snapshots/1.csv").write_text("\n".join(["table,element,field,value", *outputs, "end,,,", ""]))


def compare(federation: Federation, places: Places, expected: Any, base: Tally, outages: Tally, settled: Tally) -> None:
    def read(query: str = "") -> list[Any]:
        return [replica.get(f"/v1/solutions/1/area{query}") for replica in federation.one_per_center()]

    if (outcome := federation.publish(1, federation.snapshot_files(1)).outcome)["state"] != "published":
        base.add(f"base case ({outcome['reason']})", places, None, None, None)
        return
    areas = read()
    base.add("base case", places, expected["base"], areas, None)
    keys = {outage["id"]: outage["key"] for area in areas for outage in area["contingencies"]}
    unsolved = {outage["contingency"] for outage in areas[0]["no_solution"]}
    unsettled = {outage["contingency"] for outage in read("?stage=settled&lists=no_solution")[0]["no_solution"]}
    listed = federation.replicas[0].get("/v1/solutions/1/contingencies?stage=settled")["contingencies"]
    rounds = {outage["key"]: outage["rounds"] for outage in listed}
    for name, result in expected["outages"].items():
        if result["instant"] and result["instant"]["binding"]:
            key = keys[name.strip()]
            outages.add(name, places, result["instant"], None if key in unsolved else read(f"?contingency={key}"), key)
            theirs = result.get("settled", result["instant"])
            if (rounds[key] or "settled" in result) and theirs and theirs["binding"] and not result["close_call"]:
                ours = None if key in unsettled else read(f"?contingency={key}&stage=settled")
                settled.add(
                    f"{name} after {rounds[key]} rounds for {result.get('rounds', 0)}", places, theirs, ours, key
                )


def expectation(given: argparse.Namespace, file: Path) -> Any:
    saved = given.out / f"{file.name}.json"
    if not saved.exists():
        python = Program(given.tieline).importers_python
        if given.restate_raw and file.suffix.lower() == ".raw":
            subprocess.run(
                [python, Path(__file__).with_name("restate_raw.py"), file, given.out / file.name], check=True
            )
            file = given.out / file.name
        subprocess.run([python, given.reference, file, saved], capture_output=True, check=False)
    return json.loads(saved.read_text()) if saved.exists() else None


def try_file(given: argparse.Namespace, file: Path, scratch: Path) -> Iterator[str]:
    """The cells of its row."""
    program, study = Program(given.tieline.resolve()), scratch / "study"
    held = "--hold-controls" in program.run("import", file, scratch / "plain").stderr
    program.succeed("import", file, study, *["--hold-controls"] * held)
    yield "held" if held else "none"
    expected = expectation(given, file)
    if not expected or not expected["base"]:
        yield "PowSyBl cannot read it" if not expected else "PowSyBl finds no solution"
        return
    tables, base, outages, settled = tables_of(study / "case.csv"), Tally(), Tally(), Tally()
    places = Places(tables, expected["buses"], file.suffix.lower() in (".raw", ".rawx"))
    state_as_powsybl(study, tables, expected)
    # Substations, regulators and outages keep a small network from falling into many areas.
    counts = [
        count
        for count in CUTS
        if "cannot make" not in program.run("split", study, scratch / f"trial-{count}", "--areas", count).stderr
    ]
    for count in counts[-3:]:
        with split(
            program, study, scratch / f"in-{count}", "--areas", count, "--replicas", 1, "--settle"
        ).running() as federation:
            compare(federation, places, expected, base, outages, settled)
    (given.out / f"{file.name}.txt").write_text(
        "".join(f"{note}\n" for note in base.notes + outages.notes + settled.notes)
    )
    yield (
        "unsolved"
        if base.unsolved
        else f"{base.worst_pu:.0e}" + ("" if expected["base"]["binding"] else ", not binding")
    )
    for stage in (outages, settled):
        yield f"{stage.agreeing} of {stage.states}" + f", {stage.unsolved} unsolved" * bool(stage.unsolved)
    yield f"{max(outages.worst_pu, settled.worst_pu):.0e}" if outages.states else ""
    yield from (
        str(sum(getattr(each, count) for each in (base, outages, settled)))
        for count in ("violations", "missed", "extra", "unwatched")
    )


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m bench.importing.agreement", description=__doc__)
    parser.add_argument(
        "reference", type=Path, help="a script that takes NETWORK OUT.json, and writes PowSyBl's states"
    )
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline")
    parser.add_argument("--out", type=Path, default="build/importing", help="keeps those states, and each difference")
    parser.add_argument("--restate-raw", action="store_true", help="give PowSyBl a RAW file as the importer does")
    given = parser.parse_args()
    given.out.mkdir(parents=True, exist_ok=True)
    print(
        "| File | Controls | Base case, pu | Outages that agree | Settled | "
        "Worst, pu | Violations | Missed | Extra | Unwatched |"
    )
    print("|---|---|--:|--:|--:|--:|--:|--:|--:|--:|")
    failed = False
    for file in (file for file in given.files if file.suffix.lower() != ".con"):
        cells = [f"`{file.name}`"]
        with tempfile.TemporaryDirectory(prefix="tieline-bench-") as scratch:
            try:
                for cell in try_file(given, file, Path(scratch)):
                    cells.append(cell)
            except Refused as failure:
                print(f"{file}: {failure}", file=sys.stderr)
                cells.append("failed")
                failed = True
        print(f"| {' | '.join(cells + [''] * (10 - len(cells)))} |", flush=True)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
