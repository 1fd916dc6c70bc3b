"""A center that grows from three replicas to five must serve with four of them."""

import shutil

from amendments import approve, draft_command, write_cards
from control_room import free_addresses
from deployment import Deployment
from open_bugs import promised, within


def test_a_replica_that_dies_before_the_last_approval_stops_nothing(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        first, dead, third = federation.centers["area-1"]
        federation.must_publish(1)
        cards, draft, addresses = write_cards(federation), tmp_path / "next.toml", free_addresses()
        for index in (3, 4):
            program.succeed("place", federation.center_folder("area-1"), index, next(addresses))
        program.succeed(*draft_command(federation, cards, draft))
        assert within(60, lambda: approve(federation, "area-1", draft).returncode == 0)

        federation.kill(dead)
        federation.must_publish(2)
        assert approve(federation, "area-2", draft).returncode == 0
        new = [federation.pack("area-1", index, tmp_path / f"machine-{index}") for index in (3, 4)]
        for replica in new:
            shutil.copy(draft, replica.folder.parents[1] / "federation.toml")
        federation.replicas += new
        federation.start(new)
        is_adopted = approve(federation, "area-3", draft).returncode == 0

        due = [first, third, *new] if is_adopted else [first, third]
        promised(within(25, lambda: all(each.is_healthy() for each in due)), "four of five replicas wait")
        federation.must_publish(3)
