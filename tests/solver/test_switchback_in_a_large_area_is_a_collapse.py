"""A margin is that of the curve's first turn, whatever the size of the area.

The network is that of `solve_study --random 84000273 1 --more-buses 250 --write`.
"""

import tarfile

import pytest
from deployment import Deployment
from open_bugs import promised
from steps import publish
from verdicts import NETWORKS, collapses_at, with_idle_buses

from harness.case import read_case, write_case

MARGINS = {"branch-79": 0.713, "branch-82": 0.795}


@pytest.mark.parametrize("idle_buses", [0, 1500])
def test_a_margin_is_that_of_the_first_turn(program, tmp_path, idle_buses):
    with tarfile.open(NETWORKS / "random.tar.xz") as archive:
        archive.extractall(tmp_path)
    study = tmp_path / "84000273"
    write_case(with_idle_buses(read_case(study / "case.m"), idle_buses), study / "case.m")
    rows = "".join(f"{name},{name.replace('-', ',')}\n" for name in MARGINS)
    (study / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    with Deployment(program, study, study, "--replicas", 1).running() as federation:
        assessment = publish(federation, 1)
        for outage, margin in MARGINS.items():
            promised(collapses_at(assessment, outage, margin), assessment.outages[outage])
