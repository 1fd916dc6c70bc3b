"""A majority that was healthy up to an amendment holds everything, even if a dead sibling has excused all of it."""

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment
from open_bugs import promised, within

from harness.replica import wait_until


def test_two_healthy_replicas_go_on_though_the_dead_one_had_excused_both(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        *survivors, dead = federation.centers["area-1"]
        others = federation.one_per_center()[1:]
        for snapshot, replica in enumerate(survivors, 1):
            replica.pause()
            federation.must_publish(snapshot, [dead, *others])
            replica.resume()
            wait_until(replica.is_healthy, "it is healthy after its pause")
        federation.kill(dead)
        for snapshot, replica in enumerate(survivors, 3):
            federation.must_publish(snapshot, [replica, *others])

        draft = tmp_path / "next.toml"
        program.succeed(*draft_command(federation, write_cards(federation), draft, "--deadline", 20))
        for center in federation.centers:
            assert approve(federation, center, draft).returncode == 0
        await_adoption(draft, others)
        promised(within(15, lambda: all(each.is_healthy() for each in survivors)), "both wait for the dead replica")
        await_adoption(draft, survivors)
        federation.must_publish(5, [survivors[0], *others])
