"""Watches a folder for exports. It asks the folder in turn, since a network share sends no notice of a change."""

from __future__ import annotations

import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from tieline.importer.archives import members_of
from tieline.importer.cgmes.files import is_cgmes, profiles_of
from tieline.importer.feed import Feed
from tieline.importer.refusal import BadInput
from tieline.replicas import TielineError, Unavailable

POLL_S = 0.05
UNFINISHED = (".tmp", ".part", ".filepart", "~")

Stamp = tuple[int, int]
"""When a file was last written, and its size."""


def _listing(folder: Path) -> dict[str, Stamp]:
    files = {}
    with os.scandir(folder) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                if entry.is_file() and not entry.name.startswith(".") and not entry.name.endswith(UNFINISHED):
                    files[entry.name] = entry.stat().st_mtime_ns, entry.stat().st_size
    return files


def _oldest_first(files: dict[str, Stamp]) -> list[str]:
    return sorted(files, key=lambda name: (files[name][0], name))


def _complain(message: object) -> None:
    print(f"tieline: {message}", file=sys.stderr)


def _bring_equipment(exports: list[Path]) -> list[Path]:
    """Among earlier exports, the last with CGMES equipment and the last with a topology, which later ones rest on."""
    needed: dict[str, Path] = {}
    for export in reversed(exports):
        with suppress(BadInput, OSError):
            if not is_cgmes(members := members_of(export)):
                continue
            for profile in profiles_of(members):
                if profile.kind in ("EQ", "TP"):
                    needed.setdefault(profile.kind, export)
            if "EQ" in needed:
                break
    return [export for export in exports if export in needed.values()]


def watch(feed: Feed, network: Path, folder: Path) -> None:
    """Of the files that are there at the start, only the newest is submitted. Never returns."""
    before = _listing(folder)
    done = {name: before[name] for name in _oldest_first(before)[:-1]}
    feed.start_from(network)
    for export in _bring_equipment([folder / name for name in done]):
        try:
            feed.pass_through(export)
        except BadInput as error:
            _complain(error)
    print(f"Watching {folder}.")
    while True:
        time.sleep(POLL_S)
        try:
            files = _listing(folder)
        except OSError as error:
            if before:
                _complain(f"{folder}: {error.strerror}; waiting for it")
            before = {}
            continue
        done = {name: stamp for name, stamp in done.items() if name in files}
        ready = {name: stamp for name, stamp in files.items() if before.get(name) == stamp != done.get(name)}
        for name in _oldest_first(ready):
            if _take(feed, folder / name) or name != _oldest_first(_listing(folder) | ready)[-1]:
                done[name] = ready[name]
        before = files


def _take(feed: Feed, export: Path) -> bool:
    """False if the center was out of reach. That export is tried again for as long as it is the newest."""
    try:
        feed.submit(export)
    except BadInput as error:
        _complain(f"refused {error}")
    except Unavailable as error:
        _complain(f"{export}: not submitted: {error}")
        return False
    except (TielineError, OSError) as error:
        _complain(f"refused {export}: {error}")
    except Exception as error:  # No one file may end the feed.
        _complain(f"refused {export}: {error!r}")
    return True
