"""Where the curve leaves the upper branch and an ordinary legal state exists, that state is the answer."""

import shutil
from pathlib import Path

from deployment import Deployment
from open_bugs import promised
from steps import publish

KEPT_CASE = Path(__file__).parents[1] / "solver/cases/base-solution-past-a-fold/5016510.m"
OUTAGE = "generator-10"
ALL_OUTAGES = [f"branch-{row}" for row in range(1, 22)] + [f"generator-{row}" for row in range(1, 14)]


def verdict(program, folder, outages):
    folder.mkdir()
    shutil.copy(KEPT_CASE, folder / "case.m")
    rows = "".join(f"{name},{name.replace('-', ',')}\n" for name in outages)
    (folder / "contingencies.csv").write_text(f"id,kind,element\n{rows}")
    with Deployment(program, folder, folder, "--replicas", 1, "--slack", "reference").running() as federation:
        return publish(federation, 1).outages[OUTAGE]["reason"]


def test_an_outage_that_is_solved_alone_is_no_collapse_among_others(program, tmp_path):
    alone, among = verdict(program, tmp_path / "alone", [OUTAGE]), verdict(program, tmp_path / "among", ALL_OUTAGES)
    promised("collapse" not in (alone, among), f"{alone or 'solved'} alone, and {among or 'solved'} among others")
