"""Times Tieline, lightsim2grid and PowSyBl Open Load Flow in turn on the same snapshot, outages and cores."""

from __future__ import annotations

import argparse
import json
import os
import random
import sys
import tempfile
from functools import partial
from importlib import import_module
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple

from bench.__main__ import SYNTHETIC_STUDIES, positive, shown, study_folder
from bench.measure import Figures, Run
from bench.peers.ours import Ours
from bench.peers.problem import AS_TIELINE, Problem
from bench.peers.race import Race
from bench.workload import Workload
from harness.case import read_case, read_outages
from harness.federation import Program, split
from harness.physics import Rules, WrongAnswer
from harness.replica import Refused


class Entrant(NamedTuple):
    module: str
    solver: str
    trial_outages: int
    """On which each of its modes is tried."""
    timed_outages: int


# lightsim2grid exports its KLU to the whole process, so it is imported only after PowSyBl has run with its own.
PEERS = {
    "pypowsybl": Entrant("bench.peers.powsybl", "Powsybl", 4, 64),
    "lightsim2grid": Entrant("bench.peers.lightsim", "Lightsim", 24, 3000),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench.peers", description=__doc__)
    add = parser.add_argument
    add("study", help=f"a study folder, or synth:NAME with one of {', '.join(SYNTHETIC_STUDIES)}")
    add("--tieline", type=Path, default="build/bin/tieline", help="the program, of any commit")
    add("--snapshots", type=positive, default=30, help="to time Tieline on (%(default)s)")
    add("--peers", nargs="+", choices=PEERS, default=list(PEERS))
    add("--sample", type=positive, default=16, help="outages whose voltages to compare (%(default)s)")
    add("--repeats", type=positive, default=3, help="timed runs of each peer (%(default)s)")
    for name, entrant in PEERS.items():
        add(f"--{name}-outages", type=positive, default=entrant.timed_outages, help="to time, at most (%(default)s)")
    add("--json", action="store_true", help="print one JSON object")
    add("--slack", choices=("shared", "reference"), default="shared")
    add("--no-q-limits", action="store_true")
    for name in ("--replicas", "--deadline", "--base-port"):
        add(name, action="append", dest="split", type=f"{name}={{}}".format, metavar="VALUE", default=[])
    return parser.parse_args()


def _race_peers(given: argparse.Namespace, race: Race, latency_s: float) -> dict[str, Figures]:
    found = {}
    for name in (name for name in PEERS if name in given.peers):
        module = import_module(PEERS[name].module)
        build = partial(getattr(module, PEERS[name].solver), race.problem, AS_TIELINE)
        mode, one_core_s = race.fastest(build, module.modes(race.problem.rules), PEERS[name].trial_outages)
        figures: Figures = {"one_core_ms_per_outage": 1e3 * one_core_s} | race.time(
            build(mode), getattr(given, f"{name}_outages")
        )
        ratios = {"wall": figures["wall_s"]["best"] / latency_s, "ideal": figures["ideal_s"] / latency_s}
        found[name] = {"version": version(name), "mode": vars(mode), **figures, "times_tieline_p50": ratios}
    return found


def compete(given: argparse.Namespace, folder: Path) -> dict[str, Figures]:
    program, cores = Program(given.tieline.resolve()), len(os.sched_getaffinity(0))
    study, rules = study_folder(program, given.study, folder), Rules(given.slack == "shared", not given.no_q_limits)
    model = read_case(study / "case.m")
    listed = list(read_outages(study, model).items())
    outages = dict(random.Random(1).sample(listed, len(listed)))
    with split(program, study, folder / "federation", *rules.split_options(), *given.split).running() as federation:
        run = Run(study, federation, Workload(study, federation, 1), 0)
        figures = {"study": given.study, "cores": cores} | run.time_snapshots(given.snapshots)
        last = run.published()[-1]
        problem = Problem(run.workload.case(model, last), rules)
        ours = Ours(federation, last, problem, outages)
        answers = ours.base.voltage, set(ours.unsolved()), ours.after
        race = Race(problem, outages, *answers, given.sample, cores, given.repeats)
        return {"tieline": figures} | _race_peers(given, race, figures["publish_latency_s"]["p50"])


def main() -> int:
    given = parse_arguments()
    try:
        with tempfile.TemporaryDirectory(prefix="tieline-peers-") as scratch:
            results = compete(given, Path(scratch))
    except (WrongAnswer, Refused, OSError) as failure:
        print(f"FAILED: {failure}", file=sys.stderr)
        return 1
    lines = [f"{who:<15}{name:<24}{shown(value)}" for who, each in results.items() for name, value in each.items()]
    print(json.dumps(results) if given.json else "\n".join(lines))
    return 0
