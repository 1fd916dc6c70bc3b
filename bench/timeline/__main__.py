"""Shows when the replicas end each phase of the slowest snapshot, what the cores do meanwhile, and who is last."""

from __future__ import annotations

import argparse
import json
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.cli import add_study_options, positive, rules_of, run_command, study_folder
from bench.measure import Figures, Run
from bench.timeline.table import slowest
from bench.timeline.watch import watch
from bench.workload import Workload
from harness.federation import Program, split

LAST_DECISION_S = 0.5
"""The clients read at one replica of each center, and its siblings may decide a little later."""


def run(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program, rules = Program(arguments.tieline.resolve()), rules_of(arguments)
    study = study_folder(program, arguments.study, scratch)
    federation = split(program, study, scratch / "federation", *rules.split_options(), *arguments.split)
    over = scratch / "over"
    with federation.running(), ProcessPoolExecutor(1) as pool:
        snapshots = Run(study, federation, Workload(study, federation, arguments.seed), period_s=0)
        watching = pool.submit(watch, federation.folder, over.exists)
        try:
            published = [snapshots.publish_next() for _ in range(1 + arguments.snapshots)][1:]
            time.sleep(LAST_DECISION_S)
        finally:
            over.touch()
        figures = slowest([watching.result()], after=1)
        checked = snapshots.check_answers(rules, "--contingencies=all" in arguments.split, 1, arguments.sample)
    return {"refused": sum(each.solution is None for each in published)} | checked | figures


def record(arguments: argparse.Namespace, _scratch: Path) -> Figures:
    end = time.monotonic() + arguments.seconds
    return watch(arguments.federation, lambda: time.monotonic() > end)


def report(arguments: argparse.Namespace, _scratch: Path) -> Figures:
    return slowest([json.loads(file.read_text()) for file in arguments.records], arguments.after)


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.timeline", description=__doc__)
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("run", help="a study on this machine, with its answers checked")
    step.set_defaults(step=run)
    add_study_options(step, "--areas", "--contingencies", "--deadline")
    step.add_argument("--snapshots", type=positive, default=5, help="to watch, after the first (%(default)s)")
    step.add_argument("--seed", type=positive, default=1, help="of the drift (%(default)s)")
    step.add_argument("--sample", type=int, default=3, help="outages to check in the last (%(default)s)")
    step = steps.add_parser("watch", help="on each machine, while clients submit; --json prints its record")
    step.set_defaults(step=record)
    step.add_argument("federation", type=Path, help="the federation's folder")
    step.add_argument("--seconds", type=float, required=True)
    step = steps.add_parser("report", help="the table of all machines' records, whose clocks must agree")
    step.set_defaults(step=report)
    step.add_argument("records", type=Path, nargs="+")
    step.add_argument("--after", type=int, default=1, help="leave out the snapshots up to this ID (%(default)s)")
    return parser


if __name__ == "__main__":
    sys.exit(run_command(options(), lambda arguments, scratch: arguments.step(arguments, scratch)))
