"""Shows what distance costs a study's verdicts: with a replica of each center killed, and with impossible readings.

It ends with exit code 1 if an outage or a refusal is lost to the clock. It needs root or user namespaces."""

from __future__ import annotations

import argparse
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.cli import positive, run_command
from bench.measure import Figures, Run
from bench.overload.rig import Means, Rig
from bench.workload import Workload
from harness.federation import Program
from harness.physics import expect
from harness.replica import Replica
from history.machines import ISOLATE

FAR_ROUND_TRIP_S = 0.2
REACTIVE_GROWTH = 3


def with_impossible_load(readings: bytes) -> bytes:
    rows = [line.split(",") for line in readings.decode().splitlines()]
    for row in rows:
        if row[0] == "bus" and row[2] == "qd":
            row[3] = f"{REACTIVE_GROWTH * float(row[3]):.4f}"
    return "".join(",".join(row) + "\n" for row in rows).encode()


def benchmark(arguments: argparse.Namespace, scratch: Path) -> Figures:
    means = Means(arguments.cores, 100)
    rig = Rig(Program(arguments.tieline.resolve()), arguments.study, arguments.centers, means, scratch)
    rig.start_all(one_by_one=False)
    rig.load_models(one_by_one=False)
    workload = Workload(arguments.study, rig, seed=1)
    files, number = workload.files(arguments.snapshot), arguments.snapshot

    def publish(snapshot: int, through: list[Replica]) -> Figures:
        publication = rig.publish(snapshot, files, through)
        expect(publication.solution is not None, f"snapshot {snapshot} was refused: {publication.outcome}")
        run.publications[snapshot] = publication
        figures = {"s": publication.latency_s / rig.controls.slowdown}
        figures["undetermined"] = through[0].undetermined(snapshot)
        print(f"snapshot {snapshot}: {figures}", file=sys.stderr)
        return figures

    run = Run(arguments.study, rig, workload, period_s=0)
    calm = publish(number, rig.one_per_center())
    checked = run.check_answers(rig.rules(), False, snapshots=1, outages_each=1)
    # Those that have just done most of their centers' work will do so again.
    victims = [max(replicas, key=Replica.cpu_s) for replicas in rig.centers.values()]
    survivors = [rig.from_replica(victim)[1] for victim in victims]
    with ThreadPoolExecutor(1) as pool:
        publishing = pool.submit(publish, number + 1, survivors)
        rig.controls.sleep(calm["s"] / 2)
        for victim in victims:
            os.kill(victim.pid, signal.SIGKILL)
        struck = publishing.result()
    expect(struck["undetermined"] <= calm["undetermined"], f"outages were lost to the clock: {calm}, {struck}")

    rig.controls.set_apart(FAR_ROUND_TRIP_S)
    rig.controls.sleep(arguments.settling)
    heaviest = max(files, key=lambda center: len(files[center]))
    refused = rig.publish(number + 2, files | {heaviest: with_impossible_load(files[heaviest])}, survivors)
    expect(refused.outcome.get("reason") == "diverged", f"{heaviest} sent impossible readings: {refused.outcome}")
    impossible = {"s": refused.latency_s / rig.controls.slowdown, "at": heaviest}
    impossible["suspects"] = refused.outcome["suspect_areas"]
    return {"calm": calm, "struck": struck, "impossible": impossible} | checked


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.overload.distant", description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline", help="the program, of any commit")
    parser.add_argument("--centers", type=positive, default=14, help="as many as the study has (%(default)s)")
    parser.add_argument("--cores", type=float, default=4, help="of each center (%(default)s)")
    parser.add_argument(
        "--snapshot", type=positive, default=1, help="of the drifting ones, sent each time (%(default)s)"
    )
    parser.add_argument("--settling", type=float, default=3, help="seconds to learn the longer trips (%(default)s)")
    return parser


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-m", "bench.overload.distant", *sys.argv[1:]])
    sys.exit(run_command(options(), benchmark))
