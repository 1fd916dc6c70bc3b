"""A machine that was replaced while it was only cut off still makes a majority with the sibling at its site.

So its replacement may not make another.
"""

from contextlib import suppress

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised, within
from spare_machine import configure, give_address_to_a_spare, link_directly
from wide_area import WideArea

from harness.replica import wait_until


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
        link_directly(old, neighbour)
        give_address_to_a_spare(old)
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
