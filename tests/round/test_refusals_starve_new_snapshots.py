"""After a fault the next snapshots publish, however many old ones are still to be refused."""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import synth
from namespaces import in_namespaces
from open_bugs import promised
from wide_area import WideArea

DEADLINE_S, BACKLOG = 15, 600


@in_namespaces
def test_new_snapshots_publish_once_a_center_is_back_from_a_long_absence(program, tmp_path):
    study = synth(program, tmp_path, "--areas 2 --buses 300 --ties 12 --contingencies 30")
    federation = WideArea(program, study, tmp_path, "--deadline", DEADLINE_S)
    federation.set_apart(0.1, siblings_too=True)
    with federation.running():
        first = federation.publish_first() + 1
        federation.kill(*federation.centers["area-2"])
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda each: federation.submit(each, federation.replicas[:1]), range(first, first + BACKLOG)))
        time.sleep(DEADLINE_S + 1)
        federation.start(federation.centers["area-2"])
        promised(federation.is_healthy_within(90), "a replica is not healthy after 90 s")

        for snapshot in range(10_000, 10_005):
            outcome = federation.decide(snapshot)
            promised(outcome["state"] == "published", outcome)
