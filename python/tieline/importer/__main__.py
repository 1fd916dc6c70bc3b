"""What `tieline import` runs, once it has checked the command line."""

from __future__ import annotations

import argparse
import gc
import signal
import sys
from pathlib import Path

from tieline.importer.feed import Feed
from tieline.importer.folders import summary, write_folder
from tieline.importer.options import Options
from tieline.importer.refusal import BadInput
from tieline.importer.watch import watch
from tieline.replicas import TielineError

FAILURE, BAD_INPUT = 1, 2


def run(words: argparse.Namespace) -> None:
    options = Options(
        own=words.own or words.watch is not None or words.area is not None,
        area=words.area,
        hold_controls=words.hold_controls,
        faults=tuple(words.faults),
        outage_rating=words.outage_rating,
    )
    if words.watch:
        watch(Feed(words.folder, words.outages, options), words.network, words.watch)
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
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run(words)
    except KeyboardInterrupt:
        return 0 if words.watch else FAILURE
    except (BadInput, OSError, TielineError) as error:
        print(f"tieline: {error}", file=sys.stderr)
        return FAILURE if isinstance(error, TielineError) else BAD_INPUT
    return 0


if __name__ == "__main__":
    sys.exit(main())
