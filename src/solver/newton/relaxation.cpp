#include "solver/newton/relaxation.hpp"

#include <set>
#include <utility>

#include "solver/newton/rungs.hpp"

namespace tieline::solver {
namespace {

constexpr double first_droop_pu = 0.05;
/// A step that fails even so is at a collapse, and shorter ones would only creep up to it.
constexpr double steepest_droop_pu = 4;
/// The droop flattens while no limit changes, and steepens after a step that fails.
constexpr double flattening = 1.5;
constexpr double steepening = 4;
constexpr int most_failures = 8;
constexpr Goal without_limits{.limits = false, .patience = 8};
constexpr Goal one_step{.patience = 2, .repeats = 1};

/// Tries whether the present modes are those of the state of rest, or lead straight to them.
Task<bool> stiffen(Walk& walk, double tolerance_pu) {
  const bool held = co_await walk.hold({.droop_pu = 0});
  if (!held) {
    co_return false;
  }
  const bool solved = co_await solve_in_lockstep(walk, {.tolerance_pu = tolerance_pu, .patience = 2, .repeats = 0});
  co_return solved&& walk.verdict().holds_voltage;
}

}  // namespace

Task<bool> relax(Walk& walk, double tolerance_pu) {
  double droop_pu = first_droop_pu;
  bool solved = co_await walk.hold({.droop_pu = droop_pu});
  if (solved) {
    solved = co_await solve_in_lockstep(walk, without_limits);
  }
  if (!solved) {
    co_return false;
  }
  std::set<ModeLabels> tried;
  ModeLabels last;
  for (int failures = 0; failures < most_failures && droop_pu < steepest_droop_pu && walk.has_budget();) {
    const Position before = walk.position();
    const bool is_steady = std::exchange(last, before.verdict.mode_labels) == before.verdict.mode_labels;
    if (is_steady && tried.insert(last).second) {
      solved = co_await stiffen(walk, tolerance_pu);
      if (solved) {
        co_return true;
      }
      walk.position() = before;
    } else if (is_steady) {
      droop_pu /= flattening;
    }
    solved = co_await walk.step({.droop_pu = droop_pu});
    if (solved) {
      solved = co_await solve_in_lockstep(walk, one_step);
    }
    // With every plant at a limit the voltages run away, to a collapse or to several times their rating.
    if (!solved || !walk.verdict().holds_voltage) {
      walk.position() = before;
      droop_pu *= steepening;
      ++failures;
    }
  }
  co_return false;
}

}  // namespace tieline::solver
