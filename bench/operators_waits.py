"""How long an operator waits for the live list during solves, and for an estimate. See bench/README.md."""

from __future__ import annotations

import argparse
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.federation import Federation, Program, now, split
from harness.physics import expect
from harness.replica import Replica, at_once


def publish(federation: Federation, snapshot: int) -> float:
    publication = federation.publish(snapshot, federation.snapshot_files(1 + snapshot % 2))
    expect(publication.solution, f"snapshot {snapshot} was refused: {publication.outcome}")
    return publication.latency_s


def time_live_list(federation: Federation, cycles: int) -> None:
    """Each snapshot follows the last at once, so every read falls into a solve."""
    publish(federation, 1)
    reader = replace(max(federation.replicas, key=lambda each: len(each.get("/v1/constraints")["constraints"])))
    waits_s = []
    with ThreadPoolExecutor(1) as pool:
        solves = pool.submit(lambda: [publish(federation, snapshot) for snapshot in range(2, cycles + 2)])
        while not solves.done():
            began = time.perf_counter()
            reader.succeed("GET", "/v1/constraints")
            waits_s.append(time.perf_counter() - began)
            time.sleep(0.25)
    slowest = ", ".join(f"{wait:.3f}" for wait in sorted(waits_s)[-5:])
    print(f"Snapshots took {statistics.median(solves.result()):.1f} s at the median")
    print(f"{len(waits_s)} reads at {reader.center}: median {statistics.median(waits_s):.3f} s, slowest {slowest}")


def begin_trouble(federation: Federation, trouble: str, snapshot: int) -> None:
    """Of the last center, before the others submit."""
    *present, absent = federation.replicas
    file = federation.snapshot_files(1)[absent.center]
    if trouble in ("down", "restarted"):
        federation.kill(absent)
    if trouble == "restarted":
        time.sleep(1)  # The equivalents are saved just after a solution.
        at_once(present, federation.kill)
        federation.restart(present)
    elif trouble == "stale":
        absent.submit(snapshot, (datetime.now(UTC) - timedelta(minutes=2)).strftime("%Y-%m-%dT%H:%M:%SZ"), file)
    elif trouble == "wild":
        absent.submit(snapshot, now(), re.sub(rb"(?<=,pd,)\S+", lambda load: b"%f" % (20 * float(load[0])), file))


def time_estimates(federation: Federation, cycles: int, trouble: str) -> None:
    print(f"A solution took {publish(federation, 1):.1f} s, and the next {publish(federation, 2):.1f} s")
    present = federation.replicas[:-1]
    for snapshot in range(3, cycles + 3):
        begin_trouble(federation, trouble, snapshot)
        files, began = federation.snapshot_files(1 + snapshot % 2), time.perf_counter()

        def wait_s(replica: Replica, snapshot: int = snapshot, files: dict[str, bytes] = files) -> float:
            replica.submit(snapshot, now(), files[replica.center])
            give_up_at = time.perf_counter() + 120
            while not any(row["state"] == "done" for row in replica.get(f"/v1/studies?snapshot={snapshot}")["studies"]):
                expect(time.perf_counter() < give_up_at, f"{replica.center} has no estimate of snapshot {snapshot}")
                time.sleep(0.1)
            return time.perf_counter()

        print(f"All had the estimate of snapshot {snapshot} after {max(at_once(present, wait_s)) - began:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to tieline split.")
    parser.add_argument("study", type=Path)
    parser.add_argument("wait", choices=["list", "down", "silent", "stale", "wild", "restarted"])
    parser.add_argument("--program", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--cycles", type=int, default=3)
    options, settings = parser.parse_known_args()
    with TemporaryDirectory() as folder:
        settings += ["--replicas", "1", "--deadline", "300"]
        federation = split(Program(options.program.resolve()), options.study, Path(folder) / "federation", *settings)
        with federation.running():
            if options.wait == "list":
                time_live_list(federation, options.cycles)
            else:
                time_estimates(federation, options.cycles, options.wait)


if __name__ == "__main__":
    main()
