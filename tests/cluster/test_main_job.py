"""Snapshots in, checked N-1 assessments out."""

import copy
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from steps import check, publish, snapshot_case

from harness.federation import split
from harness.physics import Rules, WrongAnswer, checked_state
from harness.violations import check_violations


@pytest.fixture(scope="module")
def assessments(program, study, tmp_path_factory):
    with split(program, study, tmp_path_factory.mktemp("federation")).running() as federation:
        yield {number: publish(federation, number, number) for number in (1, 2, 3, 4)}


@pytest.mark.parametrize("number", [1, 2, 3, 4])
def test_every_outage_of_every_snapshot_obeys_the_whole_networks_equations(assessments, study, number):
    assessment = assessments[number]
    assert len(assessment.solved()) == 60
    check(assessment, study, number, sample=60)


def test_the_study_exercises_islands_and_violations(assessments):
    assessment = assessments[1]
    assert any(entry["islanding"] for entry in assessment.outages.values())
    assert any(entry["kind"] == "flow" for area in assessment.areas for entry in area["violations"])


def test_the_combiner_rotates(program, study, tmp_path):
    with split(program, study, tmp_path).running() as federation:
        files = federation.snapshot_files(1)
        outcomes = [federation.publish(snapshot, files).outcome for snapshot in range(1, 13)]
    assert len({outcome["combiner"]["center"] for outcome in outcomes}) > 1


@pytest.mark.parametrize(
    ("options", "rules"),
    [
        ("--areas 5 --buses 1500 --ties 40 --limited-share 0.33 --skew 0.8 --trip-snapshot 2", Rules()),
        ("--areas 3 --buses 600 --ties 12", Rules(shared_slack=False, q_limits=False)),
        ("--areas 6 --buses 400 --ties 5", Rules()),
        ("--areas 1 --buses 200", Rules()),
    ],
    ids=["a major trip with many limits", "plain physics", "a chain of areas", "one area"],
)
def test_other_kinds_of_study(program, tmp_path, options, rules):
    program.succeed("synth", tmp_path / "study", "--contingencies", 80, "--snapshots", 2, *options.split())
    with split(program, tmp_path / "study", tmp_path / "federation", *rules.split_options()).running() as federation:
        for number in (1, 2):
            assessment = publish(federation, number, number)
            assert len(assessment.solved()) >= 70
            check(assessment, tmp_path / "study", number, sample=30, rules=rules)


def test_outages_past_collapse_have_no_solution_and_those_short_of_it_have_one(program, tmp_path):
    options = "--areas 3 --buses 900 --ties 15 --contingencies 60 --snapshots 1 --load-scale 1.5 --collapse-share 0.05"
    program.succeed("synth", tmp_path / "study", *options.split())
    with split(program, tmp_path / "study", tmp_path / "federation").running() as federation:
        assessment = publish(federation, 1)
        assert len(assessment.solved()) == 57
        check(assessment, tmp_path / "study", 1, sample=57)


@pytest.mark.parametrize(
    ("table", "member", "error", "complaint"),
    [
        ("buses", "vm_pu", 1e-3, "does not balance"),
        ("buses", "va_deg", float("nan"), "dark or live"),
        ("generators", "q_mvar", 0.2, "does not balance"),
        ("branches", "p_to_mw", 0.2, "flows do not fit"),
        ("ties", "q_mvar", 0.2, "flows do not fit"),
    ],
)
def test_the_checker_catches_a_wrong_number(assessments, study, table, member, error, complaint):
    areas = copy.deepcopy(assessments[1].areas)
    areas[0][table][0][member] += error
    with pytest.raises(WrongAnswer, match=complaint):
        checked_state(snapshot_case(study, 1), areas, Rules())


@pytest.mark.parametrize(
    ("column", "change", "complaint"),
    [("vg", 0.03, "not at QMAX"), ("vg", -0.03, "not at QMIN"), ("qmax", -500, "past a"), ("pg", -1, "the slack")],
)
def test_the_checker_catches_a_broken_rule(assessments, study, column, change, complaint):
    case = snapshot_case(study, 1)
    case.gen[column][::2] += change
    with pytest.raises(WrongAnswer, match=complaint):
        checked_state(case, assessments[1].areas, Rules())


def test_the_checker_catches_a_missed_and_an_invented_violation(assessments, study):
    case, listed = snapshot_case(study, 1), assessments[1].violations(None)
    state = checked_state(case, assessments[1].areas, Rules())
    invented = [[*listed[0], {"kind": "voltage", "element": 1, "value": 1.2, "limit": 1.08}], *listed[1:]]
    with pytest.raises(WrongAnswer, match="invented"):
        check_violations(state, None, invented)
    case.branch["rate_a"][np.abs(state.from_mva).argmax()] = 1
    with pytest.raises(WrongAnswer, match="missed"):
        check_violations(state, None, listed)


def test_the_benchmark_measures_and_checks(program, study):
    options = ["--tieline", program.path, "--snapshots", "5", "--read-snapshots", "2", "--json"]
    command = [sys.executable, "-m", "bench", study, *options]
    figures = json.loads(subprocess.run(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE).stdout)
    assert figures["share_published"] == 1
    assert figures["checked"] == {"base_cases": 2, "outages": 24}
    assert figures["sent_mb_per_snapshot"] > 0
    assert figures["read_outage_ms"]["p99"] > 0
