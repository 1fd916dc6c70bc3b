"""A feed runs the importer of the release whose protocol version is active, as the center's replicas do its program.

So no replica is sent a model or a snapshot in a form that it does not know yet.
"""

from __future__ import annotations

import json
import os
import shutil
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from tieline.replicas import TielineError, Unavailable

SUCCESSOR = "TIELINE_IMPORTER_SUCCESSOR"
IDLE_GAP_S = 1
KEPT_FIRST = ".imported-first"
FIRST_WORD = -2
"""Where `tieline import` puts that file in the command line."""


class Releases:
    def __init__(self, program: Path, first: Path, center: Path, active_protocol: Callable[[], int | None]) -> None:
        """`first` is the file that the importer was started with."""
        self._program, self._active_protocol = program, active_protocol
        self._successor = json.loads(os.environ.pop(SUCCESSOR, "null"))
        self._previous = max(program.parents[1].glob("lib/tieline/protocol-*"), key=_protocol_of, default=None)
        self._command, self._asked_at_s, self._is_settled = list(sys.orig_argv), 0.0, False
        if self._previous and not self._successor:
            self._command[FIRST_WORD] = str(_kept_copy(first, center / KEPT_FIRST))

    def follow(self) -> None:
        """Before anything is sent, since a restore can bring the earlier version back.

        It ends this run as a kill would, if another importer is due.
        """
        if self._successor:
            if (self._active_protocol() or 0) > self._successor["after"]:
                _become(self._successor["command"], self._successor["path"], "The upgrade is active.")
        elif self._previous and (active := self._unless_settled_and_away()):
            if active <= _protocol_of(self._previous):
                self._hand_over(self._previous)
            self._is_settled = True

    def follow_while_idle(self) -> None:
        """So that no export waits for an importer to start."""
        if not self._is_settled and time.monotonic() - self._asked_at_s >= IDLE_GAP_S:
            with suppress(TielineError, OSError, ValueError):
                self.follow()
            self._asked_at_s = time.monotonic()

    def _unless_settled_and_away(self) -> int | None:
        """A center's outage must not keep the feed from reading exports, since later ones rest on them."""
        try:
            return self._active_protocol()
        except Unavailable:
            if not self._is_settled:
                raise
            return None

    def _hand_over(self, previous: Path) -> NoReturn:
        path = os.environ["PYTHONPATH"]
        os.environ[SUCCESSOR] = json.dumps({"after": _protocol_of(previous), "command": self._command, "path": path})
        command = [str(previous / "tieline") if word == str(self._program) else word for word in self._command]
        news = "The previous release's importer runs until the upgrade is active."
        _become(command, f"{previous / 'python'}:{path}", news)


def _kept_copy(first: Path, folder: Path) -> Path:
    """A change of release starts the importer anew, unattended, when old exports have long been tidied away."""
    copy = folder / Path(os.path.abspath(first)).name
    if first.resolve() != copy.resolve():
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(mode=0o700)
        if first.is_dir():
            shutil.copytree(first, copy, ignore=shutil.ignore_patterns(".*"))
        else:
            shutil.copy(first, copy)
    return copy


def _protocol_of(folder: Path) -> int:
    return int(folder.name.removeprefix("protocol-"))


def _become(command: list[str], path: str, news: str) -> NoReturn:
    print(news, flush=True)
    os.execve(sys.executable, command, os.environ | {"PYTHONPATH": path})
