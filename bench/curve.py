"""Plots publish latency against the number of outages, drawn at random from every branch and generator of a study."""

from __future__ import annotations

import argparse
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from matplotlib.figure import Figure

from harness.case import read_case, single_outages


def latency_s(study: Path, rows: list[str], snapshots: int) -> dict[str, float]:
    with tempfile.TemporaryDirectory(prefix="tieline-curve-") as scratch:
        for name in ("case.m", "snapshots"):
            Path(scratch, name).symlink_to(study.resolve() / name)
        Path(scratch, "contingencies.csv").write_text("\n".join(["id,kind,element", *rows, ""]))
        options = f"--snapshots {snapshots} --checks 1 --sample 2 --read-snapshots 0 --json".split()
        run = subprocess.run([sys.executable, "-m", "bench", scratch, *options], stdout=subprocess.PIPE, check=True)
    print(run.stdout.decode(), end="")
    latencies: dict[str, float] = json.loads(run.stdout)["publish_latency_s"]
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.curve", description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("plot", type=Path, help="an .svg or .png file")
    parser.add_argument("--outages", type=int, nargs="+", default=[100, 1000, 3000, 10_000, 30_000, 1_000_000])
    parser.add_argument("--snapshots", type=int, default=10, help="to time at each size (%(default)s)")
    arguments = parser.parse_args()

    outages = single_outages(read_case(arguments.study / "case.m"))
    rows = [f"{name},{kind},{row}" for name, [(kind, row)] in outages.items()]
    random.Random(1).shuffle(rows)
    counts = sorted({min(count, len(rows)) for count in arguments.outages})
    latencies = [latency_s(arguments.study, rows[:count], arguments.snapshots) for count in counts]

    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    axes.loglog(counts, [each["max"] for each in latencies], "x--", label=f"slowest of {arguments.snapshots}")
    axes.loglog(counts, [each["p50"] for each in latencies], "o-", label="median")
    axes.set(xlabel="Outages in each snapshot", ylabel="Publish latency, s")
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(which="both", alpha=0.3)
    axes.legend()
    figure.savefig(arguments.plot)


if __name__ == "__main__":
    main()
