"""Publishes snapshots with new data in each on a real federation, and prints what that cost. A wrong answer fails."""

from __future__ import annotations

import argparse
import os
import sys
import time
from pathlib import Path

from bench.cli import add_study_options, positive, rules_of, run_command, study_folder
from bench.measure import Figures, Run
from bench.strikes import time_strikes
from bench.workload import Workload
from harness.federation import Program, split


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench", description=__doc__)
    add_study_options(parser, "--areas", "--contingencies", "--deadline")
    parser.add_argument("--snapshots", type=positive, default=200, help="to time, after the first (%(default)s)")
    parser.add_argument("--period", type=float, default=0, help="least seconds between snapshots (%(default)s)")
    parser.add_argument("--seed", type=positive, default=1, help="of the drift (%(default)s)")
    parser.add_argument("--checks", type=positive, default=2, help="snapshots whose answers to check (%(default)s)")
    parser.add_argument("--sample", type=int, default=12, help="outages to check in each (%(default)s)")
    parser.add_argument("--read-snapshots", type=int, default=10, help="more, to time reads under (%(default)s)")
    parser.add_argument("--memory-snapshots", type=int, default=0, help="more, to find the peak in (%(default)s)")
    parser.add_argument("--strikes", type=int, default=0, help="more, in which a replica fails (%(default)s)")
    parser.add_argument("--keep", type=Path, help="a new folder in which to keep the federation and its logs")
    parser.add_argument("--retain-gb", type=float, help="each replica's limit on solutions, to spare the disk")
    return parser


def benchmark(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program, rules, folder = Program(arguments.tieline.resolve()), rules_of(arguments), arguments.keep or scratch
    study = study_folder(program, arguments.study, folder)
    federation = split(program, study, folder / "federation", *rules.split_options(), *arguments.split)
    if arguments.retain_gb:
        for settings in federation.folder.glob("centers/*/replica-*.toml"):
            settings.write_text(f"{settings.read_text()}\n[retention]\nsolution_gb = {arguments.retain_gb}\n")
    started = time.monotonic()
    with federation.running():
        figures = {"study": arguments.study, "cores": len(os.sched_getaffinity(0)), "up_s": time.monotonic() - started}
        run = Run(study, federation, Workload(study, federation, arguments.seed), arguments.period)
        figures |= run.time_snapshots(arguments.snapshots)
        figures |= time_strikes(run, arguments.strikes) if arguments.strikes > 0 else {}
        every_outage = "--contingencies=all" in arguments.split
        figures |= run.check_answers(rules, every_outage, arguments.checks, arguments.sample)
        figures |= run.sample_memory(arguments.memory_snapshots) if arguments.memory_snapshots > 0 else {}
        figures |= run.time_reads(arguments.read_snapshots) if arguments.read_snapshots > 0 else {}
        return figures | run.time_new_models() | run.time_idling()


if __name__ == "__main__":
    sys.exit(run_command(options(), benchmark))
