"""A center that is cut off just as it loses a replica, with a snapshot under way."""

from wide_area import WideArea

DEADLINE_S = 6


def positions(replicas):
    return [replica.call("GET", "/v1/health").json()["position"] for replica in replicas]


def answer_past_the_deadline(program, study, tmp_path):
    """The center could refuse by itself if the replica were excused at the last moment, for having been slow.

    That takes a record, so the scene is set anew if the ledger has moved.
    """
    with WideArea(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        first, second, third = center = federation.centers["area-1"]
        for snapshot in range(1, 11):
            federation.submit(snapshot, [first])
            federation.await_in_step("area-1")
            before = positions([first, second])
            is_in_step = not any(replica.get("/v1/status")["excused"] for replica in center)
            federation.part(center, federation.others(*center))
            federation.kill(third)
            answer = first.call("GET", f"/v1/snapshots/{snapshot}?wait={DEADLINE_S + 6}").json()
            if is_in_step and positions([first, second]) == before:
                return answer
            federation.part([], [])
            federation.restart([third])
            assert federation.is_healthy_within(60) and first.outcome(snapshot)["state"] == "incomplete"
            federation.await_in_step("area-1")
    raise AssertionError("the replica was excused every time")
