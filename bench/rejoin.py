"""Empties one replica's disk behind many solutions, and times its return while snapshots keep coming."""

from __future__ import annotations

import argparse
import itertools
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.cli import positive, study_folder
from bench.workload import Workload
from harness.federation import Federation, Program, split
from harness.physics import expect
from harness.replica import Replica, wait_until

QUIET_SNAPSHOTS = 200


def blobs(replica: Replica) -> set[str]:
    return {path.name for path in Path(replica.data_dir).glob("blobs/*/*")}


def bring_back(federation: Federation, lost: Replica, wanted: set[str]) -> None:
    started = time.monotonic()
    federation.restart([lost])
    print(f"healthy after {time.monotonic() - started:.2f} s, with {len(blobs(lost))} of {len(wanted)} blobs")

    def has_all() -> bool:
        time.sleep(0.2)  # Listing the folder must not be what delays the snapshots.
        return wanted <= blobs(lost)

    wait_until(has_all, "every blob is copied")
    print(f"all copied after {time.monotonic() - started:.2f} s")


def measure(federation: Federation, workload: Workload, solutions: int) -> None:
    snapshots = itertools.count(1)
    lost, *siblings = next(iter(federation.centers.values()))[::-1]

    def publish() -> float:
        snapshot = next(snapshots)
        publication = federation.publish(snapshot, workload.files(snapshot), federation.one_per_center(0))
        expect(publication.solution is not None, f"snapshot {snapshot} was refused: {publication.outcome}")
        return publication.latency_s

    def show(when: str, going_on: Callable[[int], bool]) -> None:
        took_ms = [1000 * publish() for _ in itertools.takewhile(going_on, itertools.count())]
        print(f"{len(took_ms)} snapshots {when}: median {statistics.median(took_ms):.0f} ms, most {max(took_ms):.0f}")

    show("to fill the disks", lambda count: count < solutions - QUIET_SNAPSHOTS)
    show("before", lambda count: count < QUIET_SNAPSHOTS)
    federation.kill(lost)
    shutil.rmtree(lost.data_dir)
    time.sleep(1)  # Attempts that the ledger did not name are still being erased.
    with ThreadPoolExecutor(1) as thread:
        returning = thread.submit(bring_back, federation, lost, set.intersection(*map(blobs, siblings)))
        show("during its return", lambda count: count == 0 or not returning.done())
        returning.result()
    show("after", lambda count: count < QUIET_SNAPSHOTS)


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.rejoin", description=__doc__)
    parser.add_argument("study", nargs="?", default="synth:small", help="as for `python3 -m bench` (%(default)s)")
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline")
    parser.add_argument("--solutions", type=positive, default=1000, help="(%(default)s)")
    parser.add_argument("--base-port", help="passed to split")
    arguments = parser.parse_args()
    if arguments.solutions <= QUIET_SNAPSHOTS:
        parser.error(f"--solutions must be above {QUIET_SNAPSHOTS}")
    program = Program(arguments.tieline.resolve())
    with tempfile.TemporaryDirectory(prefix="tieline-rejoin-") as scratch:
        study = study_folder(program, arguments.study, Path(scratch))
        ports = ["--base-port", arguments.base_port] if arguments.base_port else []
        with split(program, study, Path(scratch) / "federation", *ports).running() as federation:
            measure(federation, Workload(study, federation, 1), arguments.solutions)


if __name__ == "__main__":
    main()
