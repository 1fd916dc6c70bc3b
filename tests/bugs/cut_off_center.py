"""A center that is cut off just as it loses a replica, with a snapshot under way."""

from open_bugs import within
from wide_area import WideArea

DEADLINE_S = 6


def answer_past_the_deadline(program, study, tmp_path):
    """The center can still refuse by itself if the replica happens to be excused already, for having been slow."""
    with WideArea(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        first, _, third = center = federation.centers["area-1"]
        federation.submit(1, [first])
        assert within(30, lambda: not any(replica.get("/v1/status")["excused"] for replica in center))
        federation.part(center, federation.others(*center))
        federation.kill(third)
        return first.call("GET", f"/v1/snapshots/1?wait={DEADLINE_S + 6}").json()
