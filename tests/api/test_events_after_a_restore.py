"""Followers of the event stream, when every center is restored from a backup."""

import json
import os
import signal
import subprocess
from contextlib import contextmanager
from itertools import islice

import pytest
from deployment import Deployment
from open_bugs import promised
from tiny import Network

import tieline
from harness.replica import wait_until

# A follower of the events passes over no outcome in silence, whichever centers go back to their backups.

LOST = [2, 3, 4]
LATER = list(range(11, 21))
"""Enough that a ledger which has gone back grows longer than it was."""


@pytest.fixture
def federation(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as started:
        started.must_publish(1)
        for replica in started.replicas:
            wait_until(replica.is_healthy, "it is healthy")
            program.succeed("backup", "--config", replica.settings, backup_of(started, replica))
        for snapshot in LOST:
            started.must_publish(snapshot)
        yield started


def backup_of(federation, replica):
    return federation.folder.with_name(f"backup-{replica.center}-{replica.replica}")


def go_back_and_go_on(federation, replicas):
    federation.wipe(*replicas)
    for replica in replicas:
        federation.program.succeed("restore", "--config", replica.settings, backup_of(federation, replica))
    federation.restart(replicas)
    for snapshot in LATER:
        federation.must_publish(snapshot)


class Watch:
    def __init__(self, process, output):
        self.process, self._output = process, output

    def printed(self):
        return [json.loads(line)["snapshot"] for line in self._output.read_text().split("\n")[:-1]]

    def sleep_through_a_restore(self, federation, replicas):
        wait_until(lambda: self.printed() == [1, *LOST], "it has printed all")
        os.kill(self.process.pid, signal.SIGSTOP)
        go_back_and_go_on(federation, replicas)
        os.kill(self.process.pid, signal.SIGCONT)
        wait_until(lambda: self.process.poll() is not None or LATER[-1] in self.printed(), "it has ended or caught up")


@contextmanager
def watching(federation):
    output = federation.folder / "watched"
    command = federation.program.path, "watch", federation.center_folder("area-1"), "--from-start", "--json"
    with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield Watch(process, output)
        finally:
            process.kill()


def test_watch_goes_on_when_its_own_center_has_gone_back(federation):
    with watching(federation) as watch:
        watch.sleep_through_a_restore(federation, federation.centers["area-1"])
        assert watch.printed() == [1, *LOST, *LATER]


def test_watch_says_so_when_every_center_has_gone_back(federation):
    with watching(federation) as watch:
        watch.sleep_through_a_restore(federation, federation.replicas)
        promised(watch.printed() == [1, *LOST], f"it went on in another history: {watch.printed()}")
        assert watch.process.returncode == 1
        assert "another history" in watch.process.stderr.read()


def test_the_python_client_says_so_when_every_center_has_gone_back(federation):
    with tieline.Client.from_folder(federation.center_folder("area-1")) as client:
        events = client.events(after=0)
        assert [next(events).snapshot for _ in [1, *LOST]] == [1, *LOST]
        go_back_and_go_on(federation, federation.replicas)
        with pytest.raises(tieline.Refused, match="another history"):
            promised(False, f"it went on in another history, with snapshot {next(events).snapshot}")


# A follower that has had no event yet passes over no outcome in silence either.

ALSO_LOST = range(5, 35)
"""Far more than the records of a start, so that the first outcome of the new history lies before the follower."""


def test_a_quiet_follower_is_told_when_every_center_has_gone_back(federation):
    for snapshot in ALSO_LOST:
        federation.must_publish(snapshot)
    with tieline.Client.from_folder(federation.center_folder("area-1")) as client:
        events = client.events()
        old_end = max(replica.position() for replica in federation.replicas)
        go_back_and_go_on(federation, federation.replicas)
        # Until it has grown past the follower, the replicas refuse the stream.
        snapshot = LATER[-1]
        while federation.replicas[0].position() <= old_end:
            federation.must_publish(snapshot := snapshot + 1)
        try:
            first = next(events).snapshot
        except tieline.Refused as refusal:
            promised("another history" in str(refusal), refusal)
        else:
            promised(first == LATER[0], f"it went on in another history, with snapshot {first}")


def test_so_is_one_that_comes_back_with_an_id_that_it_has_kept(federation):
    with tieline.Client.from_folder(federation.center_folder("area-1")) as client:
        backed_up, lost = (outcome.event_id for outcome in islice(client.events(after=0), 2))
        go_back_and_go_on(federation, federation.replicas)
        assert next(client.events(after=backed_up)).snapshot == LATER[0]
        with pytest.raises(tieline.Refused, match="another history"):
            next(client.events(after=lost))
