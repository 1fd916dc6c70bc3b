"""The rule of "Which solution counts" in docs/method.md, for a whole network and from its voltages alone."""

from __future__ import annotations

import numpy as np
from scipy.sparse import bmat, coo_matrix, csr_matrix, diags
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from bench.peers.problem import Problem
from harness.case import Complexes, Indices, Mask
from harness.physics import series_impedance

BLEND_WEIGHTS = (0, 0.5, 0.8, 0.95, 1)
REACTOR_PU = 1e-7
"""At each bus of the unloaded network, which is singular where no plant holds a voltage."""


def _admittances(problem: Problem, is_loaded: bool) -> csr_matrix:
    """The unloaded network has its series impedances alone."""
    case, (start, end), size = problem.case, problem.ends, len(problem.live)
    series = problem.closed / series_impedance(case)
    own = series + is_loaded * problem.closed * 0.5j * case.branch["b"]
    ratio = np.where(is_loaded, problem.ratio * np.exp(1j * np.radians(case.branch["shift"])), 1)
    shunt = np.where(is_loaded, (case.bus["gs"] + 1j * case.bus["bs"]) / case.base_mva, -1j * REACTOR_PU)
    values = np.concatenate([own / abs(ratio) ** 2, -series / ratio.conj(), -series / ratio, own])
    places = np.concatenate([start, start, end, end]), np.concatenate([start, end, start, end])
    return csr_matrix((values, places), shape=(size, size)) + diags(shunt)


def _jacobian(problem: Problem, admittances: csr_matrix, voltage: Complexes, held: Mask) -> csr_matrix:
    """By the angles and the logarithms of the magnitudes. The slack has the place of the reference's angle."""
    flows = diags(voltage) @ (admittances @ diags(voltage)).conj()
    power = diags(flows @ np.ones(len(voltage)))
    by_angle, by_magnitude = (1j * (power - flows)).tocsr(), (power + flows).tocsr()
    is_reference = np.arange(len(voltage)) == problem.reference_bus
    slack = problem.by_bus(problem.slack_weight) if problem.rules.shared_slack else is_reference.astype(float)
    live, turning, free = problem.live, problem.live & ~is_reference, problem.live & ~held
    return bmat(
        [
            [by_angle[live][:, turning].real, by_magnitude[live][:, free].real, csr_matrix(slack[live, None])],
            [by_angle[free][:, turning].imag, by_magnitude[free][:, free].imag, None],
        ],
        "csr",
    )


def _swaps(order: Indices) -> int:
    size = len(order)
    cycles, _ = connected_components(coo_matrix((np.ones(size), (np.arange(size), order))))
    return int(size - cycles)


def _has_negative_determinant(matrix: csr_matrix) -> bool:
    factors = splu(matrix.tocsc())
    return bool((np.count_nonzero(factors.U.diagonal() < 0) + _swaps(factors.perm_r) + _swaps(factors.perm_c)) % 2)


def is_on_lower_branch(problem: Problem, voltage: Complexes, held: Mask) -> bool:
    """`voltage` is a solution, in which plants hold the buses of `held` at their setpoints."""
    unloaded = _jacobian(problem, _admittances(problem, False), np.ones_like(voltage), held)
    loaded = _jacobian(problem, _admittances(problem, True), voltage, held)
    return len({_has_negative_determinant((1 - weight) * unloaded + weight * loaded) for weight in BLEND_WEIGHTS}) > 1
