"""Strained public cases and an imported file get one verdict in every cut, and the audit notices one that does not."""

import re
import subprocess
import sys

from open_bugs import open_bug, promised

from bench.cuts.judge import judge, unsolved_in_every_cut
from bench.solver_audit import ROOT


def audit(program, folder, *words):
    """Gives the faults, once it is sure that outages were compared."""
    programs = "--program", program.path.with_name("solve_study"), "--oracle", program.path.with_name("central_states")
    command = sys.executable, "-m", "bench.cuts", *programs, "--out", folder, "--outages", 20, "--processes", 2, *words
    result = subprocess.run([str(word) for word in command], cwd=ROOT, capture_output=True, text=True, check=False)
    faults = re.findall(r"^FAULT.*", result.stdout, re.M)
    assert result.returncode == bool(faults), result.stderr
    assert "| solved |" in result.stdout, result.stdout + result.stderr
    return faults


def test_strained_public_cases_have_one_verdict_in_every_cut(program, tmp_path):
    assert audit(program, tmp_path, 73_900_000, 6, "small") == []


@open_bug("borders-leave-a-collapse-undetermined")
def test_a_collapse_in_one_center_is_one_among_forty(program, tmp_path):
    faults = audit(program, tmp_path, 73_100_017, 1, "case_ACTIVSg500", "--outages", 30)
    promised(faults == [], faults)


def test_a_strained_import_has_one_verdict_in_every_cut(program, shared_cases, tmp_path):
    study, file = tmp_path / "wecc", shared_cases.parent / "operational/whole/wecc240_v33.raw"
    program.succeed("import", file, study, "--faults", "busbar")
    assert audit(program, tmp_path / "out", 73_910_000, 4, study, study / "case.m") == []


def test_verdicts_that_differ_are_faults_and_so_are_roots_that_no_cut_finds():
    alike = {"base": "base solved", "line": "solved", "unit": "shortfall", "bar": "collapse"}
    cuts = {"one": alike, "few": alike | {"line": "collapse"}, "many": {"base": "base diverged"}}
    assert unsolved_in_every_cut(cuts) == ["unit", "bar"]
    assert judge(cuts, {"bar"}).faults == [
        "base: base solved in one, base solved in few, base diverged in many",
        "line: solved in one, collapse in few",
        "bar: collapse in one, collapse in few; Newton's method solves it",
    ]
    assert judge({"one": alike, "few": alike}, set()).faults == []
