"""A replica is stopped for a rollback before the last founder has started."""

from deployment import Deployment
from open_bugs import open_bug, promised

from harness.replica import wait_until


def protocol(replica):
    return replica.get("/v1/status")["protocol"]


@open_bug("last-founder-shuts-out-a-rollback")
def test_a_founder_that_is_down_holds_the_version_back(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--replicas", 3)
    *early, last = federation.replicas
    witness, stopped = early[:2]
    try:
        federation.restart(early)
        wait_until(lambda: protocol(witness)["held_back_by"] == ["area-3/2"], "only the last founder is awaited")
        federation.kill(stopped)
        wait_until(lambda: "area-1/1" in protocol(witness)["held_back_by"], "the stopped replica holds it back")
        federation.restart([last])
        wait_until(lambda: "area-3/2" not in protocol(witness)["held_back_by"], "the last founder has its seat")
        promised(protocol(witness)["active"] == 8, "the stopped replica can no longer roll back")
    finally:
        federation.down()
