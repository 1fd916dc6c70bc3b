"""How long a relief of a study's own violations takes at 40 ms, and what it does to snapshots. See bench/README.md."""

from __future__ import annotations

import argparse
import itertools
import os
import random
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from bench.overload.rig import Means, Rig
from bench.overload.studies import PAUSE_S, await_end, start, summary
from harness.federation import Program
from harness.physics import expect
from harness.replica import Replica
from history.machines import ISOLATE

Target = tuple[Replica, dict[str, Any]]


def targets_of(rig: Rig, seed: int) -> list[Target]:
    """At each center the worst flow and the worst voltage after an outage, and one more of each at random."""
    dice, targets = random.Random(seed), []
    for replica in rig.one_per_center():
        rows = replica.get("/v1/solutions/1/constraints")["constraints"]
        for kind in ("flow", "voltage"):
            found = [row for row in rows if row["kind"] == kind and row["level"] == "after_outage"]
            for row in found[:1] + dice.sample(found[1:], min(1, len(found[1:]))):
                targets.append((replica, {name: row[name] for name in ("kind", "element", "contingency")}))
    return targets


def relieve(rig: Rig, target: Target, plan: bool) -> tuple[float, Any]:
    """From the request until the answer has been read."""
    (replica, wanted), began_s = target, rig.controls.now_s()
    study = start(replica, {"snapshot": 1, "relieve": wanted | {"plan": plan}})
    expect((end := await_end(replica, study)) == "done", f"{replica.center}: {wanted} ends as {end}")
    answer = replica.get(f"/v1/studies/{study['study']}/relief")
    return rig.controls.now_s() - began_s, answer


def time_reliefs(rig: Rig, targets: list[Target]) -> None:
    factors_s, plans_s, ends = [], [], Counter[str]()
    for target in targets:
        factors_s.append(relieve(rig, target, plan=False)[0])
        took_s, answer = relieve(rig, target, plan=True)
        plans_s.append(took_s)
        plan = answer["plan"]
        ends["cured" if answer["cured"] else "eased" if plan["moves"] else "left"] += 1
        print(
            f"{target[0].center} {answer['kind']} {answer['element']} after {answer['center']}'s: {answer['value']:.4g}"
            f" -> {answer['after']:.4g} of {answer['limit']:.4g}; {len(plan['moves'])} moves, {plan['mw']:.0f} MW,"
            f" {plan['trials']} trials, {len(answer['obstacles'])} obstacles, {len(answer['new_violations'])} new;"
            f" {factors_s[-1]:.2f} s and {took_s:.2f} s",
            flush=True,
        )
    print(f"factors: {summary(factors_s)}\nplans: {summary(plans_s)}; {dict(ends)}", flush=True)


def measure(rig: Rig, options: argparse.Namespace) -> None:
    ids = itertools.count(1)

    def publish() -> float:
        rig.controls.sleep(PAUSE_S)
        publication = rig.publish(snapshot := next(ids), rig.snapshot_files(1 + snapshot % 3))
        expect(publication.solution is not None, f"snapshot {snapshot} is refused: {publication.outcome}")
        return publication.latency_s / rig.controls.slowdown

    def keep_relieving(stop: threading.Event, first: int) -> None:
        for target in itertools.islice(itertools.cycle(targets), first, None, options.askers):
            if stop.is_set():
                return
            relieve(rig, target, plan=True)

    publish()
    targets = targets_of(rig, options.seed)
    expect(bool(targets), "the study has no violation after an outage")
    time_reliefs(rig, random.Random(options.seed).sample(targets, min(options.reliefs, len(targets))))
    for _ in range(options.turns):
        alone_s, stop = publish(), threading.Event()
        with ThreadPoolExecutor(options.askers) as pool:
            askers = [pool.submit(keep_relieving, stop, first) for first in range(options.askers)]
            try:
                beside_s = publish()
            finally:
                stop.set()
            for asker in askers:
                asker.result()
        print(f"a snapshot: {alone_s:.2f} s alone, and {beside_s:.2f} s beside {options.askers} reliefs", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--tieline", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--centers", type=int, default=14, help="as many as the study has")
    parser.add_argument("--cores", type=float, default=4, help="of each center")
    parser.add_argument("--reliefs", type=int, default=20, help="that are timed, one at a time")
    parser.add_argument("--askers", type=int, default=3, help="that ask for one relief after another during a snapshot")
    parser.add_argument("--turns", type=int, default=3, help="of a snapshot alone and one beside reliefs")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-m", "bench.overload.reliefs", *sys.argv[1:]])
    with TemporaryDirectory() as scratch:
        rig = Rig(
            Program(options.tieline.resolve()), options.study, options.centers, Means(options.cores, 100), Path(scratch)
        )
        rig.start_all(one_by_one=False)
        rig.load_models(one_by_one=False)
        measure(rig, options)


if __name__ == "__main__":
    main()
