"""What a book with very many alarms and long notes costs a replica. See bench/README.md."""

from __future__ import annotations

import argparse
import json
import re
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.federation import Federation, Program, split
from harness.physics import expect
from harness.replica import Replica


def derated(replica: Replica, file: bytes, count: int) -> bytes:
    """So many of its branches are 5% past their ratings, though not past those for outages."""
    lines = sorted(replica.get("/v1/solutions/1/area")["branches"], key=lambda line: -abs(line["p_from_mw"]))[:count]
    rows = "".join(
        f"branch,{line['element']},rate_a,{abs(line['p_from_mw']) / 1.05}\nbranch,{line['element']},rate_c,1e6\n"
        for line in lines
    )
    return re.sub(rb"(?m)^end,,,", rows.encode() + b"end,,,", file)


def measure(federation: Federation, count: int, cycles: int) -> None:
    files = federation.snapshot_files(1)
    expect(federation.publish(1, files).solution, "the first snapshot was refused")
    replica = max(federation.replicas, key=lambda each: len(files[each.center]))
    calm = files, "As it is"
    storm = files | {replica.center: derated(replica, files[replica.center], count)}, "With those alarms and notes"
    for turn, (given, title) in enumerate([calm] * cycles + [storm] * (cycles + 1)):
        began_s = sum(each.cpu_s() for each in federation.replicas)
        latency_s = federation.publish(turn + 2, given).latency_s
        snapshot_s, before_s = sum(each.cpu_s() for each in federation.replicas) - began_s, replica.cpu_s()
        began = time.perf_counter()
        alarms = replica.get("/v1/constraints?limit=0")["alarms"]
        print(
            f"{title}: {alarms['raised']} alarms. The snapshot took {latency_s:.2f} s and {snapshot_s:.2f} CPU-s, "
            f"then the book {time.perf_counter() - began:.2f} s and {replica.cpu_s() - before_s:.2f} CPU-s. "
            f"The replica has {replica.anonymous_bytes() >> 20} MiB"
        )
        if turn == cycles:
            ids = [row["id"] for row in replica.get("/v1/constraints")["constraints"] if row["alarm"]]
            for note in range(10):
                body = {"snapshot": turn + 2, "constraints": ids[note % 2 :: 2], "note": f"{note:1000}"}
                replica.succeed("PUT", "/v1/constraints/acknowledgement", json.dumps(body).encode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to tieline split.")
    parser.add_argument("study", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--alarms", type=int, default=14_000)
    parser.add_argument("--cycles", type=int, default=3)
    options, settings = parser.parse_known_args()
    with TemporaryDirectory() as folder:
        settings += ["--replicas", "1", "--deadline", "300"]
        federation = split(Program(options.program.resolve()), options.study, Path(folder) / "federation", *settings)
        with federation.running():
            measure(federation, options.alarms, options.cycles)


if __name__ == "__main__":
    main()
