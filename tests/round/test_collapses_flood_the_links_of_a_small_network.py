"""Exchanges must not saturate the links: an outage of 300 buses sends less than a dense equivalent of 900 would."""

import shutil

from deployment import Deployment
from open_bugs import promised
from steps import publish
from verdicts import PUBLIC_CASES

COLLAPSES = 205, 213, 224, 257, 309
MOST_BYTES = 5e6


def test_a_collapse_behind_series_capacitors_sends_a_few_megabytes_at_most(program, tmp_path):
    shutil.copy(PUBLIC_CASES / "case300.m", tmp_path / "case.m")
    rows = "".join(f"branch-{row},branch,{row}\n" for row in COLLAPSES)
    (tmp_path / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    options = "--areas", 5, "--replicas", 1, "--deadline", 300
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        publish(federation, 1)
        each = sum(replica.sent_bytes() for replica in federation.replicas) / len(COLLAPSES)
        promised(each <= MOST_BYTES, f"{each / 1e6:.1f} MB for each outage")
