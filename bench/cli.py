"""What the benchmarks' commands share: built-in studies, options, and how figures and failures are printed."""

from __future__ import annotations

import argparse
import json
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from bench.measure import Figures
from harness.federation import Program
from harness.physics import Rules, WrongAnswer
from harness.replica import Refused

SYNTHETIC_STUDIES = {
    "synth:default": "",
    "synth:uneven": "--seed 2 --skew 0.8 --limited-share 0.33 --multi-element-share 0.05",
    "synth:heavy": "--seed 3 --load-scale 1.5 --collapse-share 0.01",
    "synth:trip": "--seed 4 --snapshots 4 --trip-snapshot 3",
    "synth:large": "--seed 5 --areas 40 --buses 250000 --ties 2000",
    "synth:devices": "--controls --steps --schemes",
    "synth:small": "--areas 3 --buses 600 --ties 15 --contingencies 60",
}


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not positive")
    return int(text)


def _study(name: str) -> str:
    if name not in SYNTHETIC_STUDIES and not Path(name).exists():
        raise argparse.ArgumentTypeError(f"{name} is not there, and is none of {', '.join(SYNTHETIC_STUDIES)}")
    return name


def add_study_options(parser: argparse.ArgumentParser, *split_options: str) -> None:
    """For a command that splits a study and runs it. The options for `split` are gathered under that name."""
    parser.add_argument("study", type=_study, help=f"a study folder, or one of {', '.join(SYNTHETIC_STUDIES)}")
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline", help="the program, of any commit")
    passed = parser.add_argument_group("passed to split")
    for name in ("--replicas", "--base-port", *split_options):
        passed.add_argument(
            name, action="append", dest="split", type=f"{name}={{}}".format, metavar="VALUE", default=[]
        )
    passed.add_argument("--slack", choices=("shared", "reference"), default="shared")
    passed.add_argument("--no-q-limits", action="store_true")
    passed.add_argument("--settle", action="store_true")


def rules_of(arguments: argparse.Namespace) -> Rules:
    return Rules(shared_slack=arguments.slack == "shared", q_limits=not arguments.no_q_limits, settles=arguments.settle)


def study_folder(program: Program, name: str, scratch: Path) -> Path:
    """Writes the study first, if it is a built-in one."""
    if name not in SYNTHETIC_STUDIES:
        return Path(name)
    program.succeed("synth", scratch / "study", *SYNTHETIC_STUDIES[name].split())
    return scratch / "study"


def shown(value: object) -> str:
    if isinstance(value, dict):
        return "  ".join(f"{name} {shown(part)}" for name, part in value.items())
    return f"{value:.{3 if value < 100 else 0}f}" if isinstance(value, float) else str(value)


def run_command(parser: argparse.ArgumentParser, measure: Callable[[argparse.Namespace, Path], Figures]) -> int:
    """Gives `measure` a scratch folder, and prints its figures. A wrong answer prints none, and the exit code is 1."""
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    arguments = parser.parse_args()
    try:
        with tempfile.TemporaryDirectory(prefix="tieline-bench-") as scratch:
            figures = measure(arguments, Path(scratch))
    except (WrongAnswer, Refused, OSError) as failure:
        print(f"FAILED: {failure}", file=sys.stderr)
        return 1
    width = 2 + max(map(len, figures))
    lines = (f"{name:<{width}}{shown(value)}" for name, value in figures.items())
    print(json.dumps(figures) if arguments.json else "\n".join(lines))
    return 0
