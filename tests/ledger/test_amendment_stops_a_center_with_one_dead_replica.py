"""Replicas that were healthy up to an amendment have forgotten nothing, whomever a dead sibling has excused."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment

from harness.replica import wait_until


def test_two_healthy_replicas_go_on_though_the_dead_one_had_excused_one_of_them(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        first, excused, dead = federation.centers["area-1"]
        others = federation.one_per_center()[1:]
        excused.pause()
        federation.must_publish(1, [dead, *others])
        federation.kill(dead)
        excused.resume()
        wait_until(lambda: first.is_healthy() and excused.is_healthy(), "the two are healthy")
        federation.must_publish(2, [first, *others])
        assert "area-1/1" in str(first.get("/v1/status")["excused"])

        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, [first, excused])
        federation.must_publish(3, [excused, *others])
