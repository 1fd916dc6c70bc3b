#include "solver/continuation/canonical_state.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/pivoting.hpp"
#include "solver/continuation/relaxation.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Among a few opposed plants, switching that takes more is going round in a circle.
constexpr int usual_rounds = 5;
/// Hundreds of plants with little range need more.
constexpr int further_rounds = 7;
/// Plants that are joined by a small resistance seem at rest while one still creeps toward a limit. Within so many more
/// steps their gains have doubled to the highest, and it is there.
constexpr int creeping_steps = 20;
constexpr int draws_at_once = 32;
constexpr int most_draws = 64;
constexpr int pivoting_exchanges = 4 * continuation::most_pivoting_steps;
constexpr int most_shortenings = 5;
constexpr int most_exchanges = 2 * relaxation::most_exchanges;
/// After a whole Newton step that is shorter than this, the rest of the error is too small to move a plant.
constexpr double last_step_pu = 1e-3;
/// The X-nodes may show little of a long step inside an area. But unless Newton's method converges there too, their
/// steps do not shrink by this much.
constexpr double contraction = 0.05;
constexpr double rounding_pu = 1e-7;

peer::NewtonStep drooping(double length, bool keeps_droops) {
  peer::NewtonStep step;
  step.set_length(length);
  step.set_droops(true);
  step.set_keeps_droops(keeps_droops);
  return step;
}

peer::NewtonStep resetting(bool droops) {
  peer::NewtonStep step;
  step.set_resets_plants(true);
  step.set_droops(droops);
  return step;
}

peer::NewtonStep switching() {
  peer::NewtonStep step;
  step.set_switching_share(1);
  return step;
}

/// Where some rounds of switching have ended.
struct Switched {
  Candidate root;
  CheckedPoint unsettled;  ///< The last power flow, if plants still break a rule there.
};

class Sequence {
 public:
  Sequence(Coordinator& coordinator, Tolerance tolerance) : coordinator_(coordinator), tolerance_(tolerance) {}

  Task<Switched> by_switching(CheckedPoint start) {
    co_return co_await switch_from(co_await take(start, resetting(false)));
  }

  Task<Candidate> by_switching_on(CheckedPoint unsettled) {
    co_return (co_await switch_from(co_await take(unsettled, switching()), further_rounds)).root;
  }

  Task<Candidate> by_relaxing(CheckedPoint start) {
    CheckedPoint here = co_await approach(co_await take(start, resetting(true)), true);
    if (!here) {
      // Even the first droops resonate, so their step leaves the power flow in the model's limit states.
      here = co_await approach(co_await take(start, resetting(false)), false);
      here = co_await first_step_from(co_await take(here, resetting(true)));
    }
    Candidate root;
    for (const int least_steps : {1, creeping_steps}) {
      here = co_await come_to_rest(std::move(here), least_steps);
      root = (co_await switch_from(co_await take(here, {}))).root;
      if (root.is_root()) {
        break;
      }
    }
    co_return root;
  }

  /// The first power flow that exists: with the first droops, in the model's limit states, or with every voltage held.
  Task<CheckedPoint> first_power_flow(CheckedPoint start) {
    peer::NewtonStep releasing;
    releasing.set_releases(true);
    const std::array steps{resetting(true), resetting(false), releasing};
    CheckedPoint here;
    for (std::size_t tried = 0; !here && tried < steps.size(); ++tried) {
      const peer::NewtonStep& step = steps[tried];
      here = co_await approach(co_await take(start, step), step.droops());
      peer::NewtonStep last = step.droops() ? drooping(1, true) : peer::NewtonStep();
      last.set_length(1);
      here = co_await take(co_await take(here, last), last);
    }
    co_return co_await take(here, {});
  }

  Task<Candidate> by_pivoting(CheckedPoint solved, int draw, int& crawling) {
    co_return (co_await switch_from(co_await pivot_from_drawn_states(coordinator_, solved, draw, &crawling))).root;
  }

