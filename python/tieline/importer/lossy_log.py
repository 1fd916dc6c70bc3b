"""A feed's output. No log that is closed, full or unread may end or stall the feed, so such lines are dropped."""

from __future__ import annotations

import io
import os
import queue
import sys
import threading
import time

MOST_WAITING_LINES = 10_000
LONGEST_FLUSH_S = 1


class _Writer:
    """One for both streams, which keeps their order."""

    def __init__(self) -> None:
        self._waiting: queue.Queue[tuple[int, str]] = queue.Queue(MOST_WAITING_LINES)
        self._dropped = 0
        threading.Thread(target=self._run, daemon=True).start()

    def add(self, descriptor: int, lines: str) -> None:
        try:
            self._waiting.put_nowait((descriptor, lines))
        except queue.Full:
            self._dropped += 1

    def flush(self) -> None:
        give_up_s = time.monotonic() + LONGEST_FLUSH_S
        while self._waiting.unfinished_tasks and time.monotonic() < give_up_s:
            time.sleep(0.005)

    def _run(self) -> None:
        told = 0
        while True:
            descriptor, lines = self._waiting.get()
            dropped = self._dropped
            news = f"tieline: {dropped - told} lines of this log were dropped\n" if dropped > told else ""
            rest = (news + lines).encode(errors="surrogateescape")
            try:
                while rest:
                    rest = rest[os.write(descriptor, rest) :]
                told = dropped
            except OSError:
                self._dropped += 1
            self._waiting.task_done()


class _Stream(io.TextIOBase):
    def __init__(self, writer: _Writer, descriptor: int) -> None:
        self._writer, self._descriptor, self._begun = writer, descriptor, ""

    def write(self, text: str) -> int:
        lines, end, self._begun = (self._begun + text).rpartition("\n")
        if end:
            self._writer.add(self._descriptor, lines + end)
        return len(text)

    def flush(self) -> None:
        self._writer.flush()


def drop_what_cannot_be_logged() -> None:
    writer = _Writer()
    sys.stdout, sys.stderr = _Stream(writer, 1), _Stream(writer, 2)
