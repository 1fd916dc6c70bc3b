"""Fixtures for tests of real processes, which use the commands and HTTP calls alone."""

from __future__ import annotations

import os
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
from built import TIELINE
from named_networks import published
from scene import Scene, write_study

from harness.federation import Program, split

ROOT = Path(__file__).resolve().parents[1]

pytest_plugins = ["scratch", "side_by_side"]


@pytest.fixture(scope="session")
def program() -> Program:
    return Program(TIELINE)


@pytest.fixture(scope="session")
def shared_cases() -> Path:
    folder = Path(os.environ.get("TIELINE_SHARED", ROOT.parent / "shared")) / "cases"
    if not folder.is_dir():
        pytest.skip(f"the public cases are not in {folder}")
    return folder


@pytest.fixture(scope="session")
def study(program: Program, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("study")
    sizes = "--areas 3 --buses 450 --ties 14 --contingencies 60 --snapshots 4 --multi-element-share 0.1"
    program.succeed("synth", folder, *sizes.split())
    return folder


@pytest.fixture
def solve_named(program, tmp_path):
    """Publishes a named model, whose replicas run until the test ends."""
    with ExitStack() as stack:
        yield lambda *study, **readings: stack.enter_context(published(program, tmp_path, *study, **readings))


@pytest.fixture
def start(program, tmp_path_factory):
    """Runs a network until the test ends. `edit` may change the federation's files first."""
    with ExitStack() as stack:

        def run(network, *options, edit=lambda folder: None):
            folder = tmp_path_factory.mktemp("probe")
            federation = split(program, network.write(folder / "study"), folder / "federation", *options)
            edit(federation.folder)
            return stack.enter_context(federation.running())

        yield run


@pytest.fixture
def stage(start):
    """The same for a `Scene`."""

    def run(model, outages, *options):
        network = SimpleNamespace(write=lambda folder: write_study(folder, model, outages))
        return Scene(start(network, "--replicas", 1, *options))

    return run
