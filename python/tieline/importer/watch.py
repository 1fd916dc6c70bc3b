"""The loop that hands a folder's exports to a feed. No passing fault ends it, and no file does."""

from __future__ import annotations

import time
from pathlib import Path

from tieline.importer.center_files import CenterFiles
from tieline.importer.feed import Feed
from tieline.importer.inbox import Export, Inbox
from tieline.importer.refusal import BadInput, complain
from tieline.importer.releases import Releases
from tieline.replicas import TielineError, Unavailable

POLL_S = 0.05
RETRY_S = 1
MOST_BAD_FILES = 5
"""How far back a backlog is searched for its newest good export."""


class Watch:
    def __init__(self, feed: Feed, folder: Path, center: Path, releases: Releases) -> None:
        self._releases = releases
        self._feed, self._folder, self._inbox = feed, folder, Inbox(folder, center)
        if not (folder.is_dir() or CenterFiles(center).were_ever_written()):
            raise BadInput(f"{folder} is no folder")
        self._is_behind = True
        """At the start and after a fault, only the newest of the waiting exports is submitted."""
        self._fault = ""

    def run(self) -> None:
        """Never returns."""
        while not self._start():
            time.sleep(RETRY_S)
        print(f"Watching {self._folder}.")
        while True:
            time.sleep(RETRY_S if self._fault else POLL_S)
            try:
                waiting = self._inbox.look()
                if self._inbox.is_back:
                    self._is_behind = self._inbox.resume()
                    continue
            except OSError as error:
                self._hold_on(f"{self._folder}: {error.strerror}; waiting for it")
                continue
            fresh = [export for export in waiting if not self._inbox.has_returned(export)]
            if not waiting:
                self._is_behind, self._fault = bool(self._fault), ""
                self._releases.follow_while_idle()
            elif self._is_behind:
                self._catch_up(fresh or waiting)
            else:
                self._take((fresh or waiting)[0])

    def _start(self) -> bool:
        try:
            if not self._inbox.resume() and not self._inbox.has_ever_saved():
                self._releases.follow()
                self._feed.register_first()
        except (OSError, Unavailable) as error:
            self._hold_on(f"{error}; waiting for it")
            return False
        self._fault = ""
        return True

    def _hold_on(self, fault: str) -> None:
        if fault != self._fault:
            complain(fault)
        self._is_behind, self._fault = True, fault

    def _catch_up(self, exports: list[Export]) -> None:
        try:
            self._feed.pass_over(exports[:-1])
        except OSError as error:
            self._hold_on(f"{error}; later exports may rest on it, so make it readable or remove it")
            return
        for export in exports[:-1]:
            self._inbox.finish(export)
        for export in exports[::-1][: MOST_BAD_FILES + 1]:
            if self._take(export):
                break

    def _take(self, export: Export) -> bool:
        """False if the file is bad. After a passing fault it goes on waiting."""
        receipt, is_good = None, True
        try:
            self._releases.follow()
            receipt = self._feed.submit(export)
        except (Unavailable, OSError) as error:
            self._inbox.put_back(export)
            self._hold_on(f"{export.path}: not submitted: {error}")
            return True
        except TielineError as error:
            complain(f"refused {export.path}: {error}")
        except Exception as error:
            complain(f"refused {error}" if isinstance(error, BadInput) else f"refused {export.path}: {error!r}")
            is_good = False
        self._is_behind, self._fault = False, ""
        self._inbox.finish(export)
        try:
            self._feed.save_basis()
            if receipt:
                self._inbox.note_saved(export, receipt.what)
        except OSError as error:
            complain(f"cannot note how far the exports are taken: {error}")
        if receipt:
            print(f"{export.path.name}: submitted {receipt.what} {receipt.when}")
        return is_good
