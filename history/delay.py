"""Holds back every packet that the router gives it. Replicas act otherwise when their peers are far.

It is a process with a tunnel device, since not every kernel has `netem`.
"""

from __future__ import annotations

import fcntl
import os
import select
import struct
import time
import traceback
from collections import deque
from contextlib import suppress

DEVICE = "delay"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def start(delay_s: float) -> None:
    """Makes `DEVICE`. What is routed into it comes out of it again, so much later."""
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
    if os.fork() == 0:  # It ends with the run's PID namespace.
        try:
            _hold_back(tunnel, delay_s)
        finally:
            traceback.print_exc()
            os._exit(1)


def _hold_back(tunnel: int, delay_s: float) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        select.select([tunnel], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
        with suppress(BlockingIOError):
            for _ in range(64):
                held.append((time.monotonic() + delay_s, os.read(tunnel, 2**16)))
        while held and held[0][0] <= time.monotonic():
            os.write(tunnel, held.popleft()[1])
