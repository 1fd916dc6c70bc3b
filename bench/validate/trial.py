"""One case under each set of rules and each cut: a federation is started for each, and compared with the peers."""

from __future__ import annotations

import random
import shutil
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from bench.peers.base_only import solved_by_pandapower, stored_by_matpower
from bench.peers.lightsim import Lightsim
from bench.peers.ours import DEADLINE_S, Ours, publish_patiently
from bench.peers.powsybl import Powsybl
from bench.peers.problem import Peer, Problem, Voltages
from bench.peers.verdict import BASE_TOLERANCE_PU, OUTAGE_TOLERANCE_PU, Finding, Verdict, compare_with_peer
from bench.validate.studies import CUTS, Source, erased_voltages, read_source, write_study
from harness.federation import Program, split
from harness.physics import Rules, WrongAnswer
from harness.replica import Refused

RULES = {
    "plain": Rules(shared_slack=False, q_limits=False),
    "limits": Rules(shared_slack=False, q_limits=True),
    "shared": Rules(shared_slack=True, q_limits=False),
    "default": Rules(),
}
PEERS: dict[str, Callable[[Problem], Peer]] = {"lightsim2grid": Lightsim, "PowSyBl": Powsybl}
BASE = "base"


@dataclass(frozen=True)
class Plan:
    program: Program
    matpower_results: Path
    rules: Sequence[str]
    cuts: Sequence[str]
    outages: int
    sample: int
    unsolved: int
    powsybl_buses: int
    seed: int

    def cuts_under(self, rules: str) -> Sequence[str]:
        """The two rules in between add no border to the test, so they get one cut each."""
        single = {"limits": "5", "shared": "random"}
        return [single[rules]] if rules in single and tuple(self.cuts) == CUTS else self.cuts


@dataclass(frozen=True)
class Row:
    case: str
    rules: str
    cut: str
    state: str
    """BASE, or an outage's ID."""
    peer: str
    finding: Finding


class Trial:
    """One case under one set of rules. The peers' base cases serve every cut."""

    def __init__(self, plan: Plan, source: Source, rules: str) -> None:
        self._plan, self._source, self._rules = plan, source, rules
        self._problem = problem = Problem(source.case, RULES[rules])
        names = list(PEERS) if len(problem.live) <= plan.powsybl_buses else ["lightsim2grid"]
        self._peers = {name: PEERS[name](problem) for name in names}
        self._bases = {name: peer.solve([])[0] for name, peer in self._peers.items()}
        self._answers: dict[tuple[str, str], Voltages] = {}
        if not problem.rules.shared_slack:
            self._bases["pandapower"] = solved_by_pandapower(problem)
        stored = plan.matpower_results / f"{source.name}.csv"
        if rules == "plain" and stored.exists():
            self._bases["MATPOWER"] = stored_by_matpower(problem, stored)

    def run(self, cut: str, folder: Path, ports: Sequence[str]) -> list[Row]:
        options = [*write_study(self._source, cut, self._plan.seed, folder / "study"), *ports]
        options += ["--replicas", "1", "--deadline", str(DEADLINE_S), *self._problem.rules.split_options()]
        # A bus that takes over as the reference keeps the angle that the federation was given.
        case = self._source.case
        given = replace(self._problem, stated=replace(case, bus=case.bus | erased_voltages(case, cut)))
        found: list[tuple[str, str, Finding]] = []
        try:
            with split(self._plan.program, folder / "study", folder / "federation", *options).running() as federation:
                refusal = publish_patiently(federation)
                ours = None if refusal else Ours(federation, 1, given, self._source.outages)
                for peer, theirs in self._bases.items():
                    finding = compare_with_peer(
                        self._problem, ours.base.voltage if ours else None, theirs, BASE_TOLERANCE_PU
                    )
                    found.append((BASE, peer, finding))
                found.extend(self._compare_outages(ours, cut) if ours else [])
        except (WrongAnswer, Refused) as failure:
            verdict = Verdict.ILLEGAL if isinstance(failure, WrongAnswer) else Verdict.REFUSED
            found.append((BASE, "checker", Finding(verdict, 0, str(failure))))
        return [Row(self._source.name, self._rules, cut, *each) for each in found]

    def _ask(self, peer: str, names: Sequence[str]) -> None:
        if names:
            answers = self._peers[peer].solve([self._source.outages[name] for name in names])[1:]
            self._answers |= {(peer, name): answer for name, answer in zip(names, answers, strict=True)}

    def _judge(self, peer: str, name: str, ours: Voltages) -> Finding:
        """A peer's batch has its own ways with a lost reference bus and with slack, so it gets a second chance."""
        after = self._problem.without(self._source.outages[name])
        first = compare_with_peer(after, ours, self._answers.get((peer, name)), OUTAGE_TOLERANCE_PU)
        settled = first.verdict in (Verdict.AGREE, Verdict.TWO_STATES) or first.verdict.is_fault
        if settled or (first.verdict == Verdict.NEITHER and after.reference_bus == self._problem.reference_bus):
            return first
        second = compare_with_peer(after, ours, PEERS[peer](after).solve([])[0], OUTAGE_TOLERANCE_PU)
        if second.verdict in (Verdict.NEITHER, Verdict.ONLY_OURS):
            return first
        return replace(second, detail=f"{second.detail} (as a base case; in the batch, {first.verdict})")

    def _compare_outages(self, ours: Ours, cut: str) -> Iterator[tuple[str, str, Finding]]:
        """A sample of those solved, which differs with the cut, and those without a solution."""
        unsolved = ours.unsolved()
        random.Random(self._plan.seed).shuffle(unsolved)
        unsolved = unsolved[: self._plan.unsolved]
        names = ours.assessment.sample(self._plan.sample, self._plan.seed + CUTS.index(cut)) + unsolved
        self._answers = {key: answer for key, answer in self._answers.items() if key[1] in names}
        for peer in self._peers:
            if self._bases[peer] is not None:
                self._ask(peer, [name for name in names if (peer, name) not in self._answers])
        for name in names:
            try:
                voltage = ours.after(name)
            except WrongAnswer as wrong:
                yield name, "checker", Finding(Verdict.ILLEGAL, 0, str(wrong))
                continue
            for peer in self._peers:
                yield name, peer, self._judge(peer, name, voltage)


def try_case(plan: Plan, name: str, scratch: Path, ports: Sequence[str]) -> Iterator[list[Row]]:
    """Yields each federation's rows. The study and the logs of one with a fault are left in `scratch`."""
    source = read_source(name, plan.outages, plan.seed)
    for rules in plan.rules:
        trial = Trial(plan, source, rules)
        for cut in plan.cuts_under(rules):
            folder = scratch / f"{source.name}-{rules}-{cut}"
            shutil.rmtree(folder, ignore_errors=True)
            rows = trial.run(cut, folder, ports)
            if not any(row.finding.verdict.is_fault for row in rows):
                shutil.rmtree(folder)
            yield rows
