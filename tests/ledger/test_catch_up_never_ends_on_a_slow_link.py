"""Replicas catch up within 90 s if the bytes that they lack can cross their links in a third of that."""

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

CATCH_UP_S = 90


@in_namespaces
def test_two_replicas_catch_up_from_a_sibling_on_a_slow_link(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 3000 --ties 120 --contingencies 3000")
    with WideArea(program, study, tmp_path, "--deadline", 100).running() as federation:
        emptied, sound, behind = federation.centers["area-1"]
        federation.kill(behind)
        federation.must_publish(1, federation.one_per_center(1))

        # Nearly all of it is one blob, which then takes about 15 s.
        lacking_mbit = 2 * 8e-6 * sum(path.stat().st_size for path in sound.blobs())
        federation.limit_link(sound, lacking_mbit / (CATCH_UP_S / 3))
        federation.wipe(emptied)
        federation.start([emptied, behind])
        promised(federation.is_healthy_within(CATCH_UP_S), f"{lacking_mbit:.0f} Mbit have not been copied in time")
