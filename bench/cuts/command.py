"""Strains public cases or imported files, and solves each in one center and in three cuts. It fails if a verdict
differs between them, or if a central Newton's method solves what none of them does."""

from __future__ import annotations

import argparse
import os
import shutil
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from bench.cli import positive
from bench.cuts.draw import draw_from_case, draw_from_import
from bench.cuts.judge import (
    Judgement,
    judge,
    lies_in_a_solved_island,
    solve_in_cuts,
    solved_centrally,
    unsolved_in_every_cut,
)
from bench.solver_audit import PUBLIC_CASES
from bench.strained.network import Oracle
from harness.replica import Refused

SIZES = {
    "small": "case300 case_ACTIVSg500 case1354pegase case1888rte case1951rte case_ACTIVSg2000",
    "medium": "case2383wp case2736sp case2746wp case2848rte case2868rte case2869pegase "
    "case3012wp case3120sp case3375wp",
    "large": "case6468rte case6470rte case6495rte case6515rte case9241pegase case_ACTIVSg10k",
}


def parse_arguments(words: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.cuts", description=__doc__)
    add = parser.add_argument
    add("seed", type=int, help="the first")
    add("count", type=positive, help="studies, with successive seeds")
    add(
        "cases",
        nargs="+",
        help=f"{', '.join(SIZES)}, public cases, case files or imported studies; the seeds take them in turn",
    )
    add("--out", type=Path, default="build/cuts", help="keeps each study that has a fault, with its commands")
    add("--outages", type=positive, default=120, help="of each study, at most (%(default)s)")
    add("--processes", type=positive, default=len(os.sched_getaffinity(0)))
    add("--program", type=Path, default="build/bin/solve_study")
    add("--oracle", type=Path, default="build/bin/central_states")
    given = parser.parse_args(words)
    names = [name for each in given.cases for name in SIZES.get(each, "").split() or [each]]
    given.cases = [Path(name) if Path(name).exists() else PUBLIC_CASES / f"{name}.m" for name in names]
    if missing := [name for name, path in zip(names, given.cases, strict=True) if not path.exists()]:
        parser.error(f"no such case: {', '.join(missing)}")
    return given


def audit(given: argparse.Namespace, seed: int) -> Judgement:
    source, random = given.cases[seed % len(given.cases)], np.random.default_rng(seed)
    study, scratch = given.out / str(seed), given.out / f"scratch-{os.getpid()}"
    shutil.rmtree(study, ignore_errors=True)
    for folder in (study / "snapshots", scratch):
        folder.mkdir(parents=True, exist_ok=True)
    counts = {"one": 1, "few": random.integers(2, 9), "many": random.integers(37, 49)}
    options = {name: ["--areas", str(count)] for name, count in counts.items()}
    options["nearest"] = []
    try:
        if source.is_dir():
            draw_from_import(source, given.outages, random, study)
        else:
            draw_from_case(source, Oracle(given.oracle, scratch), given.outages, random, study)
        cuts = solve_in_cuts(given.program, study, options)
        # The oracle knows no switches or controls. It judges an import's `case.m`, if that is given too.
        unsolved = [] if source.is_dir() else unsolved_in_every_cut(cuts)
        solvable = solved_centrally(given.oracle, study, unsolved)
        found = judge(cuts, {case for case in solvable if lies_in_a_solved_island(given.program, study, case)})
    except (ValueError, Refused) as failure:
        found = Judgement(Counter({"failed runs": 1}), [str(failure)])
    shutil.rmtree(scratch)
    if not found.faults:
        shutil.rmtree(study)
    return Judgement(
        found.counts, [f"{study}, from {source.parent.name}/{source.name}, {fault}" for fault in found.faults]
    )


def main(words: list[str] | None = None) -> int:
    given = parse_arguments(words)
    total = Judgement()
    with ProcessPoolExecutor(given.processes) as pool:
        for found in pool.map(partial(audit, given), range(given.seed, given.seed + given.count)):
            for fault in found.faults:
                print(f"FAULT in {fault}", flush=True)
            total.counts.update(found.counts)
            total.faults += found.faults
    print("| Cases | Count |\n|---|--:|")
    for name, count in [*total.counts.most_common(), ("faults", len(total.faults))]:
        print(f"| {name} | {count:,} |")
    return 1 if total.faults else 0
