"""A margin is that of the curve's nose, whatever the size of the area.

The network is that of `solve_study --random 84000273 1 --more-buses 250 --write`.
"""

import tarfile
from dataclasses import replace

import numpy as np
import pytest
from deployment import Deployment
from open_bugs import open_bug, promised
from steps import publish
from verdicts import NETWORKS, collapses_at

from harness.case import PQ, read_case, write_case

MARGINS = {"branch-79": 0.779, "branch-82": 0.795}


def extended(table, count, **columns):
    """Further rows are the first, but for the columns given."""
    return {name: np.append(old, np.broadcast_to(columns.get(name, old[0]), count)) for name, old in table.items()}


def with_idle_buses(case, count):
    numbers = case.bus["number"].max() + 1 + np.arange(count)
    stubs = {"from": case.bus["number"][0], "to": numbers, "r": 0, "x": 0.1, "b": 0, "tap": 0, "shift": 0, "status": 1}
    bus = extended(case.bus, count, number=numbers, type=PQ, pd=0, qd=0, gs=0, bs=0)
    return replace(case, bus=bus, branch=extended(case.branch, count, **stubs))


@pytest.mark.parametrize(
    "idle_buses", [0, pytest.param(1500, marks=open_bug("switchback-in-a-large-area-is-a-collapse"))]
)
def test_a_margin_lies_past_a_steep_switchback(program, tmp_path, idle_buses):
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
