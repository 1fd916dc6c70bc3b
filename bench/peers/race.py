"""Finds a peer's fastest correct mode on a sample of the outages, and then times it on all the cores."""

from __future__ import annotations

import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from bench.measure import Figures
from bench.peers.problem import Peer, Problem, Voltages
from bench.peers.verdict import OUTAGE_TOLERANCE_PU, Finding, Verdict, compare
from harness.case import Outage
from harness.physics import expect


class Timing(NamedTuple):
    wall_s: float
    cpu_s: float
    solved: list[bool]


def _timed(peer: Peer) -> Timing:
    wall, cpu = time.perf_counter(), time.process_time()
    solved = peer.run()
    return Timing(time.perf_counter() - wall, time.process_time() - cpu, solved)


def _outages_alone(peer: Peer, outages: Sequence[Outage], threads: int, repeats: int) -> list[Timing]:
    """Without what a run costs whatever its outages: reading the network, the base case and symbolic factors."""
    peer.prepare([], threads)
    fixed = _timed(peer)
    peer.prepare(outages, threads)
    if peer.keeps_work:
        peer.run()
    runs = [_timed(peer) for _ in range(repeats)]
    return [Timing(run.wall_s - fixed.wall_s, run.cpu_s - fixed.cpu_s, run.solved) for run in runs]


@dataclass(frozen=True)
class Race:
    problem: Problem
    outages: dict[str, Outage]
    """In random order, so that any first part is a fair sample."""
    base: Voltages
    unsolved: set[str]
    after: Callable[[str], Voltages]
    """With the two above: Tieline's answers."""
    sample: int
    cores: int
    repeats: int

    def _first(self, count: int) -> list[Outage]:
        return list(self.outages.values())[:count]

    def fastest(self, build: Callable[[Any], Peer], modes: Sequence[Any], outages: int) -> tuple[Any, float]:
        """Of the modes that solve the most, with its seconds for an outage on one core."""
        ranked = []
        for mode in modes:
            try:
                (run,) = _outages_alone(build(mode), self._first(outages), 1, 1)
            except RuntimeError as refusal:
                print(f"{mode}: {refusal}", file=sys.stderr)
                continue
            ranked.append((-sum(run.solved), min(run.wall_s, run.cpu_s) / len(run.solved), mode))
            print(f"{mode}: {sum(run.solved)} solved, {1e3 * ranked[-1][1]:.1f} ms each", file=sys.stderr)
        unsolved, seconds, mode = min(ranked, key=lambda each: each[:2])
        expect(unsolved < 0, "the peer solves none of the sample")
        return mode, seconds

    def _findings(self, peer: Peer, names: Sequence[str]) -> dict[str, Finding]:
        base, *answers = peer.solve([self.outages[name] for name in names], self.cores)
        findings = {"the base case": compare(self.problem, self.base, base, OUTAGE_TOLERANCE_PU)}
        for name, theirs in zip(names, answers, strict=True):
            findings[name] = compare(
                self.problem.without(self.outages[name]), self.after(name), theirs, OUTAGE_TOLERANCE_PU
            )
        return findings

    def time(self, peer: Peer, most_outages: int) -> Figures:
        """Times the first `most_outages`, and scales that to all. Raises WrongAnswer if the answers disagree."""
        runs = _outages_alone(peer, self._first(most_outages), self.cores, self.repeats)
        solved = dict(zip(self.outages, runs[0].solved, strict=False))
        disputed = [name for name, good in solved.items() if good and name in self.unsolved]
        findings = self._findings(peer, list(dict.fromkeys(list(self.outages)[: self.sample] + disputed)))
        for name, finding in findings.items():
            if finding.verdict != Verdict.AGREE:
                print(f"{name}: {finding.verdict}, {finding.distance_pu:.1e} pu; {finding.detail}", file=sys.stderr)
            expect(not finding.verdict.is_fault, f"{name}: {finding.verdict}")
        agreeing = [finding.distance_pu for finding in findings.values() if finding.verdict == Verdict.AGREE]
        expect(agreeing, "no answer agrees")
        scale = len(self.outages) / len(solved)
        return {
            "timed_outages": len(solved),
            "without_solution": len(solved) - sum(solved.values()),
            "wall_s": {"best": scale * min(runs).wall_s, "worst": scale * max(runs).wall_s},
            "ideal_s": scale * min(run.cpu_s for run in runs) / self.cores,
            "compared": dict(Counter(str(finding.verdict) for finding in findings.values())),
            "largest_distance_pu": f"{max(agreeing):.1e}",
        }
