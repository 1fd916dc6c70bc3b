"""Holds back every packet that the router gives it. Replicas act otherwise when their peers are far.

It is a process with a tunnel device, since not every kernel has `netem`. See `tests/history/delay_packets.cpp`.
"""

from __future__ import annotations

import fcntl
import os
import struct
import subprocess
from pathlib import Path

DEVICE = "delay"
TUNSETIFF, IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI = 0x400454CA, 0x0001, 0x0100, 0x1000
QUEUES = 64
"""The kernel keeps each connection to one, and so in order. With 12, the packets of 48 busy replicas piled up."""


def start(tieline: Path, delay_s: float) -> None:
    """Makes `DEVICE`. What is routed into it comes out of it again, so much later."""
    program = tieline.with_name("delay_packets")
    if not program.exists():
        raise FileNotFoundError(f"a delay needs {program}, which `make everything` builds")
    queues = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(QUEUES)]
    for queue in queues:
        fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI))
    # It ends with the run's PID namespace.
    subprocess.Popen([program, str(round(delay_s * 1e9)), *map(str, queues)], pass_fds=queues)
    for queue in queues:
        os.close(queue)
