"""Solves a drawn study in each cut, and compares the verdicts with each other and with a central Newton's method."""

from __future__ import annotations

import shlex
import subprocess
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from bench.central import central_states
from bench.verdicts import ABSENT, read_verdicts

BASE = "base"
SOLVED = ("solved", "base solved")
Verdicts = dict[str, str]
"""By case."""


@dataclass
class Judgement:
    counts: Counter[str] = field(default_factory=Counter)
    faults: list[str] = field(default_factory=list)


def solve_in_cuts(program: Path, study: Path, cuts: dict[str, list[str]]) -> dict[str, Verdicts]:
    """`cuts` has the options of `solve_study`. Its listing and verdicts stay in the study's folder."""
    found = {}
    for name, options in cuts.items():
        file = study / f"{name}.tsv"
        command = [str(word) for word in (program, study, *options, "--threads", 1, "--verdicts", file)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        file.with_suffix(".log").write_text(f"{shlex.join(command)}\n{result.stdout}{result.stderr}")
        if result.returncode != 0:
            raise ValueError(f"the cut {name} ended with code {result.returncode}: {result.stderr.strip()}")
        found[name] = {case: verdict for (_, case), verdict in read_verdicts(file).items()}
    return found


def solved_centrally(oracle: Path, study: Path, cases: list[str]) -> set[str]:
    """Those of the cases for which Newton's method finds an ordinary state, with headroom."""
    if not cases:
        return set()
    states = central_states(
        oracle, study, "--newton-only", *(["--base-only"] if cases == [BASE] else ["--only", *cases])
    )
    return {each.name for each in states if each.voltage is not None} & set(cases)


def lies_in_a_solved_island(program: Path, study: Path, case: str) -> bool:
    """Any other outage is `undetermined` by rule, whatever state it leaves."""
    command = [str(word) for word in (program, study, "--areas", 1, "--only", case, "--audit", "all")]
    return (
        case == BASE
        or "unstudied 1," not in subprocess.run(command, capture_output=True, text=True, check=False).stdout
    )


def by_case(cuts: dict[str, Verdicts]) -> dict[str, dict[str, str]]:
    """Each case's verdicts, by cut. A cut that refuses the base case has none on the outages."""
    cases = dict.fromkeys(case for verdicts in cuts.values() for case in verdicts)
    solving = {name: verdicts for name, verdicts in cuts.items() if verdicts[BASE] in SOLVED}
    return {
        case: {name: verdicts.get(case, ABSENT) for name, verdicts in (cuts if case == BASE else solving).items()}
        for case in cases
    }


def unsolved_in_every_cut(cuts: dict[str, Verdicts]) -> list[str]:
    return [case for case, told in by_case(cuts).items() if set(told.values()).isdisjoint(SOLVED)]


def judge(cuts: dict[str, Verdicts], solvable: set[str]) -> Judgement:
    """`solvable` has those that no cut solves, but the oracle does."""
    found = Judgement()
    for case, told in by_case(cuts).items():
        verdicts = sorted(set(told.values()))
        found.counts["base cases" if case == BASE else "outages"] += 1
        found.counts[" or ".join(verdicts) + ", but solvable" * (case in solvable)] += 1
        if len(verdicts) > 1 or case in solvable:
            listing = ", ".join(f"{verdict} in {name}" for name, verdict in told.items())
            found.faults.append(f"{case}: {listing}" + "; Newton's method solves it" * (case in solvable))
    return found
