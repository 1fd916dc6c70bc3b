"""Runs a test's scene in namespaces of its own, where each replica has a machine and the network can misbehave."""

from __future__ import annotations

import importlib
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from history import machines
from history.client import read_nodes
from history.machines import ISOLATE, Machine

Scene = Callable[[list[Machine]], None]

# A limit of zero on namespaces shows as "no space left".
KERNELS_REFUSALS = ("not permitted", "permission denied", "no space left", "unknown filesystem type")


def skip_if_forbidden(probe: list[str | Path], need: str) -> None:
    """Only the kernel's refusal excuses a test. Any other failure to set it up fails it."""
    tried = subprocess.run(probe, capture_output=True, text=True, check=False, env=os.environ | {"LC_ALL": "C"})
    if tried.returncode and any(refusal in tried.stderr.lower() for refusal in KERNELS_REFUSALS):
        pytest.skip(need)
    assert tried.returncode == 0, tried.stderr


def run(*command: str | Path, folder: Path) -> None:
    skip_if_forbidden([*ISOLATE, "true"], "it needs root or user namespaces")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
    subprocess.run([*ISOLATE, *command], cwd=folder, env=environment, check=True)


def play(scene: Scene, program: Path, study: Path, folder: Path, replicas: int, hubs: str = "") -> None:
    """The scene is given the machines of a new federation, started."""
    run(sys.executable, __file__, scene.__module__, scene.__name__, program, study, str(replicas), hubs, folder=folder)


def _play_here(module: str, scene: str, program: str, study: str, replicas: str, hubs: str) -> None:
    most_machines = 30
    machines.build_network(most_machines)
    Path("hosts").write_text("".join(f"{machines.address(index)}\n" for index in range(most_machines)))
    federation = Path("federation").resolve()
    options = ["--hosts", "hosts", "--replicas", replicas, *(["--hubs", hubs] if hubs else [])]
    subprocess.run([program, "split", study, federation, *options], check=True)
    everyone = [Machine(Path(program), federation, node, False) for node in read_nodes(federation, [])]
    for machine in everyone:
        machine.start()
    getattr(importlib.import_module(module), scene)(everyone)


if __name__ == "__main__":
    _play_here(*sys.argv[1:])
