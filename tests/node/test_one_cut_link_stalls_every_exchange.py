"""While the majorities of all centers reach each other, a cut costs no time."""

import time

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

NOTICE_S = 10
"""For every replica to know of the cut."""


@in_namespaces
def test_snapshots_take_their_usual_time_when_a_common_second_site_loses_one_center(program, tmp_path):
    sizes = "--areas 8 --buses 800 --ties 48 --contingencies 400 --collapse-share 0.02 --multi-element-share 0.2"
    federation = WideArea(program, synth(program, tmp_path, sizes), tmp_path)
    federation.set_apart(0.04)

    def seconds(snapshot):
        began_s = time.monotonic()
        federation.decide(snapshot, federation.one_per_center(1))
        return time.monotonic() - began_s

    with federation.running():
        usual_s = sorted(map(seconds, (1, 2, 3)))[1]
        federation.part(federation.one_per_center(0), federation.centers["area-1"][1:])
        time.sleep(NOTICE_S)
        after_s = sorted(map(seconds, (4, 5, 6)))[1]
        promised(after_s < 2.5 * usual_s, f"a snapshot takes {after_s:.1f} s, against {usual_s:.1f} s before the cut")
