"""A replica that missed a retirement does not take the retired key for its sibling, whomever it can reach."""

from contextlib import suppress

from deployment import Deployment
from open_bugs import within
from tiny import Network


def connected(federation, replica, since):
    return "event=connected peer=area-1/1" in federation.log(replica)[since:]


def keeps_waiting(replica, sibling):
    with suppress(OSError):
        return f"{sibling} answers" in replica.call("GET", "/v1/health").json()["message"]


def test_a_replica_that_reaches_nobody_else_refuses_a_retired_key(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path)
    federation.move_to_own_folders("area-1")
    with federation.running():
        _, retired, returning = federation.centers["area-1"]
        federation.kill(retired, returning)
        program.succeed("retire", federation.center_folder("area-1"), 1)
        federation.kill(*federation.replicas)
        earlier = len(federation.log(returning))

        federation.start([returning, retired])
        assert within(30, lambda: keeps_waiting(returning, "area-1/1") or connected(federation, returning, earlier))
        assert not within(30, lambda: connected(federation, returning, earlier))

        federation.start([federation.centers["area-1"][0]])
        assert within(30, lambda: "the certificate of area-1/1 is retired" in federation.log(returning)[earlier:])
        assert not connected(federation, returning, earlier)


def test_recover_lets_two_replicas_that_reach_nobody_else_serve(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        federation.must_publish(1)
        _, one, other = federation.centers["area-1"]
        assert one.outcome(1)["state"] == other.outcome(1)["state"] == "published"
        one.get("/v1/solutions/1"), other.get("/v1/solutions/1")
        federation.kill(*federation.replicas)
        federation.start([one, other])
        assert within(30, lambda: keeps_waiting(one, "area-1/2") and keeps_waiting(other, "area-1/1"))

        said = program.succeed("recover", one.folder, "--accept-loss")
        assert "retired" in said and "area-1/1 goes on without area-1/0." in said
        assert within(30, lambda: one.call("GET", "/v1/solutions/1").status == 200)
