"""An outage that the central continuation solves is solved.

The network is that of `solve_study --random 81001530 1 --more-buses 250 --write`.
"""

import lzma

from deployment import Deployment
from open_bugs import promised
from steps import publish
from verdicts import NETWORKS


def test_the_loss_of_a_unit_behind_series_capacitors_is_solved(program, tmp_path):
    (tmp_path / "case.m").write_bytes(lzma.decompress((NETWORKS / "81001530.m.xz").read_bytes()))
    rows = "".join(f"generator-{row},generator,{row}\n" for row in range(1, 144))
    (tmp_path / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    options = "--replicas", 1, "--slack", "reference", "--deadline", 300
    with Deployment(program, tmp_path, tmp_path, *options).running() as federation:
        outage = publish(federation, 1).outages["generator-77"]
        promised(outage["status"] == "solved", outage)
