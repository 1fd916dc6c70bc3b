"""Kills, restarts and pauses the first replica of every center during snapshots. A refusal or a wrong answer fails."""

from __future__ import annotations

import argparse
import os
import signal
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.cli import add_study_options, rules_of, run_command, study_folder
from bench.measure import Figures, Run
from bench.overload.controls import Controls
from bench.overload.network import compiled
from bench.workload import Workload
from harness.federation import Federation, Program, split
from harness.physics import expect
from harness.replica import Replica, wait_until


class Crowd(Federation):
    """Its clients go by the slowed clock, and avoid the first replicas."""

    controls: Controls

    def submit_and_read(self, replica: Replica, snapshot: int, measured_at: str, body: bytes) -> tuple[Any, bytes]:
        replica.submit(snapshot, self.controls.wall_time(), body)
        while (outcome := replica.get(f"/v1/snapshots/{snapshot}?wait=2"))["state"] not in ("published", "incomplete"):
            pass
        return outcome, replica.solution(snapshot, outcome)


def signal_all(replicas: Sequence[Replica], number: int) -> None:
    for replica in replicas:
        os.kill(replica.pid, number)


def benchmark(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program, rules = Program(arguments.tieline.resolve()), rules_of(arguments)
    study = study_folder(program, arguments.study, scratch)
    crowd = Crowd(
        program, split(program, study, scratch / "federation", *rules.split_options(), *arguments.split).folder
    )
    crowd.controls = controls = Controls(scratch / "controls", 0, arguments.slowdown, 0, narrow_every=0)
    os.environ.update(controls.environment, LD_PRELOAD=str(compiled("slow_clock.c", scratch, "-shared", "-fPIC")))
    with crowd.running(), ThreadPoolExecutor(1) as pool:
        run = Run(study, crowd, Workload(study, crowd, seed=1), period_s=0)
        victims = crowd.one_per_center()
        undetermined: list[int] = []

        def latency_s(strike: Callable[[], None]) -> float:
            snapshot = len(run.publications) + 1
            publishing = pool.submit(crowd.publish, snapshot, run.workload.files(snapshot), crowd.one_per_center(1))
            controls.sleep(arguments.after)
            strike()
            publication = run.publications[snapshot] = publishing.result()
            expect(publication.solution is not None, f"snapshot {snapshot} was refused: {publication.outcome}")
            undetermined.append(crowd.one_per_center(1)[0].undetermined(snapshot))
            print(f"snapshot {snapshot}: {publication.latency_s / controls.slowdown:.1f} s", file=sys.stderr)
            return publication.latency_s / controls.slowdown

        figures: Figures = {"first_s": latency_s(lambda: None)}
        figures["paused_s"] = latency_s(lambda: signal_all(victims, signal.SIGSTOP))
        figures["resumed_s"] = latency_s(lambda: signal_all(victims, signal.SIGCONT))
        figures["killed_s"] = latency_s(lambda: signal_all(victims, signal.SIGKILL))
        for victim in victims:
            crowd.kill(victim)
        figures["restarted_s"] = latency_s(lambda: crowd.start(victims))
        wait_until(lambda: all(victim.is_healthy() for victim in victims), "the restarted replicas are healthy")
        checked = run.check_answers(rules, False, snapshots=len(figures), outages_each=1)
        return figures | {"undetermined": undetermined} | checked


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.overload.crowd", description=__doc__)
    add_study_options(parser, "--deadline")
    parser.add_argument("--slowdown", type=float, default=1, help="of the clocks, so that few cores stand for many")
    parser.add_argument("--after", type=float, default=1, help="seconds from a submission to its fault (%(default)s)")
    return parser


if __name__ == "__main__":
    sys.exit(run_command(options(), benchmark))
