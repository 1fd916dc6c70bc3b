"""Replaces a machine of a `WideArea` that runs on."""

import subprocess
from contextlib import contextmanager

from deployment import synth
from open_bugs import promised, within
from wide_area import WideArea

from harness.replica import wait_until
from history.machines import SUBNET, address

LATEST = 100_000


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


def three_centers(program, folder):
    return WideArea(program, synth(program, folder, "--areas 3 --buses 90 --ties 6 --contingencies 3"), folder)


@contextmanager
def replacing_the_first(federation, patience_s=60, after_its_return=lambda successor: None):
    """Gives the old machine, cut off. At the end its link returns, and it must give way to its successor."""
    old, _, far = federation.centers["area-1"]
    new = federation.pack("area-1", 0, federation.folder.with_name("spare"))
    new.command = ["nsenter", "--net=/run/netns/spare", *new.command]
    for replica in federation.replicas:
        replica.hang_up()
    give_address_to_a_spare(old)
    configure([f"addr add {address(old.index)}/32 dev lo"], f"m{old.index}")
    federation.restart([new])

    yield old
    plug_in(f"m{old.index}", len(federation.replicas))
    after_its_return(new)

    promised(within(patience_s, lambda: old.has_ended() or new.has_ended()), "both machines run on")
    promised(old.has_ended(), "the successor has exited")
    assert "has taken its place" in federation.log(old)
    wait_until(new.is_healthy, "the successor serves")
    federation.must_publish(LATEST + 1, [far, *federation.one_per_center()[1:]])


@contextmanager
def replaced_while_cut_off(program, folder):
    """Gives the federation and the old machine."""
    with three_centers(program, folder).running() as federation:
        federation.must_publish(LATEST)
        with replacing_the_first(federation) as old:
            yield federation, old
