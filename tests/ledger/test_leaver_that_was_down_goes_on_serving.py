"""A center that has left stops serving, also if it was down when the others let it go."""

import subprocess
from contextlib import ExitStack, suppress

from interconnection import Interconnection, ring
from open_bugs import promised, within

from harness.processes import spawn
from harness.replica import wait_until


def status_of_latest(replica):
    with suppress(OSError):
        return replica.call("GET", "/v1/solutions/latest").status


def start_and_ask(replicas, for_s):
    with ExitStack() as running:
        for replica in replicas:
            running.callback(running.enter_context(spawn(replica.command, subprocess.DEVNULL)).kill)
        reader = replicas[0]
        wait_until(lambda: status_of_latest(reader), "it answers")
        promised(not within(for_s, lambda: status_of_latest(reader) == 200), "it gives its old solution as the latest")
        assert "has left the federation" in reader.call("GET", "/v1/solutions/latest").json()["message"]


def test_it_learns_that_it_has_left_and_remembers_that(program, tmp_path):
    with ExitStack() as cleanup:
        grid = Interconnection(program, tmp_path, cleanup)
        grid.found()
        grid.publish()
        leaver = grid.rooms.pop(3)
        leaver.down()
        grid.rebuild(ring([1, 2]))
        grid.adopt(grid.draft("--without", leaver.name), [1, 2])

        start_and_ask(leaver.replicas, 10)
        for room in grid.rooms.values():
            room.down()
        start_and_ask(leaver.replicas, 4)
