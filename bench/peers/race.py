"""Finds a peer's fastest correct mode on a sample of the outages, and then times it on all the cores."""

from __future__ import annotations

import resource
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing import get_context
from typing import Any, NamedTuple

from bench.measure import Figures
from bench.peers.problem import Peer, Problem, Voltages
from bench.peers.verdict import OUTAGE_TOLERANCE_PU, Finding, Verdict, compare
from harness.case import Outage
from harness.physics import expect


class Trial(NamedTuple):
    """How each of a peer's modes is tried."""

    outages: int
    most_cpu_s: int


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


def _try(build: Callable[[Any], Peer], outages: Sequence[Outage], most_cpu_s: int, mode: object) -> Timing:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_CPU, (most_cpu_s, most_cpu_s))
    return _outages_alone(build(mode), outages, 1, 1)[0]


def _try_apart(build: Callable[[Any], Peer], outages: Sequence[Outage], most_cpu_s: int, mode: object) -> Timing:
    """In a process of its own, since a mode that does not suit the network can run on and cannot be interrupted."""
    try:
        with ProcessPoolExecutor(1, get_context("spawn")) as process:
            run = process.submit(_try, build, outages, most_cpu_s, mode).result()
    except RuntimeError as failure:
        print(f"{mode}: given up: {failure}", file=sys.stderr)
        return Timing(0, 0, [False])
    print(f"{mode}: {sum(run.solved)} solved, {1e3 * run.cpu_s / len(run.solved):.1f} ms each", file=sys.stderr)
    return run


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

    def fastest(self, build: Callable[[Any], Peer], modes: Sequence[Any], trial: Trial) -> tuple[Any, float]:
        """Of the modes that solve the most, with its seconds for an outage on one core."""
        with ThreadPoolExecutor(self.cores) as pool:
            runs = list(pool.map(partial(_try_apart, build, self._first(trial.outages), trial.most_cpu_s), modes))
        ranked = [(-sum(run.solved), run.cpu_s / len(run.solved), mode) for run, mode in zip(runs, modes, strict=True)]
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
