"""Processes that a test or a benchmark may pause, and must not leave behind."""

from __future__ import annotations

import functools
import signal
import subprocess
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import IO

_FIRST_START = threading.Lock()


@functools.cache
def _keeper() -> subprocess.Popen[bytes]:
    """Leads a process group, and kills it when its input ends, as that does however this process ends."""
    script = "trap '' HUP; read _; kill -KILL 0"
    quiet = subprocess.DEVNULL
    return subprocess.Popen(
        ["sh", "-c", script], stdin=subprocess.PIPE, stdout=quiet, stderr=quiet, cwd="/", process_group=0
    )


def spawn(
    command: Sequence[str | Path], output: IO[bytes] | int, environment: Mapping[str, str] | None = None
) -> subprocess.Popen[bytes]:
    """Starts it outside this process's group, and has it killed when this process ends.

    The kernel sends SIGHUP to a whole group that is orphaned while one of its members is paused, as a run in the
    background may be. A new session would avoid that too, but Linux shares the cores out by session.
    """
    with _FIRST_START:
        group = _keeper().pid
    return subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment, process_group=group
    )


def describe_end(returncode: int) -> str:
    return f"was ended by {signal.Signals(-returncode).name}" if returncode < 0 else f"exited with {returncode}"
