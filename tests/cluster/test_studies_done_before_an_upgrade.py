"""A study that the last release has ended keeps its end."""

from open_bugs import open_bug, promised
from studying import done
from test_upgrade import install
from test_upgrade_from_release import released  # noqa: F401
from tiny import Network

from harness.federation import split


@open_bug("upgraded-replica-calls-a-done-study-pending")
def test_an_upgraded_replica_calls_no_done_study_pending(program, released, tmp_path):  # noqa: F811
    with split(released, Network().write(tmp_path / "study"), tmp_path / "federation").running() as federation:
        home, _, upgraded = federation.centers["area-1"]
        assert federation.publish(1, federation.snapshot_files(1)).solution
        names = [done(home, snapshot=1)["study"] for _ in range(10)]

        install(federation, upgraded, program)
        states = [upgraded.call("GET", f"/v1/studies/{name}").json().get("state") for name in names]
        promised("pending" not in states, states)
