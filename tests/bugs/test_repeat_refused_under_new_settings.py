"""A client may repeat a confirmed submission, whatever has been amended since."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from open_bugs import open_bug, promised
from tiny import Network

from harness.federation import now


@open_bug("repeat-refused-under-new-settings")
def test_confirmed_readings_with_swapped_limits_are_confirmed_again_once_limits_are_on(program, tmp_path):
    study = Network().write(tmp_path / "study")
    (study / "snapshots/1.csv").write_text("table,element,field,value\ngen,1,qmax,-50\ngen,1,qmin,50\n")
    with Deployment(program, study, tmp_path, "--no-q-limits", "--replicas", 1).running() as federation:
        replica, measured_at, draft = federation.replicas[0], now(), tmp_path / "next.toml"
        federation.submit(1, federation.replicas, measured_at)
        assert replica.outcome(1)["state"] == "published"

        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)

        again = replica.call("PUT", f"/v1/snapshots/1?measured_at={measured_at}", federation.readings("area-1"))
        promised(again.status == 200, again)
