"""Times a running importer: from an export's arrival in its folder until the center has saved the snapshot."""

from __future__ import annotations

import argparse
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import IO

from bench.cli import positive, run_command
from bench.measure import Figures
from harness.federation import Federation, Program
from harness.replica import Refused

SUFFIXES = {"cgmes": ".zip", "iidm": ".xiidm", "raw": ".raw"}


def _await(lines: IO[str], word: str) -> str:
    for line in lines:
        if line.startswith("tieline:"):
            raise Refused(line)
        if word in line:
            return line
    raise Refused("the importer has ended")


def _time_format(program: Program, form: str, cycles: int, scratch: Path) -> dict[str, float]:
    suffix, own = SUFFIXES[form], scratch / form
    first, federation, exports = scratch / f"{form}-0{suffix}", Federation(program, own / "FED"), own / "exports"
    program.succeed("import", first, own / "model", "--own")
    # The solve is not timed, and a whole list would take the cores from the next cycle.
    header, outage, *_, end = (own / "model/contingencies.csv").read_text().splitlines(keepends=True)
    (own / "one.csv").write_text(header + outage + end)
    model = "--model", own / "model/model.csv", "--contingencies", own / "one.csv"
    replicas = (f"--replica=127.0.0.1:{port}" for port in (21000, 21002, 21004))
    program.succeed("init", federation.folder, "--name", "own", "--id", 1, *model, *replicas)
    center = federation.folder / "centers/own"
    program.succeed("federate", center / "card.toml", "--out", federation.folder / "federation.toml")
    exports.mkdir()
    command: list[str | Path] = [
        program.path,
        "import",
        first,
        center,
        "--watch",
        exports,
        "--outages",
        own / "one.csv",
    ]
    times = []
    with (
        federation.running(),
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as importer,
    ):
        try:
            assert importer.stdout
            _await(importer.stdout, "Watching")
            for cycle in range(1, cycles + 1):
                draft = shutil.copy(scratch / f"{form}-{cycle}{suffix}", exports / ".draft")
                started = time.perf_counter()
                Path(draft).rename(exports / f"{cycle}{suffix}")
                _await(importer.stdout, "submitted")
                times.append(time.perf_counter() - started)
                if (outcome := federation.replicas[0].outcome(cycle))["state"] != "published":
                    raise Refused(f"snapshot {cycle} of {form}: {outcome}")
            peak_kb = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{importer.pid}/status").read_text())[0]
        finally:
            importer.terminate()
    return {"median_s": sorted(times)[len(times) // 2], "worst_s": max(times), "peak_gb": int(peak_kb) / 1e6}


def measure(given: argparse.Namespace, scratch: Path) -> Figures:
    program = Program(given.tieline.resolve())
    python = program.importers_python
    subprocess.run(
        [python, Path(__file__).with_name("write_exports.py"), given.case, scratch, str(given.cycles)], check=True
    )
    return {form: _time_format(program, form, given.cycles, scratch) for form in given.formats}


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python3 -m bench.importing.speed", description=__doc__)
    parser.add_argument("case", type=Path, help="a MATPOWER case")
    parser.add_argument("--tieline", type=Path, default="build/bin/tieline")
    parser.add_argument("--cycles", type=positive, default=5)
    parser.add_argument("--formats", nargs="+", choices=SUFFIXES, default=list(SUFFIXES))
    sys.exit(run_command(parser, measure))
