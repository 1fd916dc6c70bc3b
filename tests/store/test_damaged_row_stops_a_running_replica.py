"""A replica does not end over what its disk holds. It sets the data aside, and says so."""

from contextlib import suppress
from pathlib import Path

from deployment import Deployment
from open_bugs import promised, within

PAGE = 4096


def damage(replica):
    """All pages but the first. The replica may happen to write those that it needs anew before it reads them."""
    for name in "rows.db", "rows.db-wal":
        with suppress(FileNotFoundError), Path(replica.data_dir, name).open("r+b") as rows:
            size = rows.seek(0, 2)
            rows.seek(PAGE)
            rows.write(b"\xff" * (size - PAGE))


def test_a_replica_whose_rows_are_damaged_under_it_recovers_by_itself(program, study, tmp_path):
    with Deployment(program, study, tmp_path).running() as federation:
        replica = federation.replicas[0]
        for snapshot in range(1, 200):
            federation.must_publish(snapshot, federation.one_per_center(1))
            if replica.has_ended() or "event=restarting" in federation.log(replica):
                break
            damage(replica)

        assert within(30, lambda: replica.has_ended() or "is set aside" in federation.log(replica))
        promised(not replica.has_ended(), "the replica has ended")
        replica.hang_up()
        assert within(30, replica.is_healthy)
        assert replica.get("/v1/solutions/1/area")
