"""Collapses keep their verdicts between distant centers. 0.4.0 decides all of these in 11 s."""

from namespaces import in_namespaces
from open_bugs import open_bug, promised
from verdicts import PUBLIC_CASES, claims_nothing
from wide_area import WideArea

from harness.checker import Assessment

ROUND_TRIP_S = 0.4
"""The cycle then has room for 75 exchanges on any machine, and the longest collapse takes about 100."""


@open_bug("lockstep-at-noses-fills-the-cycle")
@in_namespaces
def test_no_collapse_is_left_undetermined_on_a_long_link(program, tmp_path):
    federation = WideArea(program, PUBLIC_CASES / "case300.m", tmp_path, "--replicas", 1, "--areas", 2)
    federation.set_apart(ROUND_TRIP_S)
    with federation.running():
        outcome = federation.decide(1)
        promised(outcome["state"] == "published", outcome)
        assessment = Assessment(federation.replicas, 1)
    undetermined = [name for name in assessment.outages if claims_nothing(assessment, name)]
    promised(not undetermined, f"{len(undetermined)} are undetermined: {undetermined}")
