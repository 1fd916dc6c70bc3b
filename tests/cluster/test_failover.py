"""The commands go on when replicas do not."""

import json
import os
import signal
import subprocess

from harness.federation import split

NOT_PUBLISHED = 3


def outcomes(lines):
    return [(each["snapshot"], each["state"], each["missing_areas"]) for each in map(json.loads, lines.splitlines())]


def test_replay_and_watch_move_to_another_replica(program, study, tmp_path):
    with split(program, study, tmp_path).running() as federation:
        watch = [program.path, "watch", tmp_path, "--center", "area-1", "--from-start", "--count", "3", "--json"]
        replay = ["replay", tmp_path, "--period", 0, "--json", "--count"]
        with subprocess.Popen(watch, stdout=subprocess.PIPE, text=True) as watcher:
            try:
                replayed = program.succeed(*replay, 1)
                watched = watcher.stdout.readline()
                federation.kill(federation.centers["area-1"][0])
                os.kill(federation.centers["area-2"][0].pid, signal.SIGSTOP)
                replayed += program.succeed(*replay, 2)
                watched += watcher.stdout.readline() + watcher.stdout.readline()
            finally:
                os.kill(federation.centers["area-2"][0].pid, signal.SIGCONT)
                watcher.kill()
    assert outcomes(replayed) == outcomes(watched) == [(snapshot, "published", []) for snapshot in (1, 2, 3)]


def test_replay_and_status_name_a_center_that_is_down(program, study, tmp_path):
    with split(program, study, tmp_path, "--deadline", 5).running() as federation:
        for replica in federation.centers["area-1"]:
            federation.kill(replica)
        replayed = program.run("replay", tmp_path, "--count", 1, "--json")
        status = program.run("status", tmp_path, 1)
    assert (replayed.returncode, outcomes(replayed.stdout)) == (NOT_PUBLISHED, [(1, "incomplete", ["area-1"])])
    assert status.returncode == NOT_PUBLISHED
    assert "missing: area-1" in status.stdout
