"""A replica that adopts an amendment stops serving for a moment, with reads under way."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from threading import Event

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment, synth


def test_alarms_are_compared_or_refused(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 600 --ties 8 --contingencies 60")
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation, ThreadPoolExecutor() as pool:
        for snapshot in range(1, 13):
            assert federation.publish(snapshot, federation.snapshot_files(1)).solution
        ended = Event()

        def read(first):
            replica, compared = federation.replicas[0], set()
            for snapshot in itertools.cycle(range(first, 13, 3)):
                if ended.is_set():
                    break
                with suppress(OSError, HTTPException):
                    answer = replica.call("GET", f"/v1/solutions/{snapshot}/alarms")
                    if answer.status == 200:
                        compared.add(answer.json()["alarms"]["compared_with"] == snapshot - 1)
            return compared

        readers = [pool.submit(read, first) for first in (2, 3, 4)]
        try:
            for cycle_s in range(31, 36):
                draft = tmp_path / f"cycle-{cycle_s}.toml"
                program.succeed(*draft_command(federation, write_cards(federation), draft, "--cycle", cycle_s))
                for center in federation.centers:
                    assert approve(federation, center, draft).returncode == 0
                await_adoption(draft, federation.replicas)
        finally:
            ended.set()
        assert [reader.result() for reader in readers] == [{True}] * 3
