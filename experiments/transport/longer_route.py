"""Times snapshots after the round trip has risen to 40 ms under open connections, and again after a restart.

python3 -m experiments.transport.longer_route PROGRAM NEW_FOLDER
"""

import json
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from queue import PriorityQueue

from history import machines
from history.client import read_nodes
from history.crowd import await_health
from history.machines import Machine
from tests.support.delay import Delay

AREAS, REPLICAS = 6, 3
BYTES_PER_S, BUFFER_S = 10e6 / 8, 0.05


class NarrowLinks(Delay):
    """Each machine sends through a link of its own, which drops what overflows its buffer."""

    def __init__(self) -> None:
        self._by_due: PriorityQueue[tuple[float, bytes]] = PriorityQueue()
        super().__init__()

    def _take(self) -> None:
        free_s: dict[bytes, float] = defaultdict(float)
        while packet := os.read(self._tunnel, 2**16):
            now_s, sender = time.monotonic(), packet[12:16]
            if free_s[sender] < now_s + BUFFER_S:
                free_s[sender] = max(free_s[sender], now_s) + len(packet) / BYTES_PER_S
                self._by_due.put((free_s[sender] + self.round_trip_s / 2, packet))

    def _release(self) -> None:
        while True:
            while self._by_due.queue and self._by_due.queue[0][0] <= time.monotonic():
                os.write(self._tunnel, self._by_due.get()[1])
            time.sleep(0.0005)


def main(program: Path, folder: Path) -> None:
    def run(words: str) -> str:
        return subprocess.run([program, *words.split()], cwd=folder, check=True, stdout=subprocess.PIPE).stdout.decode()

    def replay(title: str, count: int) -> None:
        lines = run(f"replay federation --period 0 --json --count {count}").splitlines()
        times_s = [json.loads(line)["latency_s"] for line in lines]
        print(f"{title}: median {statistics.median(times_s):.2f} s;", *(f"{each:.2f}" for each in times_s), flush=True)

    folder.mkdir()
    (folder / "hosts").write_text("".join(f"{machines.address(index)}\n" for index in range(AREAS * REPLICAS)))
    run(f"synth study --areas {AREAS} --buses 6000 --ties 200 --contingencies 600")
    run("split study federation --hosts hosts")
    machines.build_network(AREAS * REPLICAS)
    links = NarrowLinks()
    everyone = [Machine(program, folder / "federation", node, False) for node in read_nodes(folder / "federation", [])]
    for title in ("after the rise", "after a restart"):
        for machine in everyone:
            machine.start()
        await_health([machine.node for machine in everyone])
        for center in (folder / "federation/centers").iterdir():
            run(f"submit {center} --model {center}/model.m --contingencies {center}/contingencies.csv")
        links.round_trip_s = 0.04
        replay(title, 25)
        for machine in everyone:
            machine.stop()


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(machines.ISOLATE[0], [*machines.ISOLATE, *sys.orig_argv])
    main(*(Path(word).resolve() for word in sys.argv[1:]))
