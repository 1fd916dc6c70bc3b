"""A client may repeat a confirmed submission, whatever has been amended since."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment, with_rows
from open_bugs import promised

from harness.federation import now

QMAX, QMIN = 3, 4


def swap_reactive_limits(units):
    units[0][QMAX], units[0][QMIN] = units[0][QMIN], units[0][QMAX]


def test_a_confirmed_submission_is_confirmed_again_once_reactive_limits_are_on(program, study, tmp_path):
    federation = Deployment(program, study, tmp_path, "--no-q-limits", "--replicas", 1)
    replica, measured_at, draft = federation.replicas[0], now(), tmp_path / "next.toml"
    (replica.folder / "model.m").write_text(with_rows(replica.model(), "gen", swap_reactive_limits))
    with federation.running():
        federation.submit(1, federation.replicas, measured_at)
        assert replica.outcome(1)["state"] == "published"

        program.succeed(*draft_command(federation, write_cards(federation), draft, "--q-limits"))
        # The center may refuse settings that its model cannot meet.
        if all(approve(federation, center, draft).returncode == 0 for center in federation.centers):
            await_adoption(draft, federation.replicas)

        again = replica.call("PUT", f"/v1/snapshots/1?measured_at={measured_at}", federation.readings("area-1"))
        promised(again.status == 200, again)
