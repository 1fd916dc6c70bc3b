"""A network namespace for each center, all joined by `switch.c`. This process must have one of its own too."""

from __future__ import annotations

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from history.machines import SUBNET

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
CLIENT = 1
UNSLOWED_TIMERS_OFF = ("net.ipv4.tcp_slow_start_after_idle=0", "net.ipv4.tcp_syn_linear_timeouts=0")
LEAST_RETRANSMISSION_MS = 200


def address(host: int) -> str:
    return f"{SUBNET}.{host // 256}.{host % 256}"


def compiled(source: str, scratch: Path, *options: str) -> Path:
    made = scratch / Path(source).stem
    subprocess.run(["gcc", "-O2", *options, "-o", made, Path(__file__).with_name(source)], check=True)
    return made


def _tunnel(host: int) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", f"wan{host}".encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


class Network:
    def __init__(self, centers: int, scratch: Path, environment: dict[str, str]) -> None:
        self.hosts = range(CLIENT + 1, CLIENT + 1 + centers)
        tunnels = [_tunnel(host) for host in (CLIENT, *self.hosts)]
        self._holders = {host: self._hold_namespace() for host in self.hosts}
        for host, holder in self._holders.items():
            self._ip(CLIENT, f"link set wan{host} netns {holder.pid}")
        for host in (CLIENT, *self.hosts):
            device = f"wan{host}"
            up = ("link set lo up", f"addr add {address(host)}/16 dev {device}", f"link set {device} qlen 10000 up")
            self._ip(host, *up)
        for host in self.hosts:
            subprocess.run([*self.entering(host), "sysctl", "--quiet", "--ignore", *UNSLOWED_TIMERS_OFF], check=True)
        command = [str(compiled("switch.c", scratch)), *map(str, tunnels)]
        self.switch = subprocess.Popen(command, pass_fds=tunnels, env=os.environ | environment)

    @staticmethod
    def _hold_namespace() -> subprocess.Popen[bytes]:
        pipe = subprocess.PIPE
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=pipe, stdout=pipe)
        assert holder.stdout is not None
        holder.stdout.readline()
        return holder

    def entering(self, host: int) -> list[str]:
        """Goes before a command that is to run there."""
        return [] if host == CLIENT else ["nsenter", "--net", f"--target={self._holders[host].pid}"]

    def _ip(self, host: int, *lines: str) -> None:
        subprocess.run([*self.entering(host), "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)

    def slow_retransmissions(self, slowdown: float) -> None:
        """A route's setting overrides a socket's, so there is none at full speed."""
        least = f"rto_min {round(LEAST_RETRANSMISSION_MS * slowdown)}ms" if slowdown > 1 else ""
        for host in self.hosts:
            self._ip(host, f"route replace {SUBNET}.0.0/16 dev wan{host} src {address(host)} {least}")
