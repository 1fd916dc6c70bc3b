"""How `pytest --numprocesses=auto --dist=loadgroup` runs tests side by side.

Each worker has a network namespace, and so every port, to itself. Ranges of ports would not do: `split`, `demo` and
the benchmarks pick their own, and a killed replica's ports look free until it starts again.
"""

import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[1]
AS_ROOT = ["--map-root-user"] if os.geteuid() else []
OWN_NETWORK = ["unshare", *AS_ROOT, "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
CORES_PER_WORKER = 2
"""What one test needs to keep its deadlines."""
LONGEST_FIRST = (
    "test_history.py",
    "test_mishaps.py",
    "test_two_replicas_catch_up_from_a_sibling_on_a_slow_link",
    "test_an_empty_replica_receives_little_more_on_a_slow_link",
    "test_new_snapshots_publish_once_a_center_is_back",
    "test_the_history_checker_passes_through_every_change",
    "test_amendments_under_load.py",
    "test_backup_and_verify.py",
    "test_after_a_cut.py",
    "test_raw_fields.py",
    "test_whole_file.py",
    *(f"tests/{subject}/" for subject in ("round", "ledger", "store", "node", "solver", "api", "cli")),
    "test_old_disks.py",
)
"""Parts of tests' names, from `--durations`. These start first, so that none is left to run alone at the end."""


def pytest_xdist_auto_num_workers():
    """Without namespaces, the tests run one at a time."""
    if subprocess.run([*OWN_NETWORK, "true"], capture_output=True, check=False).returncode:
        return 0
    return int(subprocess.check_output(ROOT / "scripts/job-count")) // CORES_PER_WORKER


def pytest_xdist_setupnodes(specs):
    for spec in specs:
        spec.python = shlex.join([*OWN_NETWORK, sys.executable])


def shares_a_fixture(item):
    stacks = item._fixtureinfo.name2fixturedefs.values()
    return any(stack[-1].scope in ("class", "module") for stack in stacks)


def rank(item):
    return next((index for index, part in enumerate(LONGEST_FIRST) if part in item.nodeid), len(LONGEST_FIRST))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """The tests of a file that share a fixture run on one worker, in their order. Any other test may go anywhere."""
    if hasattr(config, "workerinput"):
        for item in filter(shares_a_fixture, items):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
        items.sort(key=rank)
