"""Puts a solved network under strain: tight reactive limits, and loads on the way to its collapse."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
from numpy.random import Generator

from bench.peers.problem import Problem
from bench.peers.verdict import generation_mva
from bench.strained.network import Oracle, balanced
from harness.case import Case, Complexes, Floats
from harness.physics import Rules

MOST_GROWTH = 0.8
BISECTIONS = 6
LEAST_RESERVE = 1.1
"""PMAX over PG, for the units that have a reserve. Without them a strained day ends in a shortfall, not a collapse."""


def _ranges_in_use(problem: Problem, voltage: Complexes) -> tuple[Floats, Floats, Floats]:
    """Each unit's QMIN and QMAX, and by bus how far its plant stands between those."""
    low, high = (np.clip(bound, -1000, 1000) for bound in problem.q_range_mvar)
    least, most = (problem.by_bus(problem.holding * bound) for bound in (low, high))
    return low, high, np.clip((generation_mva(problem, voltage).imag - least) / np.maximum(most - least, 1e-9), 0, 1)


def narrowed(case: Case, voltage: Complexes, random: Generator) -> Case:
    """Every plant keeps only a part of its reactive reserve, on both sides of its output."""
    problem = Problem(case, Rules())
    low, high, used = _ranges_in_use(problem, voltage)
    made = low + used[problem.unit_bus] * (high - low)
    kept = random.uniform(0.05, 0.4) * random.uniform(0.5, 1.5, len(made))
    limits = {"qmin": made + kept * (low - made), "qmax": made + kept * (high - made)}
    return replace(
        case, gen=case.gen | {name: np.where(problem.holding, limits[name], case.gen[name]) for name in limits}
    )


def tightened(case: Case, voltage: Complexes, random: Generator) -> Case:
    """A share of the plants keep only a little of the reactive range that they do not use."""
    problem = Problem(case, Rules())
    low, high, used = _ranges_in_use(problem, voltage)
    tight = (random.random(len(used)) < random.uniform(0.2, 0.7)) & (used > 0) & (used < 1)
    kept = used + (1 - used) * random.uniform(0.02, 0.3, len(used))
    at = problem.unit_bus
    q_max = np.where(problem.holding & tight[at], low + kept[at] * (high - low), case.gen["qmax"])
    reserve_mw = np.where(random.random(len(at)) < 0.7, LEAST_RESERVE * case.gen["pg"], -np.inf)
    return replace(case, gen=case.gen | {"qmax": q_max, "pmax": np.maximum(case.gen["pmax"], reserve_mw)})


def _grown(case: Case, growth: Floats) -> Case:
    """`growth` is by bus. The units of an area meet most of its new load, and the others the rest."""
    area, at = case.bus["area"].astype(int), case.positions(case.gen["bus"])
    new_mw = np.bincount(area, growth * case.bus["pd"])
    made_mw = np.bincount(area[at], (case.gen["status"] > 0) * np.maximum(case.gen["pg"], 0), len(new_mw))
    own = np.clip(0.8 * new_mw / np.maximum(made_mw, 1), 0, growth.max())
    factor = 1 + (own + (new_mw.sum() - own @ made_mw) / made_mw.sum())[area[at]] * (case.gen["pg"] > 0)
    return replace(
        case,
        bus=case.bus | {name: case.bus[name] * (1 + growth) for name in ("pd", "qd")},
        gen=case.gen | {name: case.gen[name] * factor for name in ("pg", "pmax")},
    )


def loaded(case: Case, oracle: Oracle, random: Generator) -> tuple[Case, float] | None:
    """Area by area, most of the way to where the oracle loses the base case. Also gives the most that a load grew."""
    area = case.bus["area"].astype(int)
    direction = random.uniform(0.2, 1, area.max() + 1)[area]
    holds, fails = 0.0, MOST_GROWTH
    for _ in range(BISECTIONS):
        middle = (holds + fails) / 2
        holds, fails = (holds, middle) if oracle.solve(_grown(case, middle * direction)) is None else (middle, fails)
    share = random.uniform(0.7, 0.97)
    strained = _grown(case, share * holds * direction)
    voltage = oracle.solve(strained)
    if voltage is None:
        return None
    # Half the models store the voltages of an easier day.
    return (strained if random.random() < 0.5 else balanced(strained, voltage)), share * holds
