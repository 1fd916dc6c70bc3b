"""How long a study takes at 40 ms, and what many at once do to live snapshots. See bench/README.md."""

from __future__ import annotations

import argparse
import itertools
import json
import os
import sys
from collections import Counter
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Any

from bench.overload.rig import Means, Rig
from harness.federation import Program
from harness.physics import expect
from harness.replica import Replica, at_once
from history.machines import ISOLATE

PAUSE_S = 0.5
"""Between snapshots, so that studies are under way when the next one comes."""


def one_change_and_one_outage(replica: Replica) -> dict[str, Any]:
    """Opens the center's busiest tie, and takes out the first of its list."""
    area = replica.get("/v1/solutions/1/area?lists=ties,contingencies")
    tie = max(area["ties"], key=lambda each: abs(each["p_mw"] or 0))
    changes = f"table,element,field,value\nbranch,{tie['element']},status,0\n"
    return {"snapshot": 1, "changes": changes, "outages": [each["id"] for each in area["contingencies"][:1]]}


def start(replica: Replica, order: dict[str, Any]) -> Any:
    return replica.succeed("POST", "/v1/studies", json.dumps(order).encode()).json()


def await_end(replica: Replica, study: Any) -> str:
    while study["state"] == "pending":
        study = replica.get(f"/v1/studies/{study['study']}?wait=2")
    return str(study["reason"] or "done")


def summary(times_s: list[float]) -> str:
    return f"median {median(times_s):.3f} s, slowest {max(times_s):.3f} s of {len(times_s)}"


def measure(rig: Rig, studies: int, snapshots: int, turns: int) -> None:
    ids = itertools.count(1)

    def publish() -> float:
        rig.controls.sleep(PAUSE_S)
        publication = rig.publish(snapshot := next(ids), rig.snapshot_files(1 + snapshot % 3))
        expect(publication.solution is not None, f"snapshot {snapshot} is refused: {publication.outcome}")
        return publication.latency_s / rig.controls.slowdown

    publish()
    orders = {replica.center: one_change_and_one_outage(replica) for replica in rig.one_per_center()}
    ends: Counter[str] = Counter()
    alone_s = []
    for replica in rig.one_per_center():
        began_s = rig.controls.now_s()
        ends[await_end(replica, start(replica, orders[replica.center]))] += 1
        alone_s.append(rig.controls.now_s() - began_s)
    print(f"one change and one outage: {summary(alone_s)}; {dict(ends)}", flush=True)

    askers = list(itertools.islice(itertools.cycle(rig.replicas), studies))
    for _ in range(turns):
        print(f"snapshots alone: {summary([publish() for _ in range(snapshots)])}", flush=True)
        started = at_once(askers, lambda replica: start(replica, orders[replica.center] | {"outages": "all"}))
        beside_s = [publish() for _ in range(snapshots)]
        pending = sum(
            each.get(f"/v1/studies/{study['study']}")["state"] == "pending"
            for each, study in zip(askers, started, strict=True)
        )
        ends = Counter(map(await_end, askers, started))
        print(f"beside {studies} studies: {summary(beside_s)}; {pending} outlasted them; {dict(ends)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--tieline", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--centers", type=int, default=14, help="as many as the study has")
    parser.add_argument("--cores", type=float, default=4, help="of each center")
    parser.add_argument("--studies", type=int, default=50, help="at once, each of every center's outages")
    parser.add_argument("--snapshots", type=int, default=6, help="in each turn, without studies and then with them")
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-m", "bench.overload.studies", *sys.argv[1:]])
    with TemporaryDirectory() as scratch:
        rig = Rig(
            Program(options.tieline.resolve()), options.study, options.centers, Means(options.cores, 100), Path(scratch)
        )
        rig.start_all(one_by_one=False)
        rig.load_models(one_by_one=False)
        measure(rig, options.studies, options.snapshots, options.turns)


if __name__ == "__main__":
    main()
