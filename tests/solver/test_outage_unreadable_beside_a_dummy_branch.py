"""Every solved outage can be read, though an idle bus hangs on a dummy branch of 99,999 pu."""

from dataclasses import replace

import numpy as np
from deployment import Deployment
from steps import publish
from verdicts import PUBLIC_CASES

from harness.case import PQ, read_case, write_case


def with_copies(table, rows, **changes):
    """Appends a copy of each of those rows, with the changes."""
    return {
        name: np.append(column, np.broadcast_to(changes.get(name, column[rows]), len(rows)))
        for name, column in table.items()
    }


def test_every_solved_outage_reads_back(program, tmp_path):
    case = read_case(PUBLIC_CASES / "case300.m")
    bus = case.bus | {"area": 1.0 + (np.arange(300) >= 150)}
    rows, numbers = np.flatnonzero(bus["type"] == PQ)[[3, -3]], [9534, 9535]
    ends = {"from": bus["number"][rows], "to": numbers}
    branch = with_copies(case.branch, [1, 1], **ends, r=0, x=99999, b=0)
    bus = with_copies(bus, rows, number=numbers, pd=0, qd=0, gs=0, bs=0)
    write_case(replace(case, bus=bus, branch=branch), tmp_path / "case.m")
    with Deployment(program, tmp_path, tmp_path, "--replicas", 1, "--deadline", 300).running() as federation:
        assessment = publish(federation, 1)
        solved = [name for name, entry in assessment.outages.items() if entry["status"] == "solved"]
        assert len(solved) > 400
        for name in solved:
            assert len(assessment.areas_after(name)) == 2, name
