"""A machine that was replaced while it was only cut off still makes a majority with the sibling at its site.

So its replacement may not make another.
"""

import subprocess
from contextlib import suppress

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised, within
from wide_area import WideArea

from harness.replica import wait_until
from history.machines import SUBNET, address


def configure(lines, machine=None):
    on_machine = ["nsenter", f"--net=/run/netns/{machine}"] if machine else []
    subprocess.run([*on_machine, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def give_address_to_a_spare(old, neighbour):
    """To all but its neighbour, which keeps a link of its own to the old machine."""
    device, router = f"m{old.index}", f"{SUBNET}.{old.index}.1"
    configure([f"link add site netns {device} type veth peer site netns m{neighbour.index}"])
    for one, other in (old, neighbour), (neighbour, old):
        own = f"addr add {address(one.index)}/32 dev site"
        configure(["link set site up", own, f"route add {address(other.index)} dev site"], f"m{one.index}")
    uplink = f"link add {device} up type veth peer eth0 netns spare"
    configure([f"link del {device}", "netns add spare", uplink, f"addr add {router}/24 dev {device}"])
    own = f"addr add {address(old.index)}/24 dev eth0"
    configure(["link set lo up", "link set eth0 up", own, f"route add default via {router}"], "spare")


@in_namespaces
def test_latest_does_not_go_back_beside_a_replaced_machine(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 6 --contingencies 3")
    with WideArea(program, study, tmp_path, "--deadline", 100).running() as federation:
        old, neighbour, far = center = federation.centers["area-1"]
        new = federation.pack("area-1", 0, tmp_path / "spare")
        new.command = ["nsenter", "--net=/run/netns/spare", *new.command]
        federation.must_publish(1)
        for replica in center:
            replica.get("/v1/solutions/latest")
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in center), "all are in step")

        federation.part([old, neighbour], federation.others(old, neighbour))
        give_address_to_a_spare(old, neighbour)
        federation.part([neighbour], federation.others(neighbour))
        federation.start([new])

        def names_the_neighbour():
            with suppress(OSError):
                health = new.call("GET", "/v1/health").json()
                return "another machine" in health.get("message", "") and health["awaiting"] == ["area-1/1"]

        wait_until(lambda: new.is_healthy() or names_the_neighbour(), "the replacement has polled its siblings")
        promised(not within(5, new.is_healthy), "both sides of the cut have a majority")
        assert far.call("GET", "/v1/solutions/latest").status == 503
        assert neighbour.get("/v1/solutions/latest")["solution"]["snapshot"] == 1

        configure(["link del site"], f"m{neighbour.index}")
        federation.part([], [])
        wait_until(new.is_healthy, "every sibling has fenced the old process")
        federation.must_publish(2, [far, *federation.one_per_center()[1:]])
        assert neighbour.get("/v1/solutions/latest")["solution"]["snapshot"] == 2
