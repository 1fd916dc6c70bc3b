#include "solver/continuation/switching.hpp"

#include <cmath>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/pivoting.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Points that have been met, told apart by where Newton's method leads from them.
class Places {
 public:
  /// False if it is known already.
  bool add(const CheckedPoint& point) {
    std::vector<double> place = point->at.coordinates();
    std::ranges::transform(place, point->corrector.coordinates, place.begin(), std::plus{});
    std::ranges::transform(point->at.boundary, point->corrector.boundary, std::back_inserter(place), std::plus{});
    const auto is_near = [](double one, double other) { return std::abs(one - other) < continuation::same_place; };
    if (std::ranges::any_of(places_, [&](const auto& known) { return std::ranges::equal(known, place, is_near); })) {
      return false;
    }
    places_.push_back(std::move(place));
    return true;
  }

 private:
  std::vector<std::vector<double>> places_;
};

class SwitchingTrial {
 public:
  SwitchingTrial(Coordinator& coordinator, const Search& search, int number)
      : coordinator_(coordinator),
        search_(search),
        number_(number),
        kind_(number / static_cast<int>(search.starts.size())) {}

  Task<Candidate> run() {
    const CheckedPoint& start = search_.starts[number_ % search_.starts.size()];
    Candidate candidate;
    const bool starts_flat = search_.tries_flat_start && number_ + 1 == search_.attempts;
    if (kind_ < continuation::textbook_attempts || starts_flat) {
      peer::NewtonStep first = plain_step(0);
      first.set_releases(kind_ / 2 == 1 || starts_flat);
      first.set_flattens(starts_flat);
      first.set_raises(search_.raises);
      candidate = co_await switch_from(co_await coordinator_.step_in_lockstep(start.point, search_.share, first));
    }
    const int until = coordinator_.exchanges() + search_.drawing_exchanges;
    for (int draw = 0; !candidate.point && coordinator_.exchanges() < until && coordinator_.has_budget(); ++draw) {
      // Limits are located on the linearised curve, so at its end a plant may still have to switch.
      candidate = co_await switch_from(
          co_await pivot_from_drawn_states(coordinator_, start, 1 + number_ + draw * search_.attempts));
    }
    co_return candidate;
  }

  Task<CheckedPoint> come_down() {
    peer::NewtonStep first = plain_step(0);
    first.set_raises(true);
    const CheckedPoint raised = co_await coordinator_.step_in_lockstep(search_.starts[0].point, search_.share, first);
    const CheckedPoint end = co_await converge(raised, continuation::first_patience);
    // One that breaks a limit rule is left a step short.
    if (!end || !end.any(&Answer::wants_switching)) {
      co_return end;
    }
    co_return co_await coordinator_.step_in_lockstep(end.point, search_.share, plain_step(1));
  }

 private:
  [[nodiscard]] peer::NewtonStep plain_step(double length) const {
    peer::NewtonStep step;
    step.set_length(length);
    step.set_undivided(kind_ % 2 == 0);
    return step;
  }

  [[nodiscard]] static bool is_wanted(Standing standing) {
    return standing != Standing::lower_branch && standing != Standing::implausible;
  }

  /// All plants that break a rule switch or, while that fails or goes round in a circle, the worst quarter of those.
  Task<Candidate> switch_from(CheckedPoint last) {
    const bool is_brief = search_.effort == Search::brief;
    closest_ = {};
    CheckedPoint here = co_await converge(last, is_brief ? continuation::patience : continuation::first_patience);
    // The first limit states may have no solution. A near miss still shows which plants must switch.
    if (!here && !is_brief && closest_ && closest_->length_of(0) < continuation::longest_step) {
      here = closest_;
    }
    Places passed;
    for (int failures = 0; last;) {
      if (here && search_.tolerance.is_met_at(here, search_.share) && !here.any(&Answer::implausible)) {
        Candidate candidate = co_await with_standing(coordinator_, candidate_at_root(std::move(here)));
        co_return is_wanted(candidate.standing) ? std::move(candidate) : Candidate{};
      }
      const bool goes_on = here && here.any(&Answer::wants_switching);
      last = goes_on ? here : last;
      failures = goes_on && passed.add(last) ? 0 : failures + 1;
      if (failures == search_.most_failures || !coordinator_.has_budget() || (is_brief && !here)) {
        break;
      }
      peer::NewtonStep step = plain_step(0);
      step.set_switching_share(std::ldexp(1.0F, -2 * failures));
      here = co_await converge(co_await coordinator_.step_in_lockstep(last.point, search_.share, step),
                               continuation::patience);
    }
    co_return Candidate{};
  }

