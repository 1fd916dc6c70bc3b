"""An automatic advisory study has one result at all replicas of a center."""

import json

from namespaces import in_namespaces
from open_bugs import within
from wide_area import WideArea


def done_studies(replica, snapshot):
    listed = replica.call("GET", f"/v1/studies?snapshot={snapshot}").json().get("studies", [])
    return [each["study"] for each in listed if each["state"] == "done"]


@in_namespaces
def test_replicas_that_have_lost_one_center_give_no_result_of_their_own(program, study, tmp_path):
    """They take that center for absent, and hold an older equivalent of it than their siblings do."""
    with WideArea(program, study, tmp_path, "--deadline", 300, "--cycle", 300).running() as federation:
        center, (*present, late) = federation.centers["area-1"], federation.one_per_center(1)
        federation.must_publish(1)
        for replica in federation.one_per_center():
            replica.succeed("PUT", "/v1/advisory", json.dumps({"every_cycle": True}).encode())
        federation.part(federation.one_per_center()[:2], federation.centers["area-3"])

        for snapshot in (2, 3, 4):
            federation.submit(snapshot, present, number=snapshot)
            within(5, lambda snapshot=snapshot: all(done_studies(each, snapshot) for each in center))
            federation.submit(snapshot, [late], number=snapshot)
            assert late.outcome(snapshot)["state"] == "published"
            for name in done_studies(center[1], snapshot):
                answers = [each.call("GET", f"/v1/studies/{name}/area") for each in center]
                slacks_mw = {answer.json()["slack_mw"] for answer in answers if answer.status == 200}
                assert len(slacks_mw) <= 1, f"study {name} has the slacks {slacks_mw}"
