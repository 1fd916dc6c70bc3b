"""A `Deployment` with a machine for each replica, on links that can be cut, long or slow. It needs `in_namespaces`."""

import itertools
import re
import subprocess
from contextlib import contextmanager
from pathlib import Path

from built import TIELINE
from deployment import Deployment

from history import machines

MOST_MACHINES = 64


def _run(*words, text=None):
    return subprocess.run(list(map(str, words)), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


def limit_rate(device, mbit_s, on_machine=()):
    """Of what the device sends, with a queue of 100 ms."""
    shaper = "tbf", "rate", f"{mbit_s:f}mbit", "burst", "16k", "latency", "100ms"
    _run(*on_machine, "tc", "qdisc", "replace", "dev", device, "root", *shaper)


class WideArea(Deployment):
    def __init__(self, program, study, folder, *split_options, beside=None):
        """It shares the network of the federation `beside`, and `set_apart` then acts on both."""
        first = len(beside.replicas) if beside else 0
        folder.mkdir(exist_ok=True)
        (folder / "hosts").write_text("".join(f"{machines.address(index)}\n" for index in range(first, MOST_MACHINES)))
        super().__init__(program, study, folder, "--hosts", folder / "hosts", *split_options)
        self._federations = [beside, self] if beside else [self]
        if beside:
            machines.add_machines(range(first, first + len(self.replicas)))
        else:
            machines.build_network(len(self.replicas))
        for replica in self.replicas:
            replica.index = int(replica.url.split(".")[2])
            replica.command = [*self._on(replica), *replica.command]

    def _on(self, replica):
        return "nsenter", f"--net=/run/netns/m{replica.index}"

    def set_apart(self, round_trip_s, *, siblings_too=False):
        near = [] if siblings_too else [center for each in self._federations for center in each.centers.values()]
        pairs = [(one.index, other.index) for group in near for one, other in itertools.permutations(group, 2)]
        machines.set_apart(TIELINE, sum(len(each.replicas) for each in self._federations), round_trip_s, pairs)

    def part(self, these, those):
        """Silently, both ways, in place of the cuts in force. Clients still reach every replica."""
        machines.cut(pair for one, other in itertools.product(these, those) for pair in ((one, other), (other, one)))

    def others(self, *replicas):
        return [each for each in self.replicas if each not in replicas]

    def limit_link(self, replica, mbit_s):
        """Each way."""
        limit_rate(f"m{replica.index}", mbit_s)
        limit_rate("eth0", mbit_s, self._on(replica))

    @contextmanager
    def full_queue(self, replica):
        """Its machine drops all that it is to send."""
        _run(*self._on(replica), "tc", "qdisc", "replace", "dev", "eth0", "root", "pfifo", "limit", 0)
        yield
        _run(*self._on(replica), "tc", "qdisc", "delete", "dev", "eth0", "root")

    def pace_bytes_per_s(self, sender, receiver):
        """The limit that the sender has set on their connection."""
        listing = _run(*self._on(sender), "ss", "-tinH", "dst", machines.address(receiver.index))
        return int(re.findall(r"pacing_rate \d+bps/(\d+)bps", listing)[0]) / 8

    def received_bytes(self, replica):
        """What the router has sent to its machine."""
        devices = dict(line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        return next(int(counts.split()[8]) for name, counts in devices.items() if name.strip() == f"m{replica.index}")
