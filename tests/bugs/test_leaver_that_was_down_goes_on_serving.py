"""A center that has left stops serving, also if it was down when the others let it go."""

import subprocess
from contextlib import ExitStack, suppress

from interconnection import Interconnection, ring
from open_bugs import open_bug, promised, within

from harness.replica import wait_until


def status_of_latest(replica):
    with suppress(OSError):
        return replica.call("GET", "/v1/solutions/latest").status


@open_bug("leaver-that-was-down-goes-on-serving")
def test_it_learns_that_it_has_left(program, tmp_path):
    with ExitStack() as cleanup:
        grid = Interconnection(program, tmp_path, cleanup)
        grid.found()
        grid.publish()
        leaver = grid.rooms.pop(3)
        leaver.down()
        grid.rebuild(ring([1, 2]))
        grid.adopt(grid.draft("--without", leaver.name), [1, 2])

        for replica in leaver.replicas:
            cleanup.callback(cleanup.enter_context(subprocess.Popen(replica.command, stderr=subprocess.DEVNULL)).kill)
        reader = leaver.replicas[0]
        wait_until(lambda: status_of_latest(reader), "it answers")
        promised(not within(10, lambda: status_of_latest(reader) == 200), "it gives its old solution as the latest")
