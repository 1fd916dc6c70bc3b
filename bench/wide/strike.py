"""Fails a replica of this machine again and again, while `bench.wide` runs elsewhere. Start it once for each."""

from __future__ import annotations

import argparse
import json
import os
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from bench.wide.remote import RemoteFederation

POLL_S = 0.04
COMBINED = 'events_total{event="combined"}'
TIME_TO_REJOIN_S = 3


class Victim:
    """A replica that `tieline up` started in a federation's folder. Signals go to that process alone."""

    def __init__(self, folder: Path, place: int) -> None:
        self.federation = RemoteFederation(folder)
        entry = json.loads((folder / "nodes.json").read_text())[place]
        self.siblings = self.federation.centers[entry["center"]]
        name = (entry["center"], entry["replica"])
        self.replica = next(each for each in self.federation.remotes if (each.center, each.replica) == name)
        self.replica.pid, self.replica.command = entry["pid"], entry["command"]
        self._restarted = folder / f"restarted-{place}.pid"
        if not self.replica.is_running():
            self.replica.pid = int(self._restarted.read_text())

    def pause(self, lasting_s: float) -> None:
        os.kill(self.replica.pid, signal.SIGSTOP)
        try:
            time.sleep(lasting_s)
        finally:
            os.kill(self.replica.pid, signal.SIGCONT)

    def kill(self, lasting_s: float) -> None:
        self.federation.kill(self.replica)
        time.sleep(lasting_s)
        self.federation.restart([self.replica])
        self._restarted.write_text(str(self.replica.pid))

    def strike(self, faults: list[str], lasting_s: float) -> None:
        fault = random.choice(faults)
        print(f"{time.time():.3f} {fault} for {lasting_s:.1f} s", flush=True)
        (self.kill if fault == "kill" else self.pause)(lasting_s)


def strike_when_combining(victim: Victim, options: argparse.Namespace, stop_at: float) -> None:
    before = victim.replica.metrics()[COMBINED]
    while time.time() < stop_at:
        time.sleep(POLL_S)
        if victim.replica.metrics()[COMBINED] > before:
            time.sleep(random.uniform(0, options.within))
            victim.strike(options.faults, options.lasting)
            before = victim.replica.metrics()[COMBINED]


def turns(options: argparse.Namespace, stop_at: float) -> Iterator[int]:
    """Each begins at the same moment on every machine."""
    turn_s = options.within + options.lasting + TIME_TO_REJOIN_S
    while (turn := int(time.time() / turn_s) + 1) * turn_s < stop_at:
        time.sleep(max(0, turn * turn_s - time.time()))
        yield turn


def strike_with_siblings(victim: Victim, options: argparse.Namespace, stop_at: float) -> None:
    for _ in turns(options, stop_at):
        victim.strike(options.faults, options.lasting)


def strike_in_turns(victim: Victim, options: argparse.Namespace, stop_at: float) -> None:
    """Siblings agree on whose turn it is, so a center has one fault at a time."""
    for turn in turns(options, stop_at):
        time.sleep(random.uniform(0, options.within))
        if random.Random(f"{victim.replica.center} {turn}").randrange(len(victim.siblings)) == victim.replica.replica:
            victim.strike(options.faults, options.lasting)


def slow_tenfold(victim: Victim, _: argparse.Namespace, stop_at: float) -> None:
    while time.time() < stop_at:
        victim.pause(0.09)
        time.sleep(0.01)


def main() -> None:
    plans = {
        "combiner": strike_when_combining,
        "turns": strike_in_turns,
        "center": strike_with_siblings,
        "slow": slow_tenfold,
    }
    parser = argparse.ArgumentParser("python3 -m bench.wide.strike", description=__doc__)
    parser.add_argument("federation", type=Path, help="the folder in which `tieline up` started replicas")
    parser.add_argument("--place", type=int, default=0, help="which of them, in the order of nodes.json (%(default)s)")
    parser.add_argument(
        "plan",
        choices=plans,
        help="whenever it combines; in turn with its siblings; along with them; or ten times slower",
    )
    parser.add_argument("--seconds", type=float, required=True, help="for how long")
    parser.add_argument("--faults", nargs="+", choices=["kill", "pause"], default=["kill", "pause"])
    parser.add_argument(
        "--within", type=float, default=1.3, help="a fault begins within this many seconds (%(default)s)"
    )
    parser.add_argument("--lasting", type=float, default=2.5, help="seconds of each fault (%(default)s)")
    options = parser.parse_args()
    plans[options.plan](Victim(options.federation, options.place), options, time.time() + options.seconds)


if __name__ == "__main__":
    main()
