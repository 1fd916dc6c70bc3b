"""What SQLite makes of a log that is damaged after a checkpoint: https://sqlite.org/fileformat2.html#walformat."""

from __future__ import annotations

import sqlite3
import struct
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass

LOG_HEADER, FRAME_HEADER, PAGE = 32, 24, 4096
LOG_FRAME = FRAME_HEADER + PAGE

Pages = dict[int, bytes]
Rows = dict[bytes, bytes]


@dataclass(frozen=True)
class Commit:
    pages: Pages
    page_count: int
    span: range
    """Of its bytes in the log."""


@dataclass(frozen=True)
class Mixture:
    """The file has all of the log. Without the log's last commit, they give sound pages and the rows of no moment."""

    file: bytes
    last_commit: range
    lost_rows: int


def hidden_mixtures(file: bytes, log: bytes) -> Iterator[Mixture]:
    """Those that SQLite's own check passes. The last commit is left out, since a kill may have torn it."""
    old = {place // PAGE + 1: file[place : place + PAGE] for place in range(0, len(file), PAGE)}
    logged: Pages = {}
    page_count = 0
    for commit in list(_commits(log))[:-1]:
        new = old | logged | commit.pages
        if logged and commit.pages.keys() - logged.keys():
            mixed = _rows(_join(new | logged, page_count))
            before, after = _rows(_join(old | logged, page_count)), _rows(_join(new, commit.page_count))
            if mixed and before and after and mixed not in (before, after):
                lost = before.keys() & after.keys() - mixed.keys()
                yield Mixture(_join(new, commit.page_count), commit.span, len(lost))
        logged, page_count = logged | commit.pages, commit.page_count


def _commits(log: bytes) -> Iterator[Commit]:
    pages: Pages = {}
    start = LOG_HEADER
    for end in range(LOG_HEADER + LOG_FRAME, len(log) + 1, LOG_FRAME):
        page, page_count, salt = struct.unpack_from(">II8s", log, end - LOG_FRAME)
        if salt != log[16:24]:  # From before the log last began anew.
            return
        pages[page] = log[end - PAGE : end]
        if page_count:
            yield Commit(pages, page_count, range(start, end))
            pages, start = {}, end


def _join(pages: Pages, count: int) -> bytes:
    return b"".join(pages.get(page, bytes(PAGE)) for page in range(1, count + 1))


def _rows(file: bytes) -> Rows | None:
    """None if the pages are not sound, or the keys out of order."""
    with closing(sqlite3.connect(":memory:")) as database:
        database.deserialize(file[:18] + b"\1\1" + file[20:])  # In memory it can have no log.
        try:
            if database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
                return None
            rows = database.execute("SELECT key, value FROM rows").fetchall()
        except sqlite3.DatabaseError:
            return None
    return dict(rows) if [key for key, _ in rows] == sorted(dict(rows)) else None
