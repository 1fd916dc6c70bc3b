"""Replaces a machine of a `WideArea` that runs on."""

import subprocess

from history.machines import SUBNET, address


def configure(lines, machine=None):
    on_machine = ["nsenter", f"--net=/run/netns/{machine}"] if machine else []
    subprocess.run([*on_machine, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def link_directly(old, neighbour):
    """The neighbour then reaches the old machine at its address, whoever else has it."""
    configure([f"link add site netns m{old.index} type veth peer site netns m{neighbour.index}"])
    for one, other in (old, neighbour), (neighbour, old):
        own = f"addr add {address(one.index)}/32 dev site"
        configure(["link set site up", own, f"route add {address(other.index)} dev site"], f"m{one.index}")


def plug_in(machine, index):
    """To the router, with that index's address."""
    device, router = f"m{index}", f"{SUBNET}.{index}.1"
    configure([f"link add {device} up type veth peer eth0 netns {machine}", f"addr add {router}/24 dev {device}"])
    own = f"addr add {address(index)}/24 dev eth0"
    configure(["link set lo up", "link set eth0 up", own, f"route add default via {router}"], machine)


def give_address_to_a_spare(old):
    configure([f"link del m{old.index}", "netns add spare"])
    plug_in("spare", old.index)
