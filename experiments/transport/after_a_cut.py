"""Cuts one replica of each center off, each for a different time, and prints how long it refuses reads afterwards.

python3 -m experiments.transport.after_a_cut PROGRAM NEW_FOLDER
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Lock

from history import machines
from history.client import read_nodes
from history.machines import Machine

CUTS_S = (2, 3.5, 4.5, 7, 10, 13.5, 17, 22)
REPLICAS = 3


def await_read(machine: Machine) -> None:
    """With no solution, a replica that reaches a majority of its center says 404."""
    while True:
        with suppress(OSError):
            if machine.node._exchange("GET", "/v1/solutions/latest", None, 0.2)[0] == 404:
                return
        time.sleep(0.05)


def measure(victims: list[Machine], everyone: list[Machine]) -> list[float]:
    cut_off, lock = set(victims), Lock()

    def apply() -> None:
        machines.cut(pair for one in cut_off for other in everyone for pair in ((one, other), (other, one)))

    def heal_and_wait(victim: Machine, cut_s: float) -> float:
        with suppress(OSError):
            victim.node._exchange("GET", "/v1/solutions/latest", None, 0.01)
        time.sleep(cut_s)
        with lock:
            cut_off.remove(victim)
            apply()
        healed_s = time.monotonic()
        await_read(victim)
        return time.monotonic() - healed_s

    apply()
    with ThreadPoolExecutor(len(victims)) as pool:
        return list(pool.map(heal_and_wait, victims, CUTS_S))


def main(program: Path, folder: Path) -> None:
    folder.mkdir()
    count = REPLICAS * len(CUTS_S)
    (folder / "hosts").write_text("".join(f"{machines.address(index)}\n" for index in range(count)))
    for words in (f"synth study --areas {len(CUTS_S)} --buses 800 --ties 30", "split study federation --hosts hosts"):
        subprocess.run([program, *words.split()], cwd=folder, check=True, stdout=subprocess.DEVNULL)
    machines.build_network(count)
    everyone = [Machine(program, folder / "federation", node, False) for node in read_nodes(folder / "federation", [])]
    for machine in everyone:
        machine.start()
    print("cut, s   ", *(f"{cut_s:5.1f}" for cut_s in CUTS_S))
    for replica in range(REPLICAS):
        for machine in everyone:
            await_read(machine)
        waits_s = measure([each for each in everyone if each.node.replica == replica], everyone)
        print(f"replica {replica}", *(f"{wait_s:5.1f}" for wait_s in waits_s))


if __name__ == "__main__":
    if os.getpid() != 1:
        os.execvp(machines.ISOLATE[0], [*machines.ISOLATE, *sys.orig_argv])
    main(*(Path(word).resolve() for word in sys.argv[1:]))
