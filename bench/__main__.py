"""Publishes snapshots with new data in each on a real federation, and prints what that cost. A wrong answer fails."""

from __future__ import annotations

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from bench.measure import Figures, Run
from bench.workload import Workload
from harness.federation import Program, split
from harness.physics import Rules, WrongAnswer
from harness.replica import Refused

SYNTHETIC_STUDIES = {
    "default": "",
    "uneven": "--seed 2 --skew 0.8 --limited-share 0.33 --multi-element-share 0.05",
    "heavy": "--seed 3 --load-scale 1.5 --collapse-share 0.01",
    "trip": "--seed 4 --snapshots 4 --trip-snapshot 3",
    "large": "--seed 5 --areas 40 --buses 250000 --ties 2000",
    "small": "--areas 3 --buses 600 --ties 15 --contingencies 60",
}


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not positive")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m bench", description=__doc__)
    names = ", ".join(f"synth:{name}" for name in SYNTHETIC_STUDIES)
    parser.add_argument("study", help=f"a study folder, or one of {names}")
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline", help="the program, of any commit")
    parser.add_argument("--snapshots", type=positive, default=200, help="to time, after the first (%(default)s)")
    parser.add_argument("--period", type=float, default=0, help="least seconds between snapshots (%(default)s)")
    parser.add_argument("--seed", type=positive, default=1, help="of the drift (%(default)s)")
    parser.add_argument("--checks", type=positive, default=2, help="snapshots whose answers to check (%(default)s)")
    parser.add_argument("--sample", type=int, default=12, help="outages to check in each (%(default)s)")
    parser.add_argument("--read-snapshots", type=int, default=10, help="more, to time reads under (%(default)s)")
    parser.add_argument("--keep", type=Path, help="a new folder in which to keep the federation and its logs")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    passed = parser.add_argument_group("passed to split")
    for name in ("--replicas", "--areas", "--contingencies", "--deadline", "--base-port"):
        passed.add_argument(
            name, action="append", dest="split", type=f"{name}={{}}".format, metavar="VALUE", default=[]
        )
    passed.add_argument("--slack", choices=("shared", "reference"), default="shared")
    passed.add_argument("--no-q-limits", action="store_true")
    arguments = parser.parse_args()
    if arguments.study.startswith("synth:") and arguments.study.removeprefix("synth:") not in SYNTHETIC_STUDIES:
        parser.error(f"there is no {arguments.study}; choose from {names}")
    return arguments


def study_folder(program: Program, name: str, scratch: Path) -> Path:
    """Writes the study first, if it is a built-in one."""
    if not name.startswith("synth:"):
        return Path(name)
    program.succeed("synth", scratch / "study", *SYNTHETIC_STUDIES[name.removeprefix("synth:")].split())
    return scratch / "study"


def benchmark(arguments: argparse.Namespace, folder: Path) -> Figures:
    program = Program(arguments.tieline.resolve())
    study = study_folder(program, arguments.study, folder)
    rules = Rules(shared_slack=arguments.slack == "shared", q_limits=not arguments.no_q_limits)
    federation = split(program, study, folder / "federation", *rules.split_options(), *arguments.split)
    started = time.monotonic()
    with federation.running():
        figures = {"study": arguments.study, "cores": len(os.sched_getaffinity(0)), "up_s": time.monotonic() - started}
        run = Run(study, federation, Workload(study, federation, arguments.seed), arguments.period)
        figures |= run.time_snapshots(arguments.snapshots)
        every_outage = "--contingencies=all" in arguments.split
        figures |= run.check_answers(rules, every_outage, arguments.checks, arguments.sample)
        return figures | (run.time_reads(arguments.read_snapshots) if arguments.read_snapshots > 0 else {})


def shown(value: object) -> str:
    if isinstance(value, dict):
        return "  ".join(f"{name} {shown(part)}" for name, part in value.items())
    return f"{value:.{3 if value < 100 else 0}f}" if isinstance(value, float) else str(value)


def main() -> int:
    arguments = parse_arguments()
    try:
        with tempfile.TemporaryDirectory(prefix="tieline-bench-") as scratch:
            figures = benchmark(arguments, arguments.keep or Path(scratch))
    except (WrongAnswer, Refused, OSError) as failure:
        print(f"FAILED: {failure}", file=sys.stderr)
        return 1
    print(json.dumps(figures) if arguments.json else "\n".join(f"{k:<24}{shown(v)}" for k, v in figures.items()))
    return 0


if __name__ == "__main__":
    sys.exit(main())