 private:
  Task<CheckedPoint> come_to_rest(CheckedPoint here, int least_steps) {
    for (int steps = 1;; ++steps) {
      here = co_await approach(std::move(here), true);
      here = co_await take(here, drooping(1, false));
      if (!here || (steps >= least_steps && !here.any(&Answer::wants_switching))) {
        co_return here;
      }
      here = co_await first_step_from(std::move(here));
    }
  }

  Task<CheckedPoint> take(CheckedPoint from, peer::NewtonStep step) {
    if (!from) {
      co_return from;
    }
    step_taken_ = step.length() * from->length_of(0);
    co_return co_await coordinator_.step_in_lockstep(from.point, 1, std::move(step));
  }

  /// A droop that resonates with a series capacitor has no power flow nearby. Its plants reach their limits in the
  /// first Newton step, which is the same in every cut since it leaves a solved state. So a long one moves them at
  /// once.
  Task<CheckedPoint> first_step_from(CheckedPoint solved) {
    CheckedPoint next = co_await take(solved, drooping(1, true));
    if (next && next.all(&Answer::is_near)) {
      co_return next;
    }
    next = {};
    for (int tries = 0; !next && tries < most_shortenings; ++tries) {
      next = co_await take(solved, drooping(std::ldexp(1.0, -2 * tries), false));
    }
    co_return next;
  }

  [[nodiscard]] bool is_in_balance(const CheckedPoint& point) const {
    return point.all(&Answer::is_balanced) && point.mismatch_pu() < tolerance_.mismatch_pu;
  }

  /// Newton's method, while no plant moves, until one short step is left at most.
  Task<CheckedPoint> approach(CheckedPoint here, bool droops) {
    peer::NewtonStep step;
    step.set_droops(droops);
    step.set_keeps_droops(droops);
    double allowed = 1;
    for (int steps = 0; here && std::isfinite(here->distance) && steps <= relaxation::most_long_steps; ++steps) {
      const double corrector = here->length_of(0);
      const double short_pu = std::clamp(contraction * step_taken_, rounding_pu, last_step_pu);
      if (is_in_balance(here) || (here.all(&Answer::is_near) && corrector < short_pu)) {
        co_return here;
      }
      step.set_length(allowed * std::min(1.0, relaxation::longest_step / corrector));
      if (CheckedPoint next = co_await take(here, step)) {
        here = std::move(next);
        allowed = 1;
      } else {
        allowed *= (next.allowed_length > 0 ? next.allowed_length : 1) / 2;
      }
    }
    co_return CheckedPoint{};
  }

  Task<Switched> switch_from(CheckedPoint here, int most_rounds = usual_rounds) {
    peer::NewtonStep last;
    last.set_length(1);
    for (int round = 1; here; ++round) {
      here = co_await approach(std::move(here), false);
      if (here && !is_in_balance(here)) {
        here = co_await take(here, last);
      }
      for (int steps = 0; here && !here.any(&Answer::wants_switching); ++steps) {
        if (tolerance_.is_met_at(here)) {
          Candidate root = co_await with_standing(coordinator_, candidate_at_root(std::move(here)));
          co_return Switched{.root = std::move(root)};
        }
        if (steps == continuation::most_corrections) {
          co_return Switched{};
        }
        here = co_await take(here, last);
      }
      if (round >= most_rounds) {
        break;
      }
      here = co_await take(here, switching());
    }
    co_return Switched{.unsettled = std::move(here)};
  }

  Coordinator& coordinator_;
  Tolerance tolerance_;
  double step_taken_ = 0;  ///< The last one's length.
};

bool is_answer(const Candidate& root) {
  return root.is_sound() && root.reason == peer::REASON_NONE;
}

