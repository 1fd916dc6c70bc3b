"""Writes a study of one case by its own areas, with drawn outages and snapshots. The case must hold its solution."""

from __future__ import annotations

import argparse
import shutil
from pathlib import Path

import numpy as np

from bench.strained.events import draw_outages, draw_snapshot
from bench.strained.study import MOST_OUTAGES
from harness.case import read_case, write_outages

SWITCHINGS = (0, 8, 8)
"""By snapshot."""


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.strained.own_areas", description=__doc__)
    parser.add_argument("case", type=Path, help="a MATPOWER file")
    parser.add_argument("study", type=Path, help="the folder to write")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    case, random = read_case(given.case), np.random.default_rng(given.seed)
    (given.study / "snapshots").mkdir(parents=True)
    shutil.copyfile(given.case, given.study / "case.m")
    voltage = case.bus["vm"] * np.exp(1j * np.radians(case.bus["va"]))
    write_outages(draw_outages(case, voltage, MOST_OUTAGES, random), given.study / "contingencies.csv")
    for number, switchings in enumerate(SWITCHINGS, 1):
        (given.study / f"snapshots/{number}.csv").write_text(draw_snapshot(case, switchings, random))


if __name__ == "__main__":
    main()
