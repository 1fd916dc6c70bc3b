"""Times Tieline, lightsim2grid and PowSyBl Open Load Flow in turn on the same snapshot, outages and cores."""

from __future__ import annotations

import argparse
import os
import random
from functools import partial
from importlib import import_module
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple

from bench.cli import add_study_options, positive, rules_of, run_command, study_folder
from bench.measure import Figures, Run
from bench.peers.ours import Ours
from bench.peers.problem import AS_TIELINE, Problem
from bench.peers.race import Race, Trial
from bench.workload import Workload
from harness.case import read_case, read_outages
from harness.federation import Program, split
from harness.verdicts import unstudied


class Entrant(NamedTuple):
    module: str
    solver: str
    trial: Trial
    timed_outages: int


# lightsim2grid exports its KLU to the whole process, so it is imported only after PowSyBl has run with its own.
PEERS = {
    "pypowsybl": Entrant("bench.peers.powsybl", "Powsybl", Trial(4, 240), 64),
    "lightsim2grid": Entrant("bench.peers.lightsim", "Lightsim", Trial(24, 60), 3000),
}


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.peers", description=__doc__)
    add = parser.add_argument
    add_study_options(parser, "--deadline")
    add("--snapshots", type=positive, default=30, help="to time Tieline on (%(default)s)")
    add("--peers", nargs="+", choices=PEERS, default=list(PEERS))
    add("--sample", type=positive, default=16, help="outages whose voltages to compare (%(default)s)")
    add("--repeats", type=positive, default=3, help="timed runs of each peer (%(default)s)")
    for name, entrant in PEERS.items():
        add(f"--{name}-outages", type=positive, default=entrant.timed_outages, help="to time, at most (%(default)s)")
    return parser


def _race_peers(given: argparse.Namespace, race: Race, latency_s: dict[str, float]) -> dict[str, Figures]:
    found = {}
    for name in (name for name in PEERS if name in given.peers):
        module = import_module(PEERS[name].module)
        build = partial(getattr(module, PEERS[name].solver), race.problem, AS_TIELINE)
        mode, one_core_s = race.fastest(build, module.modes(race.problem.rules), PEERS[name].trial)
        figures: Figures = {"one_core_ms_per_outage": 1e3 * one_core_s} | race.time(
            build(mode), getattr(given, f"{name}_outages")
        )
        for rank in ("p50", "p99"):
            ours_s = latency_s[rank]
            ratios = {"wall": figures["wall_s"]["best"] / ours_s, "ideal": figures["ideal_s"] / ours_s}
            figures[f"times_tieline_{rank}"] = ratios
        found[name] = {"version": version(name), "mode": vars(mode), **figures}
    return found


def compete(given: argparse.Namespace, folder: Path) -> Figures:
    program, cores = Program(given.tieline.resolve()), len(os.sched_getaffinity(0))
    study, rules = study_folder(program, given.study, folder), rules_of(given)
    model = read_case(study / "case.m")
    listed = list(read_outages(study, model).items())
    outages = dict(random.Random(1).sample(listed, len(listed)))
    with split(program, study, folder / "federation", *rules.split_options(), *given.split).running() as federation:
        run = Run(study, federation, Workload(study, federation, 1), 0)
        figures = {"study": given.study, "cores": cores} | run.time_snapshots(given.snapshots)
        last = run.published()[-1]
        problem = Problem(run.workload.case(model, last), rules)
        ours = Ours(federation, last, problem, outages)
        # A peer has only the main island, so it would "solve" an outage in a dark or unsolved part by doing nothing.
        outside = unstudied(problem.stated, outages, ours.base)
        studied = {name: lost for name, lost in outages.items() if name not in outside}
        answers = ours.base.voltage, set(ours.unsolved()), ours.after
        race = Race(problem, studied, *answers, given.sample, cores, given.repeats)
        results = {"tieline": figures} | _race_peers(given, race, figures["publish_latency_s"])
    return {f"{who} {name}": value for who, each in results.items() for name, value in each.items()}


def main() -> int:
    return run_command(options(), compete)
