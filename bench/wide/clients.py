"""Times a federation with a client at each center, since one client for a hundred centers would time itself."""

from __future__ import annotations

import argparse
import hashlib
import json
import sys
import time
from collections import Counter
from pathlib import Path

from bench.cli import positive, run_command
from bench.measure import Figures, percentiles
from bench.wide.measure import RemoteRun, costs
from bench.wide.remote import RemoteFederation, RemoteReplica
from bench.workload import SeparateWorkload
from harness.federation import Publication, now
from harness.physics import expect
from harness.replica import at_once


def submit(arguments: argparse.Namespace) -> Figures:
    """The centers' clients keep in step by their clocks alone, so any difference in those is an error in a latency."""
    federation = RemoteFederation(arguments.federation, center=arguments.center)
    workload = SeparateWorkload(arguments.federation / "centers" / arguments.center, federation, seed=1)

    def publish(snapshot: int) -> Figures:
        body, (replica,) = workload.files(snapshot)[arguments.center], federation.one_per_center(snapshot)
        time.sleep(-time.time() % arguments.period)
        started = time.time()
        outcome, answer = federation.submit_and_read(replica, snapshot, now(), body)
        ended = time.time()
        solution = json.loads(answer)["solution"]
        return {
            "snapshot": snapshot,
            "started": started,
            "ended": ended,
            "digest": hashlib.sha256(json.dumps(solution, sort_keys=True).encode()).hexdigest(),
            **({"outages": solution["contingencies"]} if solution else {"refused": outcome["reason"]}),
        }

    snapshots = [publish(arguments.first)]
    before = at_once(federation.remotes, RemoteReplica.metrics)
    snapshots += [publish(arguments.first + 1 + done) for done in range(arguments.snapshots)]
    after = at_once(federation.remotes, RemoteReplica.metrics)
    return {"center": arguments.center, "snapshots": snapshots, "before": before, "after": after}


def report(arguments: argparse.Namespace) -> Figures:
    records = [json.loads(file.read_text()) for file in arguments.records]
    latencies_s = []
    for views in zip(*(record["snapshots"] for record in records), strict=True):
        expect(len({view["digest"] for view in views}) == 1, f"centers differ on snapshot {views[0]['snapshot']}")
        latencies_s.append(max(view["ended"] for view in views) - max(view["started"] for view in views))
    timed = records[0]["snapshots"][1:]
    outages = [each["outages"] for each in timed if "outages" in each]
    expect(outages, "no snapshot was published")
    centers = [record["center"] for record in records for _ in record["after"]]
    before, after = ([Counter(each) for record in records for each in record[when]] for when in ("before", "after"))
    return {
        "centers": len(records),
        "snapshots": len(timed),
        "refused": dict(Counter(each["refused"] for each in timed if "refused" in each)),
        "most_outages": {kind: max(each[kind] for each in outages) for kind in outages[0]},
        "first_snapshot_s": latencies_s[0],
        "each_s": [round(each, 2) for each in latencies_s[1:]],
        **percentiles("publish_latency_s", latencies_s[1:]),
        **costs(centers, before, after, len(timed)),
    }


def check(arguments: argparse.Namespace) -> Figures:
    federation = RemoteFederation(arguments.federation)
    workload = SeparateWorkload(arguments.study, federation, seed=1)
    run = RemoteRun(arguments.study, federation, workload, period_s=0, compared=arguments.compared)
    solution = federation.one_healthy_per_center()[0].get("/v1/solutions/latest")["solution"]
    run.publications[int(solution["snapshot"])] = Publication(0, None, solution)
    return {"snapshot": solution["snapshot"]} | run.check_answers(federation.rules(), False, 1, arguments.sample)


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.wide.clients", description=__doc__)
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("submit", help="at each center, at about the same time; --json prints its record")
    step.set_defaults(step=submit)
    step.add_argument("federation", type=Path, help="the federation's folder")
    step.add_argument("center", help="its name")
    step.add_argument("--snapshots", type=positive, default=10, help="to time, after the first (%(default)s)")
    step.add_argument("--first", type=positive, default=1, help="the first snapshot ID, unused so far (%(default)s)")
    step.add_argument("--period", type=float, default=5, help="submit at multiples of these seconds (%(default)s)")
    step = steps.add_parser("report", help="the figures of all centers' records")
    step.set_defaults(step=report)
    step.add_argument("records", type=Path, nargs="+")
    step = steps.add_parser("check", help="the answers of the latest solution")
    step.set_defaults(step=check)
    step.add_argument("study", type=Path, help="the study folder")
    step.add_argument("federation", type=Path, help="the folder that split made of it, with every center's keys")
    step.add_argument("--sample", type=int, default=12, help="outages to check (%(default)s)")
    step.add_argument("--compared", type=positive, help="read the public list at only so many centers")
    return parser


if __name__ == "__main__":
    sys.exit(run_command(options(), lambda arguments, _scratch: arguments.step(arguments)))