/// The two share their exchanges, and the root of switching comes first.
Task<Candidate> switch_on_or_relax(Coordinator& coordinator, CheckedPoint start, CheckedPoint unsettled,
                                   Tolerance tolerance) {
  Candidate switched;
  const Job<Candidate> switch_on = [&](Coordinator& each) -> Task<Candidate> {
    Sequence sequence(each, tolerance);
    switched = co_await sequence.by_switching_on(unsettled);
    co_return switched;
  };
  const Job<Candidate> relax = [&](Coordinator& each) -> Task<Candidate> {
    Sequence sequence(each, tolerance);
    co_return co_await sequence.by_relaxing(start);
  };
  const std::function<bool(const Candidate&)> has_settled = [&](const Candidate&) { return is_answer(switched); };
  std::vector jobs{switch_on, relax};
  const std::vector<Candidate> roots = co_await in_parallel(coordinator, std::move(jobs), has_settled);
  co_return is_answer(switched) ? switched : roots.back();
}

Task<Candidate> pivot(Coordinator& coordinator, CheckedPoint solved, Tolerance tolerance, int draw, int& crawling) {
  Sequence sequence(coordinator, tolerance);
  co_return co_await sequence.by_pivoting(std::move(solved), draw, crawling);
}

/// Each draw runs to its end, since the borders decide how many exchanges it takes. The root that sags least counts,
/// and of equals that of the first draw. Nothing if most draws crawl, which shows too many plants for such a search.
Task<std::optional<Candidate>> drawn_state(Coordinator& coordinator, CheckedPoint solved, Tolerance tolerance) {
  std::vector<Candidate> roots;
  for (int draw = 1; roots.empty() && draw <= most_draws;) {
    coordinator.set_budget(coordinator.exchanges() + pivoting_exchanges);
    int crawling = 0;
    std::vector<Job<Candidate>> jobs;
    for (; std::ssize(jobs) < draws_at_once; ++draw) {
      jobs.emplace_back([&, draw](Coordinator& each) { return pivot(each, solved, tolerance, draw, crawling); });
    }
    const std::function<bool(const Candidate&)> is_in_vain = [&](const Candidate&) {
      return 4 * crawling > 3 * draws_at_once;
    };
    roots = co_await in_parallel(coordinator, std::move(jobs), is_in_vain);
    if (is_in_vain({})) {
      co_return std::nullopt;
    }
    std::erase_if(roots, std::not_fn(is_answer));
  }
  co_return roots.empty() ? Candidate{}
                          : std::ranges::min(roots, {}, [](const Candidate& root) { return sag_of(root.point); });
}

}  // namespace

float sag_of(const CheckedPoint& root) {
  float sag = root.own.sag();
  for (const auto& area : root.others()) {
    sag = std::max(sag, area->answer.sag());
  }
  return sag;
}

bool is_only_state(const CheckedPoint& root, bool are_opposed) {
  std::uint32_t holding = root.own.holding_plants();
  for (const auto& area : root.others()) {
    holding += area->answer.holding_plants();
  }
  return !are_opposed && holding > relaxation::few_plants;
}

bool is_surely_canonical(const CheckedPoint& root, bool are_opposed) {
  return !root.any(&Answer::has_switched) || is_only_state(root, are_opposed);
}

Task<Canonical> canonical_state(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  coordinator.set_budget(coordinator.exchanges() + most_exchanges);
  Sequence sequence(coordinator, tolerance);
  const Switched switched = co_await sequence.by_switching(start);
  if (is_answer(switched.root)) {
    co_return Canonical{switched.root};
  }
  Candidate root = co_await switch_on_or_relax(coordinator, start, switched.unsettled, tolerance);
  if (root.is_root() && !root.point.any(&Answer::holds_voltage)) {
    root = co_await regain_voltage_control(coordinator, root.point, tolerance);
  }
  if (root.is_sound()) {
    co_return Canonical{root};
  }
  coordinator.set_budget(coordinator.exchanges() + most_exchanges);
  const CheckedPoint solved = co_await sequence.first_power_flow(start);
  if (!solved) {
    co_return Canonical{.was_start_too_far = true};
  }
  std::optional<Candidate> drawn = co_await drawn_state(coordinator, solved, tolerance);
  if (drawn && !drawn->is_sound()) {
    drawn = co_await regain_voltage_control(coordinator, solved, tolerance);
  }
  co_return Canonical{drawn.value_or(Candidate{})};
}

}  // namespace tieline::solver
