#include "solver/newton/rungs.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr int most_exchanges_by_areas = 14;
constexpr int most_newton_steps = 15;
constexpr int most_rounds = 60;
/// At the very nose, each step only halves the error.
constexpr int most_polishing_steps = 12;
constexpr double far_distance = 0.3;
constexpr double near_mismatch_pu = 0.1;

bool is_near(const Verdict& verdict) {
  return verdict.balance >= Answer::NEAR && verdict.mismatch_pu < near_mismatch_pu;
}

/// Newton's method with the modes fixed, until one more step would do.
Task<bool> approach(Walk& walk, int patience) {
  const int most_steps = std::max(most_newton_steps, patience + 5);
  for (int steps = 0; steps < most_steps && patience >= 0; ++steps) {
    if (is_near(walk.verdict())) {
      co_return true;
    }
    const bool stepped = co_await walk.step({.may_shorten = patience > 0});
    if (!stepped) {
      co_return false;
    }
    // The first step is long because the equations have changed, and says nothing about convergence.
    patience -= walk.was_shortened() || (steps > 0 && walk.verdict().stalled) ? 1 : 0;
  }
  co_return is_near(walk.verdict());
}

}  // namespace

bool is_solved(const Verdict& verdict, double tolerance_pu) {
  return verdict.balance == Answer::EXACT && verdict.switchers.empty() && verdict.mismatch_pu < tolerance_pu;
}

bool has_reached(Walk& walk, const Goal& goal) {
  return is_solved(walk.verdict(), goal.tolerance_pu.value()) &&
         (!goal.step_size || walk.next_step_size() < *goal.step_size);
}

Task<bool> solve_by_areas(Walk& walk, double tolerance_pu) {
  double best_pu = std::numeric_limits<double>::infinity();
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
  std::set<ModeLabels> left;
  int repeats = 0;
  int polishings = 0;
  for (int round = 0; near && round < most_rounds && polishings < most_newton_steps; ++round) {
    const Verdict& verdict = walk.verdict();
    const bool switches = goal.limits && !verdict.switchers.empty();
    if (goal.tolerance_pu ? has_reached(walk, goal) : !switches) {
      co_return true;
    }
    Stride stride;
    if (!switches) {
      stride.renew_quiet = ++polishings > 3;
    } else {
      polishings = 0;
      const bool is_repeat = !left.insert(verdict.mode_labels).second;
      if (is_repeat && ++repeats > goal.repeats) {
        break;
      }
      stride.switching_share = is_repeat ? 0.25 : 1;
    }
    near = co_await walk.step(stride);
    if (near) {
      near = co_await approach(walk, goal.patience);
    }
  }
  co_return false;
}

Task<bool> converge(Walk& walk, double tolerance_pu, int patience) {
  bool going = co_await approach(walk, patience);
  for (int steps = 0; going && steps < most_polishing_steps; ++steps) {
    if (walk.verdict().balance == Answer::EXACT && walk.verdict().mismatch_pu < tolerance_pu) {
      co_return true;
    }
    going = co_await walk.step({.renew_quiet = true, .may_shorten = false});
  }
  co_return false;
}

bool has_given_way(const Position& top) {
  const auto is_far = [](const Standing& each) {
    return each.point && each.point->interior().distance_from(each.point->interior().problem().start) > far_distance;
  };
  return top.ramp > 0 && top.verdict.holds_voltage &&
         (top.verdict.doubtful || std::ranges::any_of(top.standings, is_far));
}

Task<bool> climb(Walk& walk, Goal goal, Rise rises) {
  double failed_at = rises.has_failed ? walk.position().ramp + 2 * rises.first : 0;
  const auto least = [&] { return std::max(rises.least, rises.least_share * (1 - walk.position().ramp)); };
  for (double rise = rises.first; walk.position().ramp < 1 && rise >= least();) {
    const Position before = walk.position();
    const Stride stride{.ramp = std::min(1.0, before.ramp + rise)};
    bool solved = co_await walk.step(stride);
    if (solved) {
      solved = co_await solve_in_lockstep(walk, goal);
    }
    if (solved) {
      // Close in on a failure before trying it again, and gather speed once it is behind.
      rise = walk.position().ramp < failed_at + least() ? std::max(rise / 2, least()) : 2 * rise;
    } else {
      walk.position() = before;
      failed_at = *stride.ramp;
      rise = (*stride.ramp - before.ramp) / 2;
    }
  }
  co_return walk.position().ramp == 1;
}

}  // namespace tieline::solver
