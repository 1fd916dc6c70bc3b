"""Delay between the machines of `history.machines`, on a kernel that may lack netem."""

import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path
from queue import SimpleQueue
from threading import Thread

from history.machines import SUBNET

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
# What comes from a machine and is not for this namespace goes through the tunnel, once.
DETOUR = f"""
link set detour up txqueuelen 10000
route add default dev detour table 1
rule add priority 1 iif lo lookup main
rule add priority 2 iif detour lookup main
rule add priority 3 from {SUBNET}.0.0/16 lookup 1
"""


class Delay:
    def __init__(self) -> None:
        self.round_trip_s = 0.0
        self._tunnel = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self._tunnel, TUNSETIFF, struct.pack("16sH22x", b"detour", IFF_TUN | IFF_NO_PI))
        for setting in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):
            setting.write_text("0")
        self._held: SimpleQueue[tuple[float, bytes]] = SimpleQueue()
        for work in (self._take, self._release):
            Thread(target=work, daemon=True).start()
        subprocess.run(["ip", "-batch", "-"], input=DETOUR, text=True, check=True)

    def _take(self) -> None:
        while packet := os.read(self._tunnel, 2**16):
            self._held.put((time.monotonic() + self.round_trip_s / 2, packet))

    def _release(self) -> None:
        while True:
            due_s, packet = self._held.get()
            if (wait_s := due_s - time.monotonic()) > 0:
                time.sleep(wait_s)
            os.write(self._tunnel, packet)
