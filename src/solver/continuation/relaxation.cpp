#include "solver/continuation/relaxation.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/controls/droop.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

Task<CheckedPoint> step_from(Coordinator& coordinator, const CheckedPoint& from, double length) {
  peer::NewtonStep step;
  step.set_length(length);
  step.set_droops(true);
  return coordinator.step_in_lockstep(from.point, 1, std::move(step));
}

/// From where the plants have begun to droop, to where they are at rest.
Task<CheckedPoint> settle(Coordinator& coordinator, CheckedPoint here) {
  double allowed = 1;
  for (int long_steps = 0;
       here && std::isfinite(here->distance) && long_steps < relaxation::most_long_steps && coordinator.has_budget();) {
    const double corrector = here->length_of(0);
    if (here.all(&Answer::is_near) && corrector < continuation::same_place && !here.any(&Answer::wants_switching)) {
      co_return here;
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
  co_return CheckedPoint{};
}

Task<Candidate> root_near(Coordinator& coordinator, CheckedPoint settled, Tolerance tolerance) {
  if (!settled) {
    co_return Candidate{};
  }
  co_return co_await solve_briefly(coordinator, std::move(settled), 1, tolerance);
}

/// Of one plant as the one that holds its voltage.
struct Trial {
  std::size_t party = 0;
  bool has_plant = false;
  CheckedPoint settled;  ///< While it has no limits.
  Candidate root;
};

Task<Trial> try_plant(Coordinator& coordinator, CheckedPoint drooping, std::size_t party, int rank,
                      Tolerance tolerance) {
  const CheckedPoint lifted = co_await coordinator.lift_limits(drooping.point, party, rank);
  Trial trial{.party = party, .has_plant = static_cast<bool>(lifted)};
  trial.settled = co_await settle(coordinator, lifted);
  trial.root = co_await root_near(coordinator, trial.settled, tolerance);
  co_return trial;
}

/// That of another area shows in what its ties would carry more, once it balanced.
double reactive_imbalance_at(const CheckedPoint& point) {
  double sum_pu = point->at.area ? point->at.area->residual_pu() : 0;
  for (const auto& area : point.others()) {
    const Answer& answer = area->answer;
    for (int row = 1; row < std::min(answer.flows_size(), answer.balanced_flows_size()); row += 2) {
      sum_pu += std::abs(answer.balanced_flows(row) - answer.flows(row));
    }
  }
  return sum_pu;
}

/// What the island lacks when the plant's limits return. Another that holds its voltage may take that up, and then pass
/// its own limit.
Task<double> lack_at(Coordinator& coordinator, CheckedPoint here) {
  peer::NewtonStep limiting;
  limiting.set_switching_share(1);
  peer::NewtonStep whole;
  whole.set_length(1);
  double lack_pu = 0;
  for (int handovers = 0; here && handovers < relaxation::few_plants; ++handovers) {
    here = co_await coordinator.step_in_lockstep(here.point, 1, limiting);
    lack_pu = here ? std::max(lack_pu, reactive_imbalance_at(here)) : std::numeric_limits<double>::infinity();
    if (!here || !here.any(&Answer::holds_voltage)) {
      break;
    }
    here = co_await coordinator.step_in_lockstep(here.point, 1, whole);
  }
  // A trial that is asked this has led to no root, so if it seems to lack nothing, it shows nothing.
  co_return lack_pu < interior_tolerance_pu ? std::numeric_limits<double>::infinity() : lack_pu;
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

class PlantTrials {
 public:
  PlantTrials(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance)
      : coordinator_(coordinator),
        tolerance_(tolerance),
        parties_(start.others().size() + (start->at.area ? 1 : 0)),
        nearest_(std::move(start)) {
    std::iota(parties_.begin(), parties_.end(), 0);
  }

  Task<Regained> run() {
    for (int round = 0; round < relaxation::most_rounds_of_trials; ++round) {
      const std::vector<Trial> trials = co_await try_plants(round == 0 ? 1 : 1 + Droops::ranks_by_range);
      if (Candidate root = best_root(trials); root.point || trials.size() < parties_.size()) {
        co_return Regained{std::move(root)};
      }
      // Each party's last trial tells whether it may have more plants, and whether such a one can hold the island.
      const std::span last = std::span(trials).last(parties_.size());
      const auto has_settled = [](const Trial& each) { return static_cast<bool>(each.settled); };
      if (round == 0 && std::ranges::none_of(last, has_settled)) {
        co_return Regained{.is_thorough = std::ranges::none_of(last, &Trial::has_plant)};
      }
      if (std::ranges::none_of(trials, has_settled)) {
        co_return Regained{};  // Such a round shows nothing of the level.
      }
      parties_.clear();
      for (const Trial& trial : last | std::views::filter(&Trial::has_plant)) {
        parties_.push_back(trial.party);
      }
      const bool has_come_nearer = co_await move_to_nearest(trials);
      if (!has_come_nearer || parties_.empty()) {
        // Among many plants a round spans so little of the level that a false least lack can hide the true one.
        co_return Regained{.is_thorough = round > 0 && !parties_.empty() && coordinator_.parties()->has_few_plants()};
      }
    }
    co_return Regained{};
  }

 private:
  /// Rank by rank, and in each the parties in their order.
  Task<std::vector<Trial>> try_plants(int first_rank) {
    coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
    const CheckedPoint drooping = co_await step_from(coordinator_, nearest_, 0);
    const int parties = static_cast<int>(parties_.size());
    std::vector<Job<Trial>> jobs;
    for (int trial = 0; drooping && trial < std::min(relaxation::most_trials, parties * Droops::ranks_by_range);
         ++trial) {
      jobs.emplace_back([&, trial](Coordinator& each) {
        return try_plant(each, drooping, parties_[trial % parties], first_rank + trial / parties, tolerance_);
      });
    }
    co_return co_await in_parallel(coordinator_, std::move(jobs));
  }

  [[nodiscard]] static Candidate best_root(const std::vector<Trial>& trials) {
    Candidate best;
    for (const Trial& trial : trials) {
      if (trial.root.is_sound() && (!best.point || preference_for(best) < preference_for(trial.root))) {
        best = trial.root;
      }
    }
    return best;
  }

  /// False unless one lacks clearly less than any earlier trial.
  Task<bool> move_to_nearest(const std::vector<Trial>& trials) {
    std::vector<CheckedPoint> settled;
    std::vector<Job<double>> jobs;
    for (const Trial& trial : trials) {
      if (trial.settled) {
        settled.push_back(trial.settled);
        jobs.emplace_back([&trial](Coordinator& each) { return lack_at(each, trial.settled); });
      }
    }
    coordinator_.set_budget(coordinator_.exchanges() + continuation::brief_search_exchanges);
    const std::vector<double> lacks = co_await in_parallel(coordinator_, std::move(jobs));
    const auto least = std::ranges::min_element(lacks);
    if (least == lacks.end() || !(*least < relaxation::nearer_lack * least_lack_pu_)) {
      co_return false;
    }
    least_lack_pu_ = *least;
    nearest_ = settled[least - lacks.begin()];
    co_return true;
  }

  Coordinator& coordinator_;
  Tolerance tolerance_;
  std::vector<std::size_t> parties_;  ///< Those that may have plants which have not been tried.
  CheckedPoint nearest_;
  double least_lack_pu_ = std::numeric_limits<double>::infinity();
};

/// The power flow with those droops, roughly. `wider` is one with wider droops, or the start if they are the first.
Task<CheckedPoint> solve_narrowed(Coordinator& coordinator, CheckedPoint wider, int narrowing) {
  const bool is_first = narrowing == relaxation::first_narrowing;
  peer::NewtonStep step;
  step.set_droops(true);
  step.set_keeps_droops(true);
  step.set_narrowing(narrowing);
  step.set_length(is_first ? 0 : 1);
  CheckedPoint here = std::move(wider);
  for (int left = is_first ? relaxation::most_long_steps : relaxation::steps_of_a_narrowing; left > 0; --left) {
    here = co_await coordinator.step_in_lockstep(here.point, 1, step);
    if (!here || !std::isfinite(here->distance)) {
      break;
    }
    const double corrector = here->length_of(0);
    if (corrector < Droops::band_pu(narrowing) / 4) {
      co_return here;
    }
    // It would leap to another root.
    if (!is_first && corrector > continuation::longest_switchback) {
      break;
    }
    step.set_length(std::min(1.0, relaxation::longest_step / corrector));
  }
  co_return CheckedPoint{};
}

/// Newton's method can go round in a circle at one width and not at the next, so only the second failure in a row ends
/// it.
Task<CheckedPoint> narrowest_state(Coordinator& coordinator, CheckedPoint start) {
  CheckedPoint narrowest = co_await solve_narrowed(coordinator, std::move(start), relaxation::first_narrowing);
  for (int narrowing = relaxation::first_narrowing + 1, failures = 0;
       narrowest && narrowing <= relaxation::last_narrowing && failures < 2; ++narrowing) {
    const CheckedPoint next = co_await solve_narrowed(coordinator, narrowest, narrowing);
    narrowest = next ? next : narrowest;
    failures = next ? 0 : failures + 1;
  }
  co_return narrowest;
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

Task<Regained> search_for_voltage_control(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  if (!start) {
    co_return Regained{};
  }
  PlantTrials trials(coordinator, std::move(start), tolerance);
  co_return co_await trials.run();
}

Task<Candidate> regain_voltage_control(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  Regained regained = co_await search_for_voltage_control(coordinator, std::move(start), tolerance);
  co_return std::move(regained.root);
}

Task<Candidate> narrow_droops(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  coordinator.set_budget(coordinator.exchanges() + continuation::search_exchanges);
  CheckedPoint narrowest = co_await narrowest_state(coordinator, std::move(start));
  co_return co_await root_near(coordinator, std::move(narrowest), tolerance);
}

Task<Candidate> relax(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  CheckedPoint drooping = co_await step_from(coordinator, start, 0);
  CheckedPoint settled = co_await settle(coordinator, std::move(drooping));
  co_return co_await root_near(coordinator, std::move(settled), tolerance);
}

}  // namespace tieline::solver
