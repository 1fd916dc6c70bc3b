"""Says whether a peer's answer is ours and, if not, why. A peer is judged by its voltages alone."""

from __future__ import annotations

from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from bench.peers.lower_branch import is_on_lower_branch
from bench.peers.problem import Problem, Voltages
from harness.case import Complexes, Floats, Mask
from harness.physics import BASE_MVA, branch_flows, share_slack

BASE_TOLERANCE_PU = 1e-5
OUTAGE_TOLERANCE_PU = 1e-4
PEER_POWER_PU = 1e-4
PEER_VOLTAGE_PU = 1e-6


class Verdict(StrEnum):
    AGREE = "agree"
    NEITHER = "neither solves"
    ONLY_OURS = "only Tieline solves"
    PEER_ISLAND = "peer keeps another island"
    PEER_EQUATIONS = "peer breaks the equations"
    PEER_SLACK = "peer breaks the slack rule"
    PEER_LIMITS = "peer breaks the limit rules"
    PEER_LOWER_BRANCH = "peer is on the lower branch"
    TWO_STATES = "two legal limit states"
    MISSED = "FAULT: only the peer solves"
    DIFFERENT = "FAULT: the answers differ"
    ILLEGAL = "FAULT: the checker refuses ours"
    REFUSED = "FAULT: a command or call fails"

    @property
    def is_fault(self) -> bool:
        return self.startswith("FAULT")


@dataclass(frozen=True)
class Finding:
    verdict: Verdict
    distance_pu: float = 0
    detail: str = ""


def distance_pu(problem: Problem, ours: Complexes, theirs: Complexes) -> float:
    """The largest difference between complex voltages, once both have the same angle at the reference bus."""
    turn = np.angle(ours[problem.reference_bus] * np.conj(theirs[problem.reference_bus]))
    return float(np.abs(ours - theirs * np.exp(1j * turn)).max())


def generation_mva(problem: Problem, voltage: Complexes) -> Complexes:
    """What each bus must produce for these voltages to be a solution."""
    bus = problem.case.bus
    needed: Complexes = np.abs(voltage) ** 2 * (bus["gs"] - 1j * bus["bs"]) + problem.live * (
        bus["pd"] + 1j * bus["qd"]
    )
    for buses, flow in zip(problem.ends, branch_flows(problem.case, voltage), strict=True):
        np.add.at(needed, buses, flow)
    return needed


def _slack_due_mw(problem: Problem, total_mw: float) -> Floats:
    if not problem.rules.shared_slack:
        return np.where(np.arange(len(problem.live)) == problem.reference_bus, total_mw, 0)
    least, most = (bound - problem.case.gen["pg"] for bound in problem.p_range_mw)
    return problem.by_bus(share_slack(problem.slack_weight, least, most, total_mw))


def breach(problem: Problem, voltage: Complexes) -> tuple[Verdict, str] | None:
    """The first of Tieline's rules that these voltages break."""
    if not np.array_equal(voltage != 0, problem.live):
        return Verdict.PEER_ISLAND, f"{np.count_nonzero(voltage)} live buses, not {problem.live.sum()}"
    gen, slop = problem.case.gen, PEER_POWER_PU * BASE_MVA
    scheduled = problem.by_bus(problem.running * gen["pg"])
    fixed_mvar = problem.by_bus((problem.running & ~problem.holding) * gen["qg"])
    extra = generation_mva(problem, voltage) - scheduled - 1j * fixed_mvar
    excess_pu = np.abs(voltage) - problem.setpoint_pu
    low, high = (problem.by_bus(problem.holding * bound) for bound in problem.q_range_mvar)
    if not problem.rules.q_limits:
        low, high = np.full_like(low, -np.inf), np.full_like(low, np.inf)
    tests = [
        (Verdict.PEER_EQUATIONS, "Mvar unbalanced", np.isnan(excess_pu) * abs(extra.imag), slop),
        (Verdict.PEER_SLACK, "MW off its share", abs(extra.real - _slack_due_mw(problem, extra.real.sum())), slop),
        (Verdict.PEER_LIMITS, "Mvar past a limit", np.maximum(extra.imag - high, low - extra.imag), slop),
        (
            Verdict.PEER_LIMITS,
            "pu low, not at QMAX",
            np.where(extra.imag < high - slop, -excess_pu, 0),
            PEER_VOLTAGE_PU,
        ),
        (Verdict.PEER_LIMITS, "pu high, not at QMIN", np.where(extra.imag > low + slop, excess_pu, 0), PEER_VOLTAGE_PU),
    ]
    for verdict, what, errors, allowed in tests:
        worst = np.nan_to_num(errors).argmax()
        if errors[worst] > allowed:
            return verdict, f"bus {problem.case.bus['number'][worst]:.0f} is {errors[worst]:.3g} {what}"
    return None


def _off_setpoint(problem: Problem, voltage: Complexes, margin_pu: float) -> Mask:
    return np.asarray(np.abs(np.abs(voltage) - problem.setpoint_pu) > margin_pu)


def _switched(problem: Problem, one: Complexes, other: Complexes) -> Mask:
    """The plants that are at their setpoints in one state, and clearly off them in the other."""
    return ~_off_setpoint(problem, one, PEER_VOLTAGE_PU) & _off_setpoint(problem, other, OUTAGE_TOLERANCE_PU)


def compare(problem: Problem, ours: Voltages, theirs: Voltages, tolerance_pu: float) -> Finding:
    """`problem` has the outage in it, and `ours` has passed the checker. Other islands of ours are ignored."""
    ours = None if ours is None or not ours[problem.live].any() else ours * problem.live
    if theirs is None:
        if ours is None:
            return Finding(Verdict.NEITHER)
        return Finding(Verdict.ONLY_OURS, 0, f"our lowest voltage is {np.abs(ours[problem.live]).min():.4f}")
    distance = 0 if ours is None else distance_pu(problem, ours, theirs)
    if ours is not None and distance < tolerance_pu:
        return Finding(Verdict.AGREE, distance)
    if broken := breach(problem, theirs):
        return Finding(broken[0], distance, broken[1])
    lowest = f"the peer's lowest voltage is {np.abs(theirs[problem.live]).min():.4f}"
    if ours is None:
        return Finding(Verdict.MISSED, 0, lowest)
    detail = f"{lowest}, ours {np.abs(ours[problem.live]).min():.4f}"
    detail += f"; magnitudes differ by {np.abs(np.abs(ours) - np.abs(theirs)).max():.1e}"
    switched = problem.case.bus["number"][_switched(problem, ours, theirs) | _switched(problem, theirs, ours)]
    if len(switched):
        return Finding(Verdict.TWO_STATES, distance, f"{detail}; plants {switched[:5].astype(int).tolist()}")
    return Finding(Verdict.DIFFERENT, distance, detail)


def compare_with_peer(problem: Problem, ours: Voltages, theirs: Voltages, tolerance_pu: float) -> Finding:
    """As `compare`, for a solver that takes any root. One on the lower branch is no solution that Tieline missed."""
    finding = compare(problem, ours, theirs, tolerance_pu)
    if theirs is not None and finding.verdict == Verdict.MISSED:
        held = ~np.isnan(problem.setpoint_pu) & ~_off_setpoint(problem, theirs, PEER_VOLTAGE_PU)
        if is_on_lower_branch(problem, theirs, held):
            return Finding(Verdict.PEER_LOWER_BRANCH, 0, finding.detail)
    return finding
