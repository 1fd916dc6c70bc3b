"""An adoption may refuse a read of the alarms, but must not change its answer."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

from amendments import approve, await_adoption, draft_command, write_cards
from deployment import Deployment, synth

SNAPSHOTS = range(1, 11)  # More than a replica keeps in memory.


def test_alarms_are_compared_with_the_previous_solution_throughout(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 600 --ties 8 --contingencies 20")
    with Deployment(program, study, tmp_path, "--replicas", 1).running() as federation, ThreadPoolExecutor() as pool:
        for snapshot in SNAPSHOTS:
            federation.must_publish(snapshot)

        def amend_thrice():
            for cycle_s in 31, 32, 33:
                draft = tmp_path / f"cycle-{cycle_s}.toml"
                program.succeed(*draft_command(federation, write_cards(federation), draft, "--cycle", cycle_s))
                for center in federation.centers:
                    assert approve(federation, center, draft).returncode == 0
                await_adoption(draft, federation.replicas)

        amending, uncompared = pool.submit(amend_thrice), []
        while not amending.done():
            for snapshot in SNAPSHOTS[1::2]:
                with suppress(OSError, HTTPException):
                    answer = federation.replicas[0].call("GET", f"/v1/solutions/{snapshot}/alarms")
                    if answer.status == 200 and answer.json()["alarms"]["compared_with"] is None:
                        uncompared.append(snapshot)
        amending.result()
        assert not uncompared, f"solutions {uncompared} were compared with none"
