"""A search that takes more round trips than the deadline allows costs its own outage, and not the snapshot."""

import shutil

from namespaces import in_namespaces
from open_bugs import promised
from verdicts import PUBLIC_CASES
from wide_area import WideArea

from harness.checker import Assessment

ROUND_TRIP_S = 0.4
"""The search beyond the one nose of this case takes over 80 of them."""


@in_namespaces
def test_a_snapshot_is_published_with_the_verdicts_that_there_was_time_for(program, tmp_path):
    shutil.copy(PUBLIC_CASES / "case39.m", tmp_path / "case.m")
    federation = WideArea(program, tmp_path, tmp_path, "--areas", 3, "--replicas", 1, "--contingencies", "all")

    def reasons(snapshot):
        outcome = federation.decide(snapshot)
        promised(outcome["state"] == "published", outcome)
        return {name: entry["reason"] for name, entry in Assessment(federation.replicas, snapshot).outages.items()}

    with federation.running():
        near = reasons(1)
        federation.set_apart(ROUND_TRIP_S)
        far = reasons(2)
    changed = [(near[name], far[name]) for name in near if far[name] != near[name]]
    promised(("collapse", "undetermined") in changed and len(changed) < len(near) / 8, changed)
    promised(all(reason == "undetermined" for _, reason in changed), changed)
