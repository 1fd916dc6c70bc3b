"""Plants each bug in a scratch copy of the tree, and fails unless its checks pass without it and fail with it."""

from __future__ import annotations

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bugs import BUGS, Bug, Check

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 1800


class Scratch:
    def __init__(self, folder: Path, jobs: int) -> None:
        self.tree = folder / "tree"
        self.logs = folder / "logs"
        self.jobs = jobs
        self.logs.mkdir(parents=True, exist_ok=True)
        self._copy_tree()
        self._require("configure", "cmake", "-S", ".", "-B", "build", "-G", "Ninja")

    def _copy_tree(self) -> None:
        """Leaves unchanged files alone, so that a kept folder builds incrementally."""
        listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
        names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
        wanted = {self.tree / name: ROOT / name for name in names if (ROOT / name).is_file()}
        for path in list(self.tree.rglob("*")):
            if path.is_file() and path not in wanted and not path.is_relative_to(self.tree / "build"):
                path.unlink()
        for copy, original in wanted.items():
            if not copy.exists() or copy.read_bytes() != original.read_bytes():
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(original, copy)

    def _run(self, label: str, *command: str) -> tuple[int, Path]:
        log = self.logs / (re.sub(r"\W+", "-", label) + ".log")
        # A setting that points at another build would test that one instead.
        environment = {name: value for name, value in os.environ.items() if name != "TIELINE"}
        with log.open("w") as output, tempfile.TemporaryDirectory() as temporary:
            words = [word.replace("{new}", f"{temporary}/new") for word in command]
            ended = subprocess.run(
                words, cwd=self.tree, env=environment, stdout=output, stderr=output, timeout=PATIENCE_S, check=False
            )
        return ended.returncode, log

    def _require(self, label: str, *command: str) -> None:
        status, log = self._run(label, *command)
        if status != 0:
            sys.exit(f"{log.read_text(errors='replace')[-3000:]}\n{label} failed")

    def _build(self, label: str, check: Check) -> None:
        if check.targets:
            self._require(f"building {label}", "ninja", "-C", "build", f"-j{self.jobs}", *check.targets)

    def require_sound(self, check: Check) -> None:
        self._build(check.name, check)
        self._require(f"{check.name}, with no bug,", *check.command)

    def catches(self, check: Check, bug: Bug) -> bool:
        path = self.tree / bug.file
        sound = path.read_text()
        path.write_text(bug.plant(sound))
        try:
            self._build(bug.name, check)
            status, log = self._run(f"{bug.name} {check.name}", *check.command)
        finally:
            path.write_text(sound)
        return status != 0 and re.search(check.alarm, log.read_text(errors="replace")) is not None


def survivors(bugs: list[Bug], scratch: Scratch) -> int:
    sound: set[Check] = set()
    count = 0
    for bug in bugs:
        for check in bug.checks:
            if check not in sound:
                scratch.require_sound(check)
                sound.add(check)
            began = time.monotonic()
            caught = scratch.catches(check, bug)
            count += not caught
            verdict = "caught" if caught else "SURVIVED"
            print(f"{verdict:9}{bug.name:34}{time.monotonic() - began:4.0f} s  {check.name}", flush=True)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="BUG", help="by default, all")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="keeps the build and the logs in FOLDER/planted")
    arguments = parser.parse_args()
    known = {bug.name: bug for bug in BUGS}
    if unknown := set(arguments.names) - set(known):
        parser.error(f"no bug is called {', '.join(sorted(unknown))}; there are {', '.join(known)}")
    with tempfile.TemporaryDirectory() as temporary:
        scratch = Scratch((arguments.keep or Path(temporary)).resolve() / "planted", arguments.jobs)
        if count := survivors([known[name] for name in arguments.names or known], scratch):
            sys.exit(f"{count} survived")


if __name__ == "__main__":
    main()
