"""A client may repeat a confirmed submission, whatever has been amended since."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from open_bugs import promised
from tiny import Network

from harness.federation import now


def test_confirmed_readings_with_swapped_limits_are_confirmed_again_once_limits_are_on(program, tmp_path):
    study = Network().write(tmp_path / "study")
    (study / "snapshots/1.csv").write_text("table,element,field,value\ngen,1,qmax,-50\ngen,1,qmin,50\n")
    with Deployment(
        program, study, tmp_path, "--no-q-limits", "--replicas", 1, "--deadline", 300
    ).running() as federation:
        replica, measured_at, draft = federation.replicas[0], now(), tmp_path / "next.toml"
        federation.submit(1, federation.replicas, measured_at)
        assert replica.outcome(1)["state"] == "published"
        federation.submit(2, [replica], measured_at)

        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, federation.replicas)

        def again(snapshot, at):
            return replica.call("PUT", f"/v1/snapshots/{snapshot}?measured_at={at}", federation.readings("area-1"))

        for decided_or_pending in (1, 2):
            answer = again(decided_or_pending, measured_at)
            promised(answer.status == 200, answer)
        assert again(1, now()).status == 409
        new = again(3, measured_at)
        assert new.status == 400 and b"QMIN is above QMAX" in new.body, new
        assert replica.call("GET", "/v1/snapshots/3").status == 404
