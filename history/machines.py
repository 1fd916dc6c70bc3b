"""A machine for each replica on this one: a network namespace, a disk and a clock of its own.

It must run inside the namespaces that `ISOLATE` makes. So it changes nothing outside, and no process outlives it.
"""

from __future__ import annotations

import os
import random
import re
import shutil
import signal
import subprocess
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from harness.clocks import wrong_clock
from harness.processes import spawn
from history import delay
from history.client import Node

ISOLATED = "TIELINE_ISOLATED"
ISOLATE = ["env", f"{ISOLATED}=1", "unshare", "--map-root-user"]
ISOLATE += ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
SUBNET = "10.113"
ROOMY = "size=64g"
STOP_S = 10
PAIRS_PER_MESSAGE = 4000
"""More would not fit in one message to the kernel."""
ROUTER_RULES = """
table ip faults {
  set cut { type ipv4_addr . ipv4_addr; }
  chain forward { type filter hook forward priority 0; ip saddr . ip daddr @cut drop; }
  chain loss { type filter hook forward priority 1; }
}
"""
DELAY_RULES = """
table ip distance {
  set apart { type ifname; }
  set near { type ipv4_addr . ipv4_addr; }
  chain choose { type filter hook prerouting priority 0; iifname @apart ip saddr . ip daddr != @near meta mark set 1; }
}
"""
DELAY_ROUTES = f"""
link set {delay.DEVICE} up txqueuelen 10000
route add default dev {delay.DEVICE} table 1
rule add fwmark 1 table 1
"""


def _run(*words: object, text: str | None = None) -> None:
    subprocess.run([str(word) for word in words], input=text, text=True, check=True)


def address(index: int, end: int = 2) -> str:
    """Each machine's link is a subnet of four addresses, and the router is at end 1."""
    return f"{SUBNET}.{index % 256}.{index // 256 * 4 + end}"


ADDRESSES = [address(index) for index in range(512)]


def build_network(count: int) -> None:
    """This namespace routes among the machines. The clients run in it, so no cut parts them from a replica."""
    if ISOLATED not in os.environ:
        raise RuntimeError("this would hide the machine's /run and change its routes; run it under machines.ISOLATE")
    _run("mount", "-t", "tmpfs", "tmpfs", "/run")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    _run("nft", "-f", "-", text=ROUTER_RULES)
    add_machines(range(count))


def add_machines(indices: range) -> None:
    for index in indices:
        router, name = address(index, 1), f"m{index}"
        here = f"netns add {name}\nlink add {name} up type veth peer eth0 netns {name}\naddr add {router}/30 dev {name}"
        there = (
            f"link set lo up\nlink set eth0 up\naddr add {address(index)}/30 dev eth0\nroute add default via {router}"
        )
        _run("ip", "-batch", "-", text=here)
        _run("nsenter", f"--net=/run/netns/{name}", "ip", "-batch", "-", text=there)


def set_apart(tieline: Path, count: int, round_trip_s: float, near: Iterable[tuple[int, int]] = ()) -> None:
    """Every two machines, but for the senders and receivers that are `near`. The clients stay near too.

    Sets choose the packets. With a routing rule for each machine or pair, every packet would walk the whole list.
    """
    delay.start(tieline, round_trip_s / 2)
    for device in ("all", delay.DEVICE):
        Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
    _run("ip", "-batch", "-", text=DELAY_ROUTES)
    elements = [f'apart {{ "m{index}" }}' for index in range(count)]
    elements += [f"near {{ {address(sender)} . {address(receiver)} }}" for sender, receiver in near]
    _run("nft", "-f", "-", text=DELAY_RULES + "".join(f"add element ip distance {each}\n" for each in elements))


def cut(links: Iterable[tuple[Machine, Machine]]) -> None:
    """Silently drops what the first of each pair sends to the second. Replaces the cuts in force."""
    pairs = [f"{address(sender.index)} . {address(receiver.index)}" for sender, receiver in links]
    parts = [", ".join(pairs[first : first + PAIRS_PER_MESSAGE]) for first in range(0, len(pairs), PAIRS_PER_MESSAGE)]
    first, *rest = [f"add element ip faults cut {{ {part} }}\n" for part in parts] or [""]
    for rules in ["flush set ip faults cut\n" + first, *rest]:
        _run("nft", "-f", "-", text=rules)


