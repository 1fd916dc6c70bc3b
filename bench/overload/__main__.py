"""Publishes snapshots among many small centers as their CPU or links are halved. It needs root or user namespaces."""

from __future__ import annotations

import argparse
import json
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.cli import positive, run_command
from bench.measure import Figures, Run
from bench.overload.rig import Layout, Means, Rig
from bench.workload import Workload
from harness.federation import Program
from harness.physics import Rules
from harness.replica import Replica
from history.machines import ISOLATE

HALVINGS = "1:100,0.5:100,0.25:100,0.125:100,1:50,1:25,1:12.5"
SETTLING_S = 0.3


def means(text: str) -> Means:
    return Means(*map(float, text.split(":")))


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.overload", description=__doc__)
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline", help="the program, of any commit")
    parser.add_argument("--centers", type=positive, default=100, help="how many (%(default)s)")
    parser.add_argument("--replicas", type=positive, default=3, help="in each center (%(default)s)")
    parser.add_argument("--study", type=Path, help="one with so many areas, in place of a synthetic one")
    parser.add_argument("--narrow-every", type=positive, default=0, help="so-many-th link: a tenth as fast, and 150 ms")
    parser.add_argument("--start", type=means, default="0.5:100", help="CORES:MBIT_S of each at first (%(default)s)")
    parser.add_argument(
        "--steps",
        type=lambda text: [means(each) for each in text.split(",")],
        default=HALVINGS,
        help="CORES:MBIT_S[:LOSS] for one snapshot after another; LOSS is a share, at one center (%(default)s)",
    )
    parser.add_argument("--gently", action="store_true", help="start the centers and load their models one by one")
    return parser


@contextmanager
def measuring(rig: Rig, name: str, figures: Figures) -> Iterator[Figures]:
    """Adds what the block cost under `name`, and shows it at once with its events, since a later step may fail."""
    before, cpu_s, began_s = rig.totals(), sum(map(Replica.cpu_s, rig.replicas)), rig.controls.now_s()
    step = figures[name] = {}
    yield step
    rig.controls.sleep(SETTLING_S)
    cpu_s, span_s = sum(map(Replica.cpu_s, rig.replicas)) - cpu_s, rig.controls.now_s() - began_s
    grown = rig.totals() - before
    step |= {
        "messages": int(grown["federation_sent_messages_total"]),
        "sent_mb": grown["federation_sent_bytes_total"] / 1e6,
        "cpu_s": cpu_s,
        "span_s": span_s,
        "memory_gb": sum(map(Replica.anonymous_bytes, rig.replicas)) / 1e9,
        "machine_load": os.getloadavg()[0],
    }
    events = {key.split('"')[1]: int(count) for key, count in grown.items() if key.startswith("events_total")}
    print(name, json.dumps(step), json.dumps(events), file=sys.stderr, flush=True)


def benchmark(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program, centers = Program(arguments.tieline.resolve()), arguments.centers
    study = arguments.study or scratch / "study"
    sizes = {"areas": 1, "buses": 60, "ties": 4, "contingencies": 30}
    if arguments.study is None:
        counts = (f"--{name}={each * centers}" for name, each in sizes.items())
        program.succeed("synth", study, "--snapshots=4", *counts)
    rig = Rig(program, study, centers, arguments.start, scratch, Layout(arguments.replicas, arguments.narrow_every))
    began_s = rig.controls.now_s()
    rig.start_all(one_by_one=arguments.gently)
    start = {"healthy_s": rig.controls.now_s() - began_s, "cpu_s": sum(map(Replica.cpu_s, rig.replicas))}
    figures: Figures = {"start": start}
    print("start", json.dumps(start), file=sys.stderr, flush=True)
    with measuring(rig, "models", figures):
        rig.load_models(one_by_one=arguments.gently)
    run = Run(study, rig, Workload(study, rig, seed=1), period_s=0)
    for number, step in enumerate([arguments.steps[0], *arguments.steps]):
        rig.provide(step)
        rig.controls.sleep(SETTLING_S)
        with measuring(rig, f"{number or 'first'}: {step.cores:g} cores, {step.mbit_s:g} Mbit/s", figures) as measured:
            publication = run.publish_next()
            measured["state"] = publication.outcome["state"]
            measured["latency_s"] = publication.latency_s / rig.controls.slowdown
    return figures | run.check_answers(Rules(shared_slack=True, q_limits=True), False, snapshots=2, outages_each=3)


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-m", "bench.overload", *sys.argv[1:]])
    sys.exit(run_command(options(), benchmark))
