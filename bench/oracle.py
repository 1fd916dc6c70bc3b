"""Publishes a study's first snapshot on a real federation, and compares every outage with the central oracle's."""

from __future__ import annotations

import argparse
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np

from bench.cli import add_study_options, positive, rules_of, run_command, study_folder
from bench.measure import Figures
from bench.peers.ours import DEADLINE_S, Ours, publish_first
from bench.peers.problem import Problem, Voltages
from bench.peers.verdict import BASE_TOLERANCE_PU, OUTAGE_TOLERANCE_PU, Finding, Verdict, compare
from harness.case import Case, Complexes, read_case, read_outages
from harness.federation import Program, split
from harness.physics import State, WrongAnswer, branch_flows, expect
from harness.violations import Bands, check_violations

ACROSS_SOLVERS = Bands(flow_pu=2e-3, voltage_pu=2e-4)


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m bench.oracle", description=f"{__doc__} A case file will do too.")
    add_study_options(parser, "--areas")
    parser.add_argument("--oracle", type=Path, default="build/bin/central_states", help="built by `make everything`")
    parser.add_argument("--threads", type=positive, default=len(os.sched_getaffinity(0)), help="of the oracle")
    parser.add_argument("--sample", type=int, default=30, help="outages whose voltages to compare too (%(default)s)")
    return parser


def central_states(*command: object) -> Iterator[tuple[str, Voltages]]:
    """The base case first. They are read as they are solved, since together they can be gigabytes."""
    with subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE) as oracle:
        assert oracle.stdout
        while line := oracle.stdout.readline():
            buses, name = line.decode().rstrip("\n").split(" ", 1)
            voltage = np.frombuffer(oracle.stdout.read(int(buses) * np.dtype(complex).itemsize), complex)
            yield name, voltage if len(voltage) else None


def _state(ours: Ours, case: Case, voltage: Complexes) -> State:
    """The oracle's, with each bus at the center that holds it. The lists do not depend on the units' outputs."""
    return State(case, ours.base.holder, voltage, np.empty(0, complex), *branch_flows(case, voltage))


def _difference(ours: Ours, name: str, central: State | None, central_base: State) -> str | None:
    """In an outage's status, islanding or violations."""
    entry = ours.assessment.outages[name]
    try:
        expect((entry["status"] == "solved") == (central is not None), f"it is {entry['status']} here")
        if central is not None:
            expect(entry["islanding"] == (central.live != central_base.live).any(), "`islanding` differs")
            check_violations(central, central_base, ours.assessment.violations(name), ACROSS_SOLVERS)
    except WrongAnswer as wrong:
        return str(wrong)
    return None


def _excuse(name: str, difference: str | None, finding: Finding) -> None:
    """Lists may differ only where the states do, and those only for a reason that is no fault of Tieline's."""
    if difference or finding.verdict != Verdict.AGREE:
        print(f"{name}: {difference or 'the lists are equal'}; {finding.verdict}; {finding.detail}", file=sys.stderr)
    expect(not finding.verdict.is_fault, f"{name}: {finding.verdict}")
    expect(not difference or finding.verdict != Verdict.AGREE, f"{name}: the voltages agree, but {difference}")


def compare_all(ours: Ours, states: Iterator[tuple[str, Voltages]], sample: int) -> Figures:
    problem = replace(ours.problem, holder=ours.base.holder)
    _, voltage = next(states)
    base = compare(problem, ours.base.voltage, voltage, BASE_TOLERANCE_PU)
    expect(base.verdict == Verdict.AGREE, f"the base case: {base.verdict}; {base.detail}")
    assert voltage is not None
    central_base = _state(ours, problem.case, voltage)
    check_violations(central_base, None, ours.assessment.violations(None), ACROSS_SOLVERS)

    sampled, counts, distances_pu = set(ours.assessment.sample(sample, 1)), Counter[str](), [0.0]
    for name, voltage in states:
        after = problem.without(ours.outages[name])
        difference = _difference(
            ours, name, None if voltage is None else _state(ours, after.case, voltage), central_base
        )
        outcome = "neither solves" if voltage is None else "equal"
        if difference or name in sampled:
            finding = compare(after, ours.after(name), voltage, OUTAGE_TOLERANCE_PU)
            _excuse(name, difference, finding)
            distances_pu += [finding.distance_pu] * (finding.verdict == Verdict.AGREE)
            outcome = str(finding.verdict) if difference else outcome
        counts[outcome] += 1
    expect(counts.total() == len(ours.outages), f"the oracle gave {counts.total()} of {len(ours.outages)} outages")
    return {
        "outages": dict(counts),
        "violations": sum(len(area["violations"]) for area in ours.assessment.areas),
        "base_within_pu": f"{base.distance_pu:.1e}",
        "sample_within_pu": f"{max(distances_pu):.1e}",
    }


def audit(arguments: argparse.Namespace, scratch: Path) -> Figures:
    program, rules = Program(arguments.tieline.resolve()), rules_of(arguments)
    study = study_folder(program, arguments.study, scratch)
    case, first = read_case(study / "case.m" if study.is_dir() else study), study / "snapshots/1.csv"
    problem = Problem(case.with_snapshot(first.read_text()) if first.exists() else case, rules)
    settings = *rules.split_options(), f"--deadline={DEADLINE_S}", *arguments.split
    with split(program, study, scratch / "federation", *settings).running() as federation:
        refusal = publish_first(federation)
        expect(refusal is None, f"the snapshot was refused: {refusal}")
        ours = Ours(federation, 1, problem, read_outages(study, case))
        states = central_states(arguments.oracle, study, *rules.split_options(), "--threads", arguments.threads)
        return compare_all(ours, states, arguments.sample)


if __name__ == "__main__":
    sys.exit(run_command(options(), audit))
