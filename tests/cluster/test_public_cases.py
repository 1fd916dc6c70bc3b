"""Base voltages against MATPOWER's own results."""

import shutil

import numpy as np
import pytest
from steps import publish

from harness.federation import split
from harness.physics import Rules


@pytest.mark.parametrize(
    ("name", "cut"),
    [("case118", "--areas 3"), ("case300", "--areas 4"), ("case2869pegase", "--areas 5"), ("case_ACTIVSg2000", "")],
)
def test_base_voltages_match_matpower(program, shared_cases, tmp_path, name, cut):
    study = tmp_path / "study"
    (study / "snapshots").mkdir(parents=True)
    shutil.copyfile(shared_cases / f"{name}.m", study / "case.m")
    (study / "contingencies.csv").write_text("id,kind,element\nfirst,branch,1\n")
    (study / "snapshots/1.csv").write_text("table,element,field,value\n")
    options = [*Rules(shared_slack=False, q_limits=False).split_options(), *cut.split()]
    with split(program, study, tmp_path / "federation", *options).running() as federation:
        areas = publish(federation, 1).areas
    ours = np.array(sorted((bus["bus"], bus["vm_pu"], bus["va_deg"]) for area in areas for bus in area["buses"]))
    theirs = np.loadtxt(shared_cases / f"matpower-results/{name}.csv", delimiter=",", skiprows=1)
    worst = np.abs(ours - theirs[np.argsort(theirs[:, 0])]).max(axis=0)
    assert (worst <= [0, 1e-5, 1e-3]).all(), f"worst differences in bus number, pu and degrees: {worst}"
