"""A center loses a submission that it has announced, and confirms another for that snapshot."""

from deployment import Deployment
from studying import HEADER
from tiny import Network

from harness.federation import now
from harness.replica import wait_until


def test_it_holds_up_no_later_snapshot(program, tmp_path):
    federation = Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1, "--deadline", 600)
    other, forgetful = federation.replicas
    measured_at = now()

    def submit(replica, rows=""):
        replica.submit(2, measured_at, f"{HEADER}{rows}end,,,\n".encode(), "&partial=true")

    with federation.running():
        federation.must_publish(1)
        program.succeed("backup", "--config", forgetful.settings, tmp_path / "backup")
        submit(forgetful, "bus,2,pd,60\n")
        wait_until(
            lambda: other.call("GET", "/v1/snapshots/2").json().get("missing_areas") == [other.center], "it has heard"
        )
        federation.wipe(forgetful)
        program.succeed("restore", "--config", forgetful.settings, tmp_path / "backup")
        federation.restart([forgetful])
        submit(forgetful, "bus,2,pd,70\n")
        submit(other)

        federation.must_publish(3)
        assert other.outcome(2)["reason"] == "superseded"
