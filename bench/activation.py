"""How long clients wait when a running federation of the last release activates this program's protocol version.

make released && /usr/bin/python3 -m bench.activation
"""

from __future__ import annotations

import argparse
import tempfile
import time
from contextlib import suppress
from datetime import datetime
from http import HTTPStatus
from pathlib import Path

from harness.federation import Federation, Program, now, split
from harness.physics import expect
from harness.replica import PATIENCE_S, Answer, Replica, at_once, wait_until

RETRY_S = 0.5


def call(replica: Replica, method: str, path: str, body: bytes | None = None) -> Answer:
    """It pauses between tries, or many clients would take the cores from the replicas that they wait for."""
    give_up_s = time.monotonic() + 3 * PATIENCE_S
    while time.monotonic() < give_up_s:
        with suppress(ConnectionError):
            if (answer := replica.call(method, path, body)).status != HTTPStatus.SERVICE_UNAVAILABLE:
                expect(answer.status < HTTPStatus.MULTIPLE_CHOICES, f"{path}: {answer}")
                return answer
        time.sleep(RETRY_S)
    raise TimeoutError(path)


def publish(federation: Federation, snapshot: int) -> float:
    """The seconds until every center has read the solution."""
    files, measured_at, began_s = federation.snapshot_files(1), now(), time.perf_counter()

    def read(replica: Replica) -> None:
        call(replica, "PUT", f"/v1/snapshots/{snapshot}?measured_at={measured_at}", files[replica.center])
        outcome = call(replica, "GET", f"/v1/snapshots/{snapshot}?wait=60").json()
        expect(outcome["state"] == "published", f"snapshot {snapshot}: {outcome}")
        call(replica, "GET", f"/v1/solutions/{snapshot}")

    at_once(federation.one_per_center(), read)
    return time.perf_counter() - began_s


def install(federation: Federation, replicas: list[Replica], program: Program) -> None:
    for replica in replicas:
        federation.kill(replica)
        replica.command[0] = str(program.path)
    federation.restart(replicas)


def is_serving(replica: Replica, program: Program) -> bool:
    return Path(f"/proc/{replica.pid}/exe").readlink() == program.path and replica.is_healthy()


def measure(federation: Federation, new: Program) -> None:
    first, last = federation.replicas[0], federation.replicas[-1]
    for turn in range(len(federation.replicas) // len(federation.centers)):
        install(federation, [each for each in federation.one_per_center(turn) if each is not last], new)
    print(f"The first snapshot after the restarts: {publish(federation, 1):.2f} s")
    print(f"The second: {publish(federation, 2):.2f} s", flush=True)
    install(federation, [last], new)
    wait_until(lambda: not first.get("/v1/status")["protocol"]["held_back_by"], "nobody holds it back")
    logs = [federation.folder / f"restarted-{each.center}-0.log" for each in federation.one_per_center()]
    snapshot = 2
    while not any("event=protocol_activated" in log.read_text() for log in logs):
        snapshot += 1
        print(f"Snapshot {snapshot}, which may activate: {publish(federation, snapshot):.2f} s")
    read_at_s = time.perf_counter()
    print(f"The next, submitted at once: {publish(federation, snapshot + 1):.2f} s")
    wait_until(lambda: all(is_serving(each, new) for each in federation.replicas), "all serve")
    print(f"Until all replicas serve: {time.perf_counter() - read_at_s:.2f} s")
    print(f"One more: {publish(federation, snapshot + 2):.2f} s")
    stamps = [
        datetime.fromisoformat(line.split()[0])
        for log in federation.folder.glob("restarted-*.log")
        for line in log.read_text().partition("event=protocol_activated")[2].splitlines()[1:]
        if "event=ready" in line or "event=handing_back" in line
    ]
    print(
        f"From the first hand-back to the last replica's readiness: {(max(stamps) - min(stamps)).total_seconds():.2f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `tieline synth`.")
    parser.add_argument("--old", type=Path, default="build/released/tieline")
    parser.add_argument("--new", type=Path, default="build/bin/tieline")
    options, sizes = parser.parse_known_args()
    old, new = Program(options.old.resolve()), Program(options.new.resolve())
    with tempfile.TemporaryDirectory() as scratch:
        old.succeed("synth", Path(scratch, "study"), "--snapshots", 1, *sizes)
        with split(old, Path(scratch, "study"), Path(scratch, "federation")).running() as federation:
            measure(federation, new)


if __name__ == "__main__":
    main()
