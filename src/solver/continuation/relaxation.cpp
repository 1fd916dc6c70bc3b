#include "solver/continuation/relaxation.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

Task<CheckedPoint> step_from(Coordinator& coordinator, const CheckedPoint& from, double length) {
  peer::NewtonStep step;
  step.set_length(length);
  step.set_droops(true);
  return coordinator.step_in_lockstep(from.point, 1, std::move(step));
}

/// From where the plants have begun to droop.
Task<Candidate> settle(Coordinator& coordinator, CheckedPoint here, Tolerance tolerance) {
  double allowed = 1;
  for (int long_steps = 0;
       here && std::isfinite(here->distance) && long_steps < relaxation::most_long_steps && coordinator.has_budget();) {
    const double corrector = here->length_of(0);
    if (here.all(&Answer::is_near) && corrector < continuation::same_place && !here.any(&Answer::wants_switching)) {
      co_return co_await solve_briefly(coordinator, std::move(here), 1, tolerance);
    }
    CheckedPoint next =
        co_await step_from(coordinator, here, allowed * std::min(1.0, relaxation::longest_step / corrector));
    long_steps = std::max(0, long_steps + (next && next.all(&Answer::is_near) ? -1 : 1));
    if (next) {
      here = std::move(next);
      allowed = 1;
    } else {
      allowed *= (next.allowed_length > 0 ? next.allowed_length : 1) / 2;
    }
  }
  co_return Candidate{};
}

Task<Candidate> settle_round_plant(Coordinator& coordinator, CheckedPoint drooping, std::size_t party, int rank,
                                   Tolerance tolerance) {
  CheckedPoint lifted = co_await coordinator.lift_limits(drooping.point, party, rank);
  co_return co_await settle(coordinator, std::move(lifted), tolerance);
}

/// Headroom comes first. Sound roots lie above each other at every node, so the highest is the same wherever the
/// borders run.
std::pair<bool, double> preference_for(const Candidate& root) {
  const Position& at = root.point->at;
  double level_pu = at.area ? std::reduce(at.area->state().vm.begin(), at.area->state().vm.end()) : 0;
  for (std::size_t row = 1; row + 2 < at.boundary.size(); row += 2) {
    level_pu += at.boundary[row];
  }
  return {root.reason == peer::REASON_NONE, level_pu};
}

}  // namespace

bool rests_on_few_plants(const CheckedPoint& point) {
  const std::vector<Mode>& modes = point->at.area.value().state().modes;
  std::ptrdiff_t holding = std::ranges::count(modes, Mode::holding);
  std::ptrdiff_t plants = std::ssize(modes) - std::ranges::count(modes, Mode::scheduled);
  // Another area does not tell how many it has, so it counts as one, which may hold if it has not been asked.
  for (const auto& area : point.others()) {
    const Answer& answer = area->answer;
    plants += shows_plants(answer) ? 1 : 0;
    holding += answer.holds_voltage() || !area->path ? 1 : 0;
  }
  return holding <= relaxation::few_plants && plants > 1;
}

Task<Candidate> regain_voltage_control(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  if (!start) {
    co_return Candidate{};
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  const CheckedPoint drooping = co_await step_from(coordinator, start, 0);
  if (!drooping) {
    co_return Candidate{};
  }
  const int parties = static_cast<int>(start.others().size()) + (start->at.area ? 1 : 0);
  std::vector<Job<Candidate>> jobs;
  for (int trial = 0; trial < std::min(relaxation::most_trials, parties * relaxation::most_trials_in_an_area);
       ++trial) {
    jobs.emplace_back([&, trial](Coordinator& each) {
      return settle_round_plant(each, drooping, trial % parties, 1 + trial / parties, tolerance);
    });
  }
  std::vector<Candidate> found = co_await in_parallel(coordinator, std::move(jobs));
  std::erase_if(found, [](const Candidate& each) { return !each.is_sound(); });
  co_return found.empty() ? Candidate{} : std::ranges::max(found, {}, preference_for);
}

Task<Candidate> relax(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  CheckedPoint drooping = co_await step_from(coordinator, start, 0);
  co_return co_await settle(coordinator, std::move(drooping), tolerance);
}

}  // namespace tieline::solver
