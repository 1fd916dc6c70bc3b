"""What `tieline import` runs, once it has checked the command line."""

from __future__ import annotations

import argparse
import gc
import os
import signal
import sys
from pathlib import Path

from tieline.importer.center import Center
from tieline.importer.feed import Feed
from tieline.importer.folders import summary, write_folder
from tieline.importer.lossy_log import drop_what_cannot_be_logged
from tieline.importer.options import Options
from tieline.importer.refusal import BadInput, complain
from tieline.importer.releases import Releases
from tieline.importer.watch import Watch
from tieline.replicas import TielineError

FAILURE, BAD_INPUT = 1, 2
TIDYING_S = 2


def stop_at_signals(exit_code: int) -> None:
    """The exception lets drafts be removed. A finalizer or a library may swallow it, so the process ends anyway."""

    def stop(*_: object) -> None:
        signal.alarm(TIDYING_S)
        raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, lambda *_: os._exit(exit_code))
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, stop)


def run(words: argparse.Namespace) -> None:
    options = Options(
        own=words.own or words.watch is not None or words.area is not None,
        area=words.area,
        hold_controls=words.hold_controls,
        faults=tuple(words.faults),
        outage_rating=words.outage_rating,
    )
    if words.watch:
        drop_what_cannot_be_logged()
        feed = Feed(words.network, words.folder, words.outages, options)
        releases = Releases(words.program, words.network, words.folder, Center(words.folder).active_protocol)
        Watch(feed, words.watch, words.folder, releases).run()
        return
    model = write_folder(words.program, words.network, words.folder, words.outages, options)
    for remark in model.remarks:
        print(f"{words.network}: {remark}")
    print(f"Wrote {words.folder}: {summary(model)}.")


def main() -> int:
    parser = argparse.ArgumentParser(prog="tieline import")
    for name in ("program", "network", "folder", "--outages", "--watch"):
        parser.add_argument(name, type=Path)
    for name in ("--own", "--hold-controls"):
        parser.add_argument(name, action="store_true")
    parser.add_argument("--faults", action="append", default=[])
    parser.add_argument("--area", type=int)
    parser.add_argument("--outage-rating", type=int, required=True)
    words = parser.parse_args()
    gc.set_threshold(100_000)  # A large export is a million lists, which hold no cycles.
    stop_at_signals(when_stopped := 0 if words.watch else FAILURE)
    try:
        run(words)
    except KeyboardInterrupt:
        return when_stopped
    except (BadInput, OSError, TielineError) as error:
        complain(error)
        return FAILURE if isinstance(error, TielineError) else BAD_INPUT
    return 0


if __name__ == "__main__":
    sys.exit(main())
