"""Where the program under test is. The tests' own programs and libraries lie beside it."""

import os
from pathlib import Path

TIELINE = Path(os.environ.get("TIELINE", Path(__file__).resolve().parents[2] / "build/bin/tieline")).absolute()
