"""Times a study as if each replica had a machine of its own, with 40 ms between centers, and checks the answers.

It needs root or user namespaces."""

from __future__ import annotations

import argparse
import json
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.cli import positive, run_command
from bench.measure import Figures, Run
from bench.overload.network import compiled
from bench.overload.rig import Layout, Means, Rig
from bench.wide.measure import costs
from bench.wide.remote import RemoteReplica
from bench.workload import Workload
from harness.case import read_case
from harness.federation import Program
from harness.physics import expect
from harness.replica import Replica, at_once
from history.machines import ISOLATE

LARGE_CENTERS = 3
"""Those with the longest lists have twice the cores."""
SLOWDOWN_AT_FIRST = 2
STRIKES = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


class Machines(Rig):
    def __init__(self, arguments: argparse.Namespace, scratch: Path) -> None:
        centers = len(set(read_case(arguments.study / "case.m").bus["area"]))
        share = (len(os.sched_getaffinity(0)) - 1) / centers
        self.slowed = Means(share * arguments.slowdown, arguments.mbit_s)
        self.at_first = Means(share * min(arguments.slowdown, SLOWDOWN_AT_FIRST), arguments.mbit_s)
        program = Program(arguments.tieline.resolve())
        layout = Layout(arguments.replicas, arguments.narrow_every, (f"--deadline={arguments.deadline}",))
        super().__init__(program, arguments.study, centers, self.at_first, scratch, layout)
        self._library = compiled("own_machine.c", scratch, "-shared", "-fPIC")
        self.by_list = sorted(self.centers, key=self._list_bytes, reverse=True)
        self._cores_each = arguments.cores

    def _list_bytes(self, center: str) -> int:
        return (self.folder / "centers" / center / "contingencies.csv").stat().st_size

    def machine_of(self, replica: Replica) -> tuple[int, dict[str, str]]:
        cores = self._cores_each * (2 if replica.center in self.by_list[:LARGE_CENTERS] else 1)
        preloaded = super().machine_of(replica)[1]["LD_PRELOAD"]
        return cores, {"LD_PRELOAD": f"{self._library} {preloaded}", "TIELINE_RIG_CORES": str(cores)}


def benchmark(arguments: argparse.Namespace, scratch: Path) -> Figures:
    rig = Machines(arguments, scratch)
    rig.start_all(one_by_one=False)
    rig.load_models(one_by_one=False)
    rig.provide(rig.slowed)
    run = Run(arguments.study, rig, Workload(arguments.study, rig, seed=1), period_s=0)
    readers = [replicas[-1] for replicas in rig.centers.values()]
    figures: Figures = {}
    victims: list[Replica] = []
    for snapshot in arguments.snapshots:
        files, before = run.workload.files(snapshot), [each.metrics() for each in rig.remotes]
        with ThreadPoolExecutor(1) as pool:
            publishing = pool.submit(rig.publish, snapshot, files, readers)
            if arguments.strike and snapshot == arguments.snapshots[-1]:
                rig.controls.sleep(arguments.strike_at)
                victims = [replicas[0] for replicas in rig.centers.values()]
                for victim in victims:
                    os.kill(victim.pid, STRIKES[arguments.strike])
            publication = run.publications[snapshot] = publishing.result()
        expect(publication.solution is not None, f"snapshot {snapshot} was refused: {publication.outcome}")
        for victim in victims:
            os.kill(victim.pid, signal.SIGKILL)
        spent = costs([each.center for each in rig.remotes], before, at_once(rig.remotes, RemoteReplica.metrics), 1)
        shown = figures[f"snapshot_{snapshot}"] = {
            "s": publication.latency_s / rig.controls.slowdown,
            "undetermined": readers[0].undetermined(snapshot),
        }
        print(f"snapshot {snapshot}: {json.dumps(shown | spent)}", file=sys.stderr, flush=True)
    rig.replicas = [each for each in rig.replicas if each not in victims]
    rig.provide(rig.at_first)
    return figures | run.check_answers(rig.rules(), False, snapshots=1, outages_each=arguments.sample)


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.overload.apart", description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline", help="the program, of any commit")
    parser.add_argument(
        "--snapshots", type=positive, nargs="+", default=[1, 2, 3], help="rising IDs of drifting ones (%(default)s)"
    )
    parser.add_argument("--slowdown", type=float, default=10, help="each core stands for so many (%(default)s)")
    parser.add_argument("--replicas", type=positive, default=3, help="in each center (%(default)s)")
    parser.add_argument("--cores", type=positive, default=4, help="of each replica's machine (%(default)s)")
    parser.add_argument("--mbit-s", type=float, default=300, help="that a center's replicas share (%(default)s)")
    parser.add_argument("--narrow-every", type=positive, default=0, help="so-many-th link: a tenth as fast, and 150 ms")
    parser.add_argument("--deadline", type=float, default=30, help="of a snapshot, in seconds (%(default)s)")
    parser.add_argument("--strike", choices=STRIKES, help="each center's first replica, in the last snapshot")
    parser.add_argument("--strike-at", type=float, default=1, help="seconds into it (%(default)s)")
    parser.add_argument("--sample", type=int, default=2, help="outages to check in the last snapshot (%(default)s)")
    return parser


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-m", "bench.overload.apart", *sys.argv[1:]])
    sys.exit(run_command(options(), benchmark))
