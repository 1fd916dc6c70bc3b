"""D4. A snapshot that a center has refused alone stays incomplete there, also after a restart."""

import pytest
from deployment import Deployment
from open_bugs import promised
from tiny import Network

from harness.replica import wait_until

DEADLINE_S = 4


def state_at(replica):
    return replica.call("GET", "/v1/snapshots/1").json().get("state")


@pytest.mark.parametrize("submitter", ["area-1", "area-2"])
def test_before_the_ledger_has_decided(program, tmp_path, submitter):
    study = Network().write(tmp_path / "study")
    with Deployment(program, study, tmp_path, "--deadline", DEADLINE_S).running() as federation:
        center, away = federation.centers.values()
        wait_until(lambda: not any(each.get("/v1/status")["excused"] for each in center), "all are in step")
        federation.submit(1, federation.centers[submitter][:1])
        wait_until(lambda: any(map(state_at, center)), "the center has heard of it")
        federation.kill(*away)
        for replica in center:
            wait_until(lambda replica=replica: state_at(replica) == "incomplete", "it has refused")
        # The mark is told to the client before the news of it is synced. A later write waits for both.
        center[0].load_model(center[0].model().replace("\t1.1\t0.9", "\t1.2\t0.9"))

        federation.kill(*center)
        federation.start(federation.replicas)
        wait_until(center[0].is_healthy, "it is healthy")
        answer = center[0].call("GET", "/v1/snapshots/1")
        promised(answer.status == 503 or answer.json().get("state") == "incomplete", answer)
