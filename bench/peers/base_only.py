"""Peers that give base cases alone: pandapower, and MATPOWER's stored results."""

from __future__ import annotations

import logging
import warnings
from pathlib import Path

import numpy as np
import pandapower
from pandapower.converter.pypower import from_ppc

from bench.peers.problem import EXACT, MOST_ITERATIONS, Problem, Voltages
from harness.case import COLUMNS, PQ, PV, REFERENCE, Floats


def stored_by_matpower(problem: Problem, path: Path) -> Voltages:
    """Reads a table of `bus,vm,va_deg`."""
    numbers, vm_pu, va_deg = np.loadtxt(path, delimiter=",", skiprows=1).T
    voltage = np.zeros(len(problem.live), complex)
    voltage[problem.case.positions(numbers)] = vm_pu * np.exp(1j * np.radians(va_deg))
    return np.where(problem.live, voltage, 0)


def _susceptance_mvar(problem: Problem) -> Floats:
    """With the transformers' charging moved to their buses, since pandapower takes it to be always inductive."""
    half = problem.closed * problem.is_transformer * problem.case.branch["b"] * problem.case.base_mva / 2
    susceptance = problem.case.bus["bs"].copy()
    np.add.at(susceptance, problem.ends[0], half / problem.ratio**2)
    np.add.at(susceptance, problem.ends[1], half)
    return susceptance


def _matrices(problem: Problem) -> dict[str, object]:
    """pandapower lets one unit of a bus hold its voltage, so a plant becomes one unit, and other units load."""
    case, gen, holding = problem.case, problem.case.gen, problem.holding
    is_plant, fixed = np.isfinite(problem.setpoint_pu), problem.running & ~holding
    kind = np.where(is_plant, PV, PQ)
    kind[problem.reference_bus] = REFERENCE
    demand = {f"{part}d": case.bus[f"{part}d"] - problem.by_bus(fixed * gen[f"{part}g"]) for part in "pq"}
    bus = case.bus | demand | {"bs": _susceptance_mvar(problem), "type": kind, "base_kv": np.full(len(kind), 100.0)}
    summed = {"pg": gen["pg"], "qmin": problem.q_range_mvar[0], "qmax": problem.q_range_mvar[1]}
    plants = dict.fromkeys(COLUMNS["gen"], np.ones(len(kind))) | {"bus": bus["number"], "vg": problem.setpoint_pu}
    plants |= {name: problem.by_bus(holding * column) for name, column in summed.items()}
    branch = case.branch | {"rate_a": np.full(len(problem.closed), case.base_mva)}
    branch["b"] = branch["b"] * ~problem.is_transformer
    tables = {"bus": (bus, problem.live), "gen": (plants, is_plant), "branch": (branch, problem.closed)}
    return {"version": "2", "baseMVA": case.base_mva} | {
        name: np.stack([table[column][kept] for column in COLUMNS[name]], axis=1)
        for name, (table, kept) in tables.items()
    }


def solved_by_pandapower(problem: Problem) -> Voltages:
    """With the slack at the reference bus: its shared slack knows no PMAX."""
    logging.getLogger("pandapower").setLevel(logging.ERROR)
    bus, live = problem.case.bus, problem.live
    with warnings.catch_warnings(action="ignore"):
        network = from_ppc(_matrices(problem))
        try:
            pandapower.runpp(
                network,
                trafo_model="pi",
                init_vm_pu=bus["vm"][live],
                init_va_degree=bus["va"][live],
                enforce_q_lims=problem.rules.q_limits,
                tolerance_mva=EXACT.mismatch_pu,
                max_iteration=MOST_ITERATIONS,
                numba=False,
                lightsim2grid=False,
            )
        except pandapower.LoadflowNotConverged:
            return None
    voltage = np.zeros(len(live), complex)
    voltage[live] = network.res_bus["vm_pu"] * np.exp(1j * np.radians(network.res_bus["va_degree"]))
    return voltage
