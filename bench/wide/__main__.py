"""Publishes snapshots with new data in each on a running federation, and checks the answers. A wrong one fails."""

from __future__ import annotations

import argparse
import sys
from pathlib import Path

from bench.cli import positive, run_command
from bench.measure import Figures
from bench.wide.measure import RemoteRun, heavy_reading
from bench.wide.remote import TURN_TO_SIBLING_AFTER_S, RemoteFederation
from bench.workload import Workload


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.wide", description=__doc__)
    parser.add_argument("study", type=Path, help="the study folder")
    parser.add_argument("federation", type=Path, help="the folder that split made of it, with every center's keys")
    parser.add_argument("--snapshots", type=positive, default=100, help="to time, after the first (%(default)s)")
    parser.add_argument("--seconds", type=float, default=float("inf"), help="start no snapshot after this long")
    parser.add_argument("--first", type=positive, default=1, help="the first snapshot ID, unused so far (%(default)s)")
    parser.add_argument("--period", type=float, default=0, help="least seconds between snapshots (%(default)s)")
    parser.add_argument(
        "--turn-after",
        type=float,
        default=TURN_TO_SIBLING_AFTER_S,
        help="seconds after which a submission goes to a sibling too (%(default)s)",
    )
    parser.add_argument("--overload", action="store_true", help="submit every --period, without waiting for results")
    parser.add_argument("--readers", type=int, default=0, help="clients that read at one center without pause")
    parser.add_argument("--every-outage", action="store_true", help="the split had --contingencies all")
    parser.add_argument("--checks", type=positive, default=2, help="snapshots whose answers to check (%(default)s)")
    parser.add_argument("--sample", type=int, default=12, help="outages to check in each (%(default)s)")
    return parser


def benchmark(arguments: argparse.Namespace, _scratch: Path) -> Figures:
    federation = RemoteFederation(arguments.federation, arguments.turn_after)
    workload = Workload(arguments.study, federation, seed=1)
    run = RemoteRun(arguments.study, federation, workload, arguments.period, first_snapshot=arguments.first)
    with heavy_reading(federation, arguments.readers):
        if arguments.overload:
            figures = run.time_overload(arguments.snapshots, arguments.period)
        else:
            figures = run.time_in_turn(arguments.snapshots, arguments.seconds)
    return figures | run.check_answers(federation.rules(), arguments.every_outage, arguments.checks, arguments.sample)


if __name__ == "__main__":
    sys.exit(run_command(options(), benchmark))
