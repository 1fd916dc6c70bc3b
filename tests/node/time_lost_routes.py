"""Times snapshots while a route between two centers is lost. See bench/README.md."""

import argparse
import itertools
import os
import re
import statistics
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Timer

from deployment import synth
from wide_area import WideArea

from harness.federation import Program
from history.machines import ISOLATE

SIZES = "--areas 5 --buses 8000 --ties 60 --contingencies 400"
HEALED_AFTER_S = 3


def time_routes(federation, routes):
    """Each route is cut later in a snapshot than the one before, and then a carrier of its detours is paused."""
    snapshots, files = itertools.count(1), federation.snapshot_files(1)

    def publish(through=()):
        publication = federation.publish(next(snapshots), files, through)
        assert publication.solution, publication.outcome
        return publication.latency_s

    calm_s = statistics.median([publish() for _ in range(8)][3:])
    print(f"Calm: {calm_s:.2f} s")
    for turn, (one, other) in enumerate(itertools.islice(itertools.combinations(federation.centers, 2), routes)):
        cut = Timer(calm_s * 0.2 * (turn % 4), federation.part, [federation.centers[one], federation.centers[other]])
        cut.start()
        if turn % 4 == 0:
            cut.join()
        struck_s = publish()
        cut.join()
        time.sleep(HEALED_AFTER_S)
        later_s = max(publish() for _ in range(3))
        logs = "".join(map(federation.log, federation.centers[one]))
        center, index = statistics.mode(re.findall(rf"event=detour peer={other}/\d through=(\S+)/(\d)", logs))
        carrier = federation.centers[center][int(index)]
        carrier.pause()
        paused_s = [publish(federation.one_per_center(int(index) + 1)) for _ in range(3)]
        carrier.resume()
        federation.part([], [])
        time.sleep(HEALED_AFTER_S)
        publish()
        print(
            f"{one} to {other}, cut at {cut.interval:.2f} s: {struck_s:.2f} s, then at most {later_s:.2f}, "
            f"and with a carrier paused {', '.join(f'{each:.2f}' for each in paused_s)}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/tieline"))
    parser.add_argument("--study", type=Path, help=f"by default, `tieline synth {SIZES}`")
    parser.add_argument("--round-trip", type=float, default=40, help="between centers, in milliseconds")
    parser.add_argument("--routes", type=int, default=10)
    options = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv])
    with TemporaryDirectory() as name:
        program, folder = Program(options.program.resolve()), Path(name)
        study = options.study or synth(program, folder, SIZES)
        federation = WideArea(program, study, folder, "--deadline", 60)
        if options.round_trip:
            federation.set_apart(options.round_trip / 1000)
        with federation.running():
            time_routes(federation, options.routes)


if __name__ == "__main__":
    main()