  /// With the limit states as they are, until they can be judged or the tolerance is met.
  Task<CheckedPoint> converge(CheckedPoint here, int patience) {
    double shortest = std::numeric_limits<double>::infinity();
    for (int idle = 0; here && std::isfinite(here->distance) && idle < patience; ++idle) {
      const double corrector = here->length_of(0);
      if (search_.tolerance.is_met_at(here, search_.share) ||
          (here.all(&Answer::is_near) && corrector < near_stride / 10 && here.any(&Answer::wants_switching))) {
        co_return here;
      }
      if (corrector < shortest / 2) {
        shortest = corrector;
        closest_ = here;
        idle = -1;
      }
      const double length = std::min(1.0, longest_step_ / corrector);
      CheckedPoint next = co_await coordinator_.step_in_lockstep(here.point, search_.share, plain_step(length));
      if (!next && next.allowed_length > 0) {
        next =
            co_await coordinator_.step_in_lockstep(here.point, search_.share, plain_step(length * next.allowed_length));
      }
      here = std::move(next);
    }
    co_return CheckedPoint{};
  }

  Coordinator& coordinator_;
  const Search& search_;
  int number_;
  int kind_;
  CheckedPoint closest_;  ///< Where Newton's method last made progress.
  double longest_step_ =
      search_.takes_whole_steps ? longest_stride : (1 + (number_ + 1) % 4) * continuation::longest_step;
};

Task<Candidate> attempt(Coordinator& coordinator, const Search& search, int number) {
  SwitchingTrial one(coordinator, search, number);
  co_return co_await one.run();
}

Task<Candidate> search_from_flat(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, int most_failures) {
  const Search search{.starts = {std::move(start)},
                      .tolerance = tolerance,
                      .rank = [](const Candidate&) { return 1.0; },
                      .tries_flat_start = true,
                      .most_failures = most_failures,
                      .takes_whole_steps = true};
  co_return co_await switch_between_solves(coordinator, search);
}

}  // namespace

std::ranges::minmax_result<double> voltage_range_of(const Position& position) {
  std::vector<double> magnitudes{1};
  for (std::size_t row = 1; row + 2 < position.boundary.size(); row += 2) {
    magnitudes.push_back(position.boundary[row]);
  }
  for (Node bus = 0; position.area && bus < position.area->network().bus_count(); ++bus) {
    magnitudes.push_back(position.area->network().energised[bus] != 0 ? position.area->state().vm[bus] : 1);
  }
  return std::ranges::minmax(magnitudes);
}

Task<Candidate> switch_between_solves(Coordinator& coordinator, const Search& search) {
  std::vector<Job<Candidate>> jobs;
  jobs.reserve(search.attempts);
  for (int number = 0; number < search.attempts; ++number) {
    jobs.emplace_back([&, number](Coordinator& each) { return attempt(each, search, number); });
  }
  const std::function<bool(const Candidate&)> is_enough = [&](const Candidate& each) {
    return each.point && search.rank(each) >= 1;
  };
  std::vector<Candidate> found = co_await in_parallel(coordinator, std::move(jobs), is_enough);
  Candidate best;
  for (Candidate& each : found) {
    if (each.point && (!best.point || search.rank(each) > search.rank(best))) {
      best = std::move(each);
    }
  }
  co_return best;
}

Task<Candidate> solve_as_central_solver(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance,
                                        std::function<double(const Candidate&)> rank) {
  const Search search{.starts = {std::move(start)},
                      .attempts = continuation::textbook_attempts + 1,
                      .tolerance = tolerance,
                      .rank = std::move(rank),
                      .tries_flat_start = true};
  co_return co_await switch_between_solves(coordinator, search);
}

Task<Candidate> solve_from_flat(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  return search_from_flat(coordinator, std::move(start), tolerance, continuation::most_failures);
}

Task<Candidate> solve_once_from_flat(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  return search_from_flat(coordinator, std::move(start), tolerance, 1);
}

Task<Candidate> solve_from_above(Coordinator& coordinator, CheckedPoint lower, CheckedPoint start,
                                 Tolerance tolerance) {
  coordinator.set_budget(coordinator.exchanges() + continuation::brief_search_exchanges);
  const Search search{.starts = {std::move(start), std::move(lower)},
                      .attempts = 4,
                      .tolerance = tolerance,
                      .rank = [](const Candidate& root) { return root.is_sound() ? 1.0 : 0.0; },
                      .raises = true};
  co_return co_await switch_between_solves(coordinator, search);
}

Task<CheckedPoint> come_down_from_above(Coordinator& coordinator, CheckedPoint root, Tolerance tolerance) {
  const Search search{.starts = {root}, .share = root->at.parameter, .tolerance = tolerance};
  SwitchingTrial trial(coordinator, search, 0);
  co_return co_await trial.come_down();
}

Task<Candidate> solve_briefly(Coordinator& coordinator, CheckedPoint from, double share, Tolerance tolerance) {
  const Search search{{std::move(from)}, share, 1, tolerance, [](const Candidate&) { return 1.0; }, Search::brief};
  co_return co_await switch_between_solves(coordinator, search);
}

}  // namespace tieline::solver
