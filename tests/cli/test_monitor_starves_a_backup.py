"""O1. A healthy replica is backed up, however often others ask it for `synced=true`."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from namespaces import in_namespaces
from open_bugs import promised
from tiny import Network
from wide_area import WideArea

ROUND_TRIP_S = 0.1
CALLERS = 16


@contextmanager
def monitored(replica):
    """Several calls begin in every round trip to a sibling, whether or not the earlier ones are answered."""
    ended = threading.Event()

    def call(turn):
        time.sleep(turn * 2 * ROUND_TRIP_S / CALLERS)
        while not ended.is_set():
            connection = replica.connect()
            connection.request("GET", "/v1/health?synced=true")
            time.sleep(2 * ROUND_TRIP_S)
            connection.close()

    with ThreadPoolExecutor(CALLERS) as callers:
        calls = callers.map(call, range(CALLERS))
        try:
            yield
        finally:
            ended.set()
        list(calls)


@in_namespaces
def test_a_replica_with_far_siblings_is_backed_up_beside_a_monitor(program, tmp_path):
    deployment = WideArea(program, Network().write(tmp_path / "study"), tmp_path)
    deployment.set_apart(ROUND_TRIP_S, siblings_too=True)
    with deployment.running() as federation, monitored(replica := federation.replicas[0]):
        result = program.run("backup", "--config", replica.settings, tmp_path / "backup")
        promised(result.returncode == 0, result.stderr)