def lose_packets(percent: int) -> None:
    """Of those between any two machines."""
    rule = f"add rule ip faults loss iifname != {delay.DEVICE} numgen random mod 100 < {percent} drop\n"
    _run("nft", "-f", "-", text="flush chain ip faults loss\n" + rule * bool(percent))


class Machine:
    def __init__(self, program: Path, federation: Path, node: Node, can_fill: bool) -> None:
        """A disk that can fill is held in memory."""
        self.program, self.federation, self.node, self.can_fill = program, federation, node, can_fill
        folder = federation / "centers" / node.center
        settings = self.settings = folder / f"replica-{node.replica}.toml"
        self.index = ADDRESSES.index(re.findall(rf"{SUBNET}\.\d+\.\d+", settings.read_text())[0])
        self.disk = folder / f"disk-{node.replica}"
        self.data, self.backup = self.disk / "data", self.disk / "backup"
        self.disk.mkdir()
        if can_fill:
            _run("mount", "-t", "tmpfs", "-o", ROOMY, "tmpfs", self.disk)
        # Each replica takes the machine for its own, and would start a thread for every core.
        own = f'data_dir = "{self.data}"\nthreads = {max(2, len(os.sched_getaffinity(0)) // 6)}'
        settings.write_text(re.sub(r"(?m)^data_dir = .*", own, settings.read_text()))
        self._log = folder / f"replica-{node.replica}.log"
        self._process: subprocess.Popen[bytes] | None = None
        self._complaints: list[str] = []
        self.has_restarted = False

    def command(self, settings: Path) -> list[str]:
        """Runs a replica on this machine."""
        return ["nsenter", f"--net=/run/netns/m{self.index}", str(self.program), "node", "--config", str(settings)]

    def start(self, clock_offset_s: int = 0, environment: dict[str, str] | None = None) -> None:
        """Does nothing to a replica that runs."""
        self._notice_exit()
        if self._process:
            return
        self.has_restarted = self._log.exists()
        environment = wrong_clock(clock_offset_s, Path("/run")) if clock_offset_s else environment
        with self._log.open("ab") as log:
            self._process = spawn(self.command(self.settings), log, environment)

    def _notice_exit(self) -> None:
        if self._process and (code := self._process.poll()) is not None:
            last_line = self.log().splitlines()[-1:]
            self._complaints.append(f"{self.node.name} ended by itself with code {code}: {last_line}")
            self._process = None

    def await_exit(self, limit_s: float) -> int | None:
        """Of a start that should fail. Gives the exit code, or kills a replica that still runs by then."""
        assert self._process
        try:
            return self._process.wait(limit_s)
        except subprocess.TimeoutExpired:
            self.kill()
            return None
        finally:
            self._process = None

    def log(self) -> str:
        return self._log.read_text(errors="replace")

    def take_complaints(self) -> list[str]:
        self._notice_exit()
        complaints, self._complaints = self._complaints, []
        return complaints

    def kill(self) -> None:
        self._notice_exit()
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    def stop(self) -> None:
        self._notice_exit()
        if process := self._process:
            process.terminate()
            try:
                process.wait(STOP_S)
                self._process = None
            except subprocess.TimeoutExpired:
                self._complaints.append(f"{self.node.name} still ran {STOP_S} s after SIGTERM")
                self.kill()

    def pause(self) -> None:
        if self._process:
            self._process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        if self._process:
            self._process.send_signal(signal.SIGCONT)

    def has_backup(self) -> bool:
        return self.backup.exists()

    def back_up(self) -> None:
        shutil.rmtree(self.backup, ignore_errors=True)
        _copy(self.data, self.backup)

    def copy_disk(self) -> None:
        """As a snapshot of a virtual machine would, at any moment. A paused replica wakes."""
        self._notice_exit()
        self.pause()
        if self._process:
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self.back_up()
        self.resume()

    def empty_disk(self) -> None:
        if self.data.exists():
            shutil.rmtree(self.data)

    def set_backup_site(self, replicas: list[int]) -> None:
        """From its next start. With none, the center has no such site."""
        usual = re.sub(r"(?m)^backup_replicas = .*\n", "", self.settings.read_text())
        self.settings.write_text(f"backup_replicas = {replicas}\n" * bool(replicas) + usual)

    def become_a_standby(self) -> None:
        """It forgets that it has ever served."""
        self.empty_disk()
        (self.settings.parent / f"keys/replica-{self.node.replica}.seat").unlink(missing_ok=True)

    def flip_bit_in_log(self, draw: random.Random) -> None:
        """In what the log has gained since the copy, if it has grown. SQLite silently drops every commit after that."""
        log, copied = self.data / "rows.db-wal", self.backup / "rows.db-wal"
        if content := bytearray(log.read_bytes() if log.exists() else b""):
            start = copied.stat().st_size if copied.exists() else 0
            at = min(start + draw.randrange(4096), len(content) - 1)
            content[at if start < len(content) else draw.randrange(len(content))] ^= 1 << draw.randrange(8)
            log.write_bytes(content)

    def limit_retention(self, key: str = "") -> None:
        """To next to nothing, from its next start. With no key, to the defaults again."""
        usual = self.settings.read_text().split("[retention]")[0]
        self.settings.write_text(usual + f"[retention]\n{key} = 0.0001\n" * bool(key))

    def set_grace(self, grace_s: float) -> None:
        self.settings.write_text(f"grace_s = {grace_s}\n{self.settings.read_text()}")

    def restore_backup(self) -> None:
        self.empty_disk()
        _copy(self.backup, self.data)

    def lay_disk(self, source: Path) -> None:
        """A copy, since it may come from another file system."""
        self.empty_disk()
        shutil.copytree(source, self.data)

    def run_backup(self) -> None:
        """As an operator does, while the replica runs."""
        self._operate("backup")

    def run_restore(self) -> None:
        if (saved := self.disk / "saved").exists():
            self.empty_disk()
            self._operate("restore")
            shutil.rmtree(saved)

    def operate(self, verb: str, *words: str | Path) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [self.program, verb, "--config", self.settings, *words]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def _operate(self, verb: str) -> None:
        if (result := self.operate(verb, self.disk / "saved")).returncode:
            self._complaints.append(f"{verb} of {self.node.name} failed: {result.stderr}")

    def damage(self, pattern: str, draw: random.Random) -> None:
        """Overwrites bytes in, cuts short or removes each matching file, but for a third of the blobs."""
        for path in sorted(path for path in self.data.glob(pattern) if path.is_file()):
            if "blobs" in path.parts and draw.random() < 1 / 3:
                continue
            content, harm = bytearray(path.read_bytes()), draw.choice(("overwrite", "overwrite", "cut", "remove"))
            path.unlink()  # A backup may share the file.
            if harm == "overwrite":
                for at in draw.sample(range(len(content)), min(len(content), draw.choice((1, 20)))):
                    content[at] ^= 0xFF
            if harm != "remove":
                path.write_bytes(content[: int(draw.random() * len(content))] if harm == "cut" else content)

    def fill_disk(self) -> None:
        _run("mount", "-o", f"remount,size={shutil.disk_usage(self.disk).used + 2**26}", self.disk)
        with suppress(OSError), (self.disk / "ballast").open("wb", buffering=0) as ballast:
            for _ in range(2**12):
                ballast.write(bytes(2**16))

    def make_room(self) -> None:
        if (self.disk / "ballast").exists():
            _run("mount", "-o", f"remount,{ROOMY}", self.disk)
            (self.disk / "ballast").unlink()


def _copy(source: Path, target: Path) -> None:
    """Blobs never change, so a link is as good as a copy."""
    shutil.copytree(
        source, target, copy_function=lambda old, new: (os.link if "/blobs/" in old else shutil.copy)(old, new)
    )
