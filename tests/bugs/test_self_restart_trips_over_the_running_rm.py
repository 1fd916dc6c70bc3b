"""A replica whose data folder is removed under it starts afresh, also while the removal is still going on."""

import shutil

from deployment import Deployment
from open_bugs import open_bug, promised, within
from tiny import Network


@open_bug("self-restart-trips-over-the-running-rm", is_race=True)
def test_it_outlasts_a_long_removal(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        replica = federation.replicas[0]

        def ends_during_the_removal():
            for _ in range(2000):
                shutil.rmtree(replica.data_dir, ignore_errors=True)
            return replica.has_ended()

        promised(not within(12, ends_during_the_removal), "it has exited")
