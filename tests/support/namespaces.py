"""Runs a whole test in namespaces of its own, where it may mount disks and build networks."""

import functools
import importlib
import pickle
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import isolated
from open_bugs import BrokenPromise, promised

ARGUMENTS, COMPLAINT = "arguments.pickle", "broken-promise.txt"


def in_namespaces(test):
    """The test takes `tmp_path`, and only fixtures that can be pickled."""

    @functools.wraps(test)
    def outside(**fixtures):
        folder = fixtures["tmp_path"]
        (folder / ARGUMENTS).write_bytes(pickle.dumps(fixtures))
        isolated.run(sys.executable, __file__, test.__module__, test.__name__, folder=folder)
        complaint = (folder / COMPLAINT).read_text()
        promised(not complaint, complaint)

    return outside


def mount_disk(folder, options):
    """It takes only as much memory as it holds."""
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"{options},mode=700", "tmpfs", folder], check=True)
    return folder


def fill_disks(disks):
    for disk in disks:
        with suppress(OSError), (disk / "ballast").open("ab") as ballast:
            ballast.write(bytes(shutil.disk_usage(disk).total))


def _inside(module, name):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    test = getattr(importlib.import_module(module), name).__wrapped__
    try:
        test(**pickle.loads(Path(ARGUMENTS).read_bytes()))
        Path(COMPLAINT).write_text("")
    except BrokenPromise as broken:
        Path(COMPLAINT).write_text(f"in namespaces: {broken}")


if __name__ == "__main__":
    _inside(*sys.argv[1:])
