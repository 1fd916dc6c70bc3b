#include "solver/newton/rungs.hpp"

#include <algorithm>

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr int most_exchanges_by_areas = 14;
constexpr int most_newton_steps = 15;
constexpr int most_rounds = 60;
/// After this many rounds the areas switch in turn, since two of them can undo each other's work for ever.
constexpr int most_simultaneous_rounds = 12;
constexpr double near_mismatch_pu = 0.1;

bool is_near(const Verdict& verdict) {
  return verdict.balance >= Answer::NEAR && verdict.mismatch_pu < near_mismatch_pu;
}

/// Newton's method with the modes fixed, until one more step would do.
Task<bool> approach(Walk& walk, int patience) {
  for (int steps = 0; steps < most_newton_steps && patience >= 0; ++steps) {
    if (is_near(walk.verdict())) {
      co_return true;
    }
    const bool stepped = co_await walk.step({});
    if (!stepped) {
      co_return false;
    }
    // The first step is long because the equations have changed, and says nothing about convergence.
    patience -= walk.was_shortened() || (steps > 0 && walk.verdict().stalled) ? 1 : 0;
  }
  co_return false;
}

}  // namespace

bool is_solved(const Verdict& verdict, double tolerance_pu) {
  return verdict.balance == Answer::EXACT && verdict.switchers.empty() && verdict.mismatch_pu < tolerance_pu;
}

Task<bool> solve_by_areas(Walk& walk, double tolerance_pu) {
  double best_pu = walk.verdict().mismatch_pu;
  int setbacks = 0;
  for (int exchanges = 0; exchanges < most_exchanges_by_areas && setbacks < 3; ++exchanges) {
    if (is_solved(walk.verdict(), tolerance_pu)) {
      co_return true;
    }
    const bool stepped = co_await walk.step({.solve_interior = true});
    if (!stepped) {
      co_return false;
    }
    const double mismatch_pu = walk.verdict().mismatch_pu;
    setbacks += mismatch_pu > 0.7 * best_pu ? 1 : 0;
    best_pu = std::min(best_pu, mismatch_pu);
  }
  co_return false;
}

Task<bool> solve_in_lockstep(Walk& walk, Goal goal) {
  bool near = co_await approach(walk, goal.patience);
  double share = 1;
  int switchings = 0;
  int polishings = 0;
  for (int round = 0; near && round < most_rounds; ++round) {
    Verdict verdict = walk.verdict();
    if (!goal.limits) {
      verdict.switchers.clear();
    }
    if (goal.tolerance_pu ? is_solved(verdict, *goal.tolerance_pu) : verdict.switchers.empty()) {
      co_return true;
    }
    const bool switching = !verdict.switchers.empty();
    polishings = switching ? 0 : polishings + 1;
    Stride stride{.switching_share = goal.limits ? share : 0, .renew_quiet = polishings > 3};
    if (switching && ++switchings > most_simultaneous_rounds) {
      stride.only_switcher = verdict.switchers[switchings % verdict.switchers.size()];
    }

    const Position before = walk.position();
    near = co_await walk.step(stride);
    if (near) {
      near = co_await approach(walk, goal.patience);
    }
    share = near ? 1 : share / 4;
    if (!near && switching && goal.retries-- > 0) {
      walk.position() = before;
      near = true;
    }
    near = near && polishings < most_newton_steps;
  }
  co_return false;
}

Task<bool> climb(Walk& walk, Goal goal, double first_rise, double least_rise) {
  bool has_failed = false;
  for (double rise = first_rise; walk.position().ramp < 1 && rise >= least_rise;) {
    const Position before = walk.position();
    const Stride stride{.ramp = std::min(1.0, before.ramp + rise)};
    bool solved = co_await walk.step(stride);
    if (solved) {
      solved = co_await solve_in_lockstep(walk, goal);
    }
    if (solved) {
      rise *= has_failed ? 1 : 2;
    } else {
      walk.position() = before;
      rise = (*stride.ramp - before.ramp) / 2;
    }
    has_failed = has_failed || !solved;
  }
  co_return walk.position().ramp == 1;
}

}  // namespace tieline::solver
