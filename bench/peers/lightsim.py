"""lightsim2grid's batch contingency analysis, with its outer loops for reactive limits and shared slack."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import product

import numpy as np
from lightsim2grid import lightsim2grid_cpp as engine

from bench.peers.problem import (
    EXACT,
    MOST_ITERATIONS,
    MOST_OUTER_ITERATIONS,
    MOST_RELEASES,
    Accuracy,
    Problem,
    Voltages,
)
from harness.case import Outage
from harness.physics import Rules

REFACTOR_POLICY, REFACTOR_PERIOD, ORDERING_FLAGS = 1, 3, 4
"""Positions in `AlgoConfig.int_params`."""
MINIMUM_FILL = 2


@dataclass(frozen=True)
class Mode:
    algorithm: str = "NROuter_KLU"
    refactor_every: int = 1
    minimum_fill: bool = False


def modes(rules: Rules) -> list[Mode]:
    """Every way it has to solve under these rules. Only the NROuter families enforce limits."""
    families = ["NROuter", "NROuterDist"] if rules.shared_slack else ["NROuter"]
    unlimited = not rules.shared_slack and not rules.q_limits
    names = [f"{family}_{lu}" for family in families + ["NRSing"] * unlimited for lu in ("KLU", "KLUStaticPivot")]
    newton = [Mode(*each) for each in product(names, (1, 4, MOST_ITERATIONS), (False, True))]
    return newton + [Mode("FDPF_XB_KLU"), Mode("FDPF_BX_KLU")] * unlimited


class Lightsim:
    keeps_work = True

    def __init__(self, problem: Problem, accuracy: Accuracy = EXACT, mode: Mode | None = None) -> None:
        self._problem, self._accuracy = problem, accuracy
        self._start = problem.stored_voltage
        self._grid = engine.LSGrid()
        self._add_network()
        self._add_units()
        self._add_controls()
        self._choose(mode or Mode())
        self._branch_ids = np.argsort(np.argsort(problem.is_transformer, kind="stable"))  # Lines come first.

    def _add_network(self) -> None:
        problem, grid = self._problem, self._grid
        bus, branch, (start, end) = problem.case.bus, problem.case.branch, problem.ends
        lines, others, buses = ~problem.is_transformer, problem.is_transformer, np.flatnonzero(problem.live)
        grid.set_sn_mva(problem.case.base_mva)
        grid.init_bus(len(problem.live), 1, np.full(len(problem.live), 100.0), lines.sum(), others.sum())
        series = branch["r"], branch["x"], 1j * branch["b"]
        grid.init_powerlines(*(column[lines] for column in (*series, start, end)))
        taps = problem.ratio, branch["shift"], np.ones(len(start), bool)
        grid.init_trafo(*(column[others] for column in (*series, *taps, start, end)), True)
        for kind, deactivate in ((lines, grid.deactivate_powerline), (others, grid.deactivate_trafo)):
            for index in np.flatnonzero(~problem.closed[kind]):
                deactivate(index)
        loads, shunts = (buses[(bus[p][buses] != 0) | (bus[q][buses] != 0)] for p, q in (("pd", "qd"), ("gs", "bs")))
        grid.init_loads(bus["pd"][loads], bus["qd"][loads], loads)
        grid.init_shunt(bus["gs"][shunts], -bus["bs"][shunts], shunts)

    def _add_units(self) -> None:
        problem, gen = self._problem, self._problem.case.gen
        self._grid.init_generators_full(
            gen["pg"], problem.unit_setpoint_pu, gen["qg"], problem.holding, *problem.q_range_mvar, problem.unit_bus
        )
        for index in np.flatnonzero(~problem.running):
            self._grid.deactivate_gen(index)

    def _add_controls(self) -> None:
        problem, grid, slack_pu = self._problem, self._grid, self._accuracy.slack_pu
        weight, slack_mw = problem.slack_weight, slack_pu * problem.case.base_mva
        grid.add_gen_slackbus(problem.reference_unit, max(weight[problem.reference_unit], 1e-4))  # Must not be 0.
        grid.clear_outer_loops()
        if problem.rules.shared_slack:
            grid.set_gen_p_limits(*problem.p_range_mw)
            grid.set_gen_can_participate_slack(weight > 0, weight)
            grid.add_outer_loop(engine.DistributedSlack(slack_mw, p_residue_eps_mw=slack_mw / 10))
        if problem.rules.q_limits:
            grid.add_outer_loop(engine.ReactiveLimits(MOST_RELEASES, slack_pu))
        grid.set_outer_loop_driver_params(
            engine.OuterLoopDriverParams(MOST_OUTER_ITERATIONS, min_realistic_voltage=0.01)
        )

    def _choose(self, mode: Mode) -> None:
        self._grid.change_algorithm(mode.algorithm)
        if mode.refactor_every > 1 or mode.minimum_fill:
            config = self._grid.get_ac_algo_config()
            settings = list(config.int_params)
            settings[REFACTOR_POLICY] = int(engine.EveryN if mode.refactor_every > 1 else engine.AlwaysRefactor)
            settings[REFACTOR_PERIOD] = mode.refactor_every
            settings[ORDERING_FLAGS] |= MINIMUM_FILL * mode.minimum_fill
            config.int_params = settings
            self._grid.set_ac_algo_config(config)

    def _solve_base(self) -> Voltages:
        voltage = self._grid.ac_pf(self._start.copy(), MOST_ITERATIONS, self._tolerance_mva)
        return np.array(voltage) * self._problem.live if len(voltage) else None

    @property
    def _tolerance_mva(self) -> float:
        return self._accuracy.mismatch_pu * self._problem.case.base_mva

    def _ids(self, outage: Outage) -> tuple[tuple[int, ...], tuple[int, ...]]:
        branches = sorted(int(self._branch_ids[row - 1]) for kind, row in outage if kind == "branch")
        return tuple(branches), tuple(sorted(row - 1 for kind, row in outage if kind == "generator"))

    def prepare(self, outages: Sequence[Outage], threads: int) -> None:
        self._batch = batch = engine.ContingencyAnalysisCPP(self._grid)
        batch.nb_thread = threads
        batch.init_from_n_powerflow = batch.handle_disconnected_grid = batch.batch_unsupported_fallback = True
        for branches, units in map(self._ids, outages):
            batch.add_contingency(branch_ids=branches, gen_ids=units)
        rows = {(tuple(lost[0]), tuple(lost[3])): row for row, lost in enumerate(batch.my_contingencies())}
        self._rows = [rows[self._ids(outage)] for outage in outages]

    def run(self) -> list[bool]:
        """A second run keeps the first one's base case, graph searches and symbolic factors."""
        if not self._rows:
            return []
        self._batch.compute(self._start, MOST_ITERATIONS, self._tolerance_mva)
        converged = self._batch.converged_mask()
        return [bool(converged[row]) for row in self._rows]

    def solve(self, outages: Sequence[Outage], threads: int = 1) -> list[Voltages]:
        base = self._solve_base()
        if base is None or not outages:
            return [base] + [None] * len(outages)
        self.prepare(outages, threads)
        solved, voltages, live = self.run(), self._batch.get_voltages(), self._problem.live
        return [base] + [voltages[row] * live if good else None for row, good in zip(self._rows, solved, strict=True)]
