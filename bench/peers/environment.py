"""The peers' own virtual environment. Nothing here may import a package that it installs."""

from __future__ import annotations

import os
import subprocess
import sys
import venv
from pathlib import Path

FOLDER = Path(__file__).resolve().parents[2] / "build-peers"
REQUIREMENTS = Path(__file__).with_name("requirements.txt")


def enter() -> None:
    """Installs the pinned packages if they have changed, and starts this command again among them."""
    if Path(sys.prefix).resolve() == FOLDER.resolve():
        return
    python, installed = FOLDER / "bin/python", FOLDER / REQUIREMENTS.name
    if not installed.exists() or installed.read_text() != REQUIREMENTS.read_text():
        print(f"installing the peers into {FOLDER}", file=sys.stderr)
        venv.create(FOLDER, clear=True, symlinks=True, with_pip=True)
        subprocess.run([python, "-m", "pip", "install", "--quiet", "--requirement", REQUIREMENTS], check=True)
        installed.write_text(REQUIREMENTS.read_text())
    os.execve(python, [str(python), *sys.orig_argv[1:]], os.environ | {"OPENBLAS_NUM_THREADS": "1"})
