"""Usage: python3 -m bench.commands PROGRAM [SYNTH_OPTION...]

Times each client command and call at the largest center of a synthetic study, with one replica per center.
"""

from __future__ import annotations

import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness.federation import Federation, Program, now, split

REPEATS = 3


def report(name: str, action: Callable[[], object]) -> None:
    times_s = []
    for _ in range(REPEATS):
        started = time.perf_counter()
        action()
        times_s.append(time.perf_counter() - started)
    print(f"{name:50} median {statistics.median(times_s):7.3f} s, worst {max(times_s):7.3f} s", flush=True)


def time_all(federation: Federation, scratch: Path) -> None:
    run = federation.program.succeed
    center = max(federation.folder.glob("centers/*"), key=lambda folder: (folder / "model.m").stat().st_size)
    (replica,) = federation.centers[center.name]
    measured_at = now()
    for name in federation.centers:
        snapshot = center.with_name(name) / "snapshots/1.csv"
        run("submit", center.with_name(name), 1, snapshot, "--measured-at", measured_at)
    run("status", center, 1, "--wait", 150)
    area = replica.get("/v1/solutions/1/area")
    print(f"{center.name}: {len(area['buses'])} buses, {len(area['contingencies'])} outages of its own")
    key = replica.get("/v1/solutions/1/contingencies?status=solved&limit=1")["contingencies"][0]["key"]
    config = "--config", center / "replica-0.toml"
    outages = "--contingencies", center / "contingencies.csv"
    commands: dict[str, tuple[object, ...]] = {
        "check": ("check", center / "model.m", *outages),
        "submit --model, again": ("submit", center, "--model", center / "model.m", *outages),
        "submit, again": ("submit", center, 1, center / "snapshots/1.csv", "--measured-at", measured_at),
        "status": ("status", federation.folder),
        "watch": ("watch", center, "--from-start", "--count", 1),
        "show": ("show", center),
        "show --area": ("show", center, "--area", "--rows", 0),
        "show --contingency": ("show", center, "--contingency", key),
        "show --contingencies": ("show", center, "--contingencies", "--rows", 0),
        "export --csv": ("export", center, "--csv", scratch / "tables"),
        "export --matpower": ("export", center, "--matpower", scratch / "area.m"),
        "export --matpower --contingency": ("export", center, "--matpower", scratch / "area.m", "--contingency", key),
        "verify": ("verify", *config),
    }
    for name, words in commands.items():
        report(name, partial(run, *words))
    report("backup", lambda: run("backup", *config, tempfile.mkdtemp(dir=scratch)))
    for call in ("", "/contingencies", "/area", f"/area?contingency={key}"):
        report(f"GET solution{call}", partial(replica.succeed, "GET", f"/v1/solutions/1{call}"))


def main(program: Program, options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        program.succeed("synth", scratch / "study", "--snapshots", 1, *options)
        federation = split(program, scratch / "study", scratch / "federation", "--replicas", 1, "--deadline", 150)
        with federation.running():
            time_all(federation, scratch)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(Program(Path(sys.argv[1]).resolve()), sys.argv[2:])
