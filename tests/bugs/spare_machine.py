"""Replaces a machine of a `WideArea` that runs on."""

import subprocess
from contextlib import contextmanager

from deployment import synth
from open_bugs import promised, within
from wide_area import WideArea

from harness.replica import wait_until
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


@contextmanager
def replaced_while_cut_off(program, folder):
    """Gives the federation and the old machine. At the end its link returns, and it must give way to its successor."""
    study = synth(program, folder, "--areas 3 --buses 90 --ties 6 --contingencies 3")
    with WideArea(program, study, folder).running() as federation:
        old, _, far = federation.centers["area-1"]
        new = federation.pack("area-1", 0, folder / "spare")
        new.command = ["nsenter", "--net=/run/netns/spare", *new.command]
        federation.must_publish(1)
        for replica in federation.replicas:
            replica.hang_up()
        give_address_to_a_spare(old)
        configure([f"addr add {address(old.index)}/32 dev lo"], f"m{old.index}")
        federation.restart([new])

        yield federation, old
        plug_in(f"m{old.index}", len(federation.replicas))

        assert within(60, lambda: old.has_ended() or new.has_ended())
        promised(old.has_ended(), "the successor has exited")
        assert "has taken its place" in federation.log(old)
        wait_until(new.is_healthy, "the successor serves")
        federation.must_publish(2, [far, *federation.one_per_center()[1:]])
