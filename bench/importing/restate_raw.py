"""Writes a RAW file so that PowSyBl reads it as PSS/E means it. Runs in the importer's Python."""

import sys
from pathlib import Path

from tieline.importer.raw_conversion import WITHHELD, as_raw
from tieline.importer.raw_corrections import correct
from tieline.importer.raw_reading import case_of_raw

if __name__ == "__main__":
    case = case_of_raw(Path(sys.argv[1]).read_text("utf-8-sig", "replace"), area=None)
    correct(case)
    case.tables["swshunt"] = case["swshunt"].assign(s1=1.0, n1=1.0, b1=case["swshunt"].binit)
    later_blocks = " ".join(f"n{block} b{block}" for block in range(2, 9))  # It has one step, of BINIT.
    withheld = dict.fromkeys(WITHHELD, "") | {"switched shunt": later_blocks}
    Path(sys.argv[2]).write_text(as_raw(case, withheld).text())
