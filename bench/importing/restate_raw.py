"""Writes a RAW file so that PowSyBl reads it as PSS/E means it. Runs in the importer's Python."""

import sys
from pathlib import Path

from tieline.importer.raw import Raw
from tieline.importer.raw_corrections import correct

if __name__ == "__main__":
    raw = Raw.of(Path(sys.argv[1]).read_text("utf-8-sig", "replace"))
    correct(raw)
    at, block = (11, ["1", "1"]) if raw.revision >= 35 else (9, ["1"])
    raw.edit("switched shunt", lambda shunt: [*shunt[: at + 1], *block, shunt[at]])  # One step, of BINIT.
    Path(sys.argv[2]).write_text(raw.text())
