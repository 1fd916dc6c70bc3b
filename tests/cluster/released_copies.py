"""A backup and an archive that a released program made of its kept data. Run this to keep those of another release:

PYTHONPATH=.:tests/support python3 tests/cluster/released_copies.py RELEASED_PROGRAM NAME
"""

from __future__ import annotations

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from released_data import FOLDER, keep, set_center_keys

from harness.federation import Federation, Program, split

COPIES = FOLDER / "copies"


def unpack(file: Path, folder: Path) -> Path:
    with tarfile.open(file) as archive:
        archive.extractall(folder)
    return folder


def federation_on(program: Program, released: Path, folder: Path, *options: object) -> Federation:
    """The release's models and data, with new certificates, tokens and ports."""
    federation = split(program, next(released.glob("study/case.*")), folder, *options)
    set_center_keys(federation.folder)
    modes = {center: center.stat().st_mode for center in federation.folder.glob("centers/*")}
    shutil.copytree(released / "fed", federation.folder, dirs_exist_ok=True)
    for center, mode in modes.items():
        center.chmod(mode)
    return federation


def make(program: Program, name: str, work: Path) -> None:
    federation = federation_on(program, unpack(FOLDER / f"{name}.tar.xz", work / "released"), work / "fed")
    settings = "--config", federation.folder / "centers/area-1/replica-0.toml"
    program.succeed("backup", *settings, work / "copies/backup")
    if "archive" in program.succeed("--help"):
        program.succeed("archive", *settings, work / "copies/archive", "--keep", 1)
    keep(work / "copies", ("*",), COPIES / f"{name}.tar.xz")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Program(Path(sys.argv[1]).resolve()), sys.argv[2], Path(scratch))
