"""A replaced machine that restarts itself was started by nobody, so it leaves the seat to its successor."""

import shutil

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised, within
from spare_machine import configure, give_address_to_a_spare, plug_in
from wide_area import WideArea

from harness.replica import wait_until
from history.machines import address


@in_namespaces
def test_it_exits_though_it_has_restarted_twice(program, tmp_path):
    study = synth(program, tmp_path, "--areas 3 --buses 90 --ties 6 --contingencies 3")
    with WideArea(program, study, tmp_path).running() as federation:
        old, _, far = federation.centers["area-1"]
        new = federation.pack("area-1", 0, tmp_path / "spare")
        new.command = ["nsenter", "--net=/run/netns/spare", *new.command]
        federation.must_publish(1)
        for replica in federation.replicas:
            replica.hang_up()
        give_address_to_a_spare(old)
        configure([f"addr add {address(old.index)}/32 dev lo"], f"m{old.index}")
        federation.restart([new])

        for starts in 3, 4:  # The two machines share a log.
            shutil.move(old.data_dir, tmp_path / f"removed-{starts}")
            wait_until(lambda n=starts: federation.log(old).count("event=started") >= n, "it has restarted")
        plug_in(f"m{old.index}", len(federation.replicas))

        assert within(60, lambda: old.has_ended() or new.has_ended())
        promised(old.has_ended(), "the successor has exited")
        assert "has taken its place" in federation.log(old)
        wait_until(new.is_healthy, "the successor serves")
        federation.must_publish(2, [far, *federation.one_per_center()[1:]])
