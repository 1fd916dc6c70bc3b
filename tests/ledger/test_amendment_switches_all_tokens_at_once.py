"""An amendment changes the charter alone. Settings on the disk wait for a restart, and old tokens stay good."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment


def test_the_old_tokens_serve_after_an_adoption_until_a_replica_restarts(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in ("area-1", "area-2"):
            assert approve(federation, center, draft).returncode == 0
        program.succeed("renew", federation.center_folder("area-1"), "--tokens")
        federation.centers["area-2"][0].set("misspelled", 1)
        assert approve(federation, "area-3", draft).returncode == 0
        await_adoption(draft, federation.replicas)
        federation.must_publish(1)
