#include "solver/newton/rungs.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

namespace tieline::solver {
namespace {

using Answer = peer::NewtonAnswer;

constexpr int most_exchanges_by_areas = 14;
constexpr int most_newton_steps = 15;
constexpr int most_rounds = 60;
constexpr int most_polishing_steps = 6;
constexpr double one_bus = 1e-9;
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
    const bool stepped = co_await walk.step({.may_shorten = patience > 0});
    if (!stepped) {
      co_return false;
    }
    // The first step is long because the equations have changed, and says nothing about convergence.
    patience -= walk.was_shortened() || (steps > 0 && walk.verdict().stalled) ? 1 : 0;
  }
  co_return is_near(walk.verdict());
}

/// Chooses who switches. All do at first. Each time the same modes come up again, or lead to no solution, fewer do.
class Switching {
 public:
  Stride next(const Verdict& verdict) {
    const int visits = retreated_ ? 0 : visits_[verdict.mode_labels]++;
    failures_ = std::exchange(retreated_, false) ? failures_ : 0;
    repeats_ += visits > 0 ? 1 : 0;
    const int caution = visits + failures_;
    if (caution < 2) {
      return {.switching_share = caution == 0 ? 1 : 0.25};
    }
    const int turn = std::max(visits - 1, 0) + failures_;
    const int count = static_cast<int>(verdict.switchers.size());
    auto resort = peer::Move::NONE;
    if (visits > count || failures_ > 2) {
      resort = resorts_++ % 2 == 0 ? peer::Move::OTHER_LIMIT : peer::Move::RELEASE_OTHERS;
    }
    return {.switching_share = one_bus, .only_switcher = verdict.switchers[turn % count], .resort = resort};
  }

  void retreat() {
    ++failures_;
    retreated_ = true;
  }

  [[nodiscard]] int repeats() const { return repeats_; }

 private:
  std::map<std::vector<std::uint32_t>, int> visits_;
  int repeats_ = 0;
  int resorts_ = 0;
  int failures_ = 0;  ///< From the present modes.
  bool retreated_ = false;
};

/// Newton's method with the modes fixed, to the end.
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

using Labels = std::vector<std::uint32_t>;

/// A solution of the equations that the search can go on from.
struct Fork {
  Position position;
  std::vector<Labels> lineage;  ///< Labels can be compared only along one path.
  bool natural = true;          ///< No bus was sent to its other limit on the way.
  std::vector<Stride> ways;
  std::size_t tried = 0;

  /// The fewer areas break the rules, and the fewer ways have failed, the more promising it is.
  [[nodiscard]] std::size_t remoteness() const {
    return tried == ways.size() ? std::numeric_limits<std::size_t>::max()
                                : 4 * position.verdict.switchers.size() + tried;
  }
};

bool is_same(const Position& one, const Position& other) {
  const auto close = [](double a, double b) { return std::abs(a - b) < 1e-6; };
  return close(one.slack.value(), other.slack.value()) && std::ranges::equal(one.voltages, other.voltages, close);
}

/// The ways on from a solution that breaks the limit rules, the likeliest first.
std::vector<Stride> ways_from(const Verdict& verdict) {
  using Move = peer::Move;
  if (verdict.switchers.empty()) {
    return {{.resort = Move::RELEASE_MINIMA}, {.resort = Move::RELEASE_MAXIMA}};
  }
  std::vector<Stride> ways{{.switching_share = 1}};
  for (const auto resort :
       {Move::NONE, Move::OTHER_LIMIT, Move::RELEASE_MINIMA, Move::RELEASE_MAXIMA, Move::MILDEST_FIRST}) {
    for (const int party : verdict.switchers) {
      ways.push_back({.switching_share = one_bus, .only_switcher = party, .resort = resort});
    }
    if (resort == Move::RELEASE_MINIMA || resort == Move::RELEASE_MAXIMA) {
      ways.push_back({.switching_share = 1, .resort = resort});
    }
  }
  return ways;
}

}  // namespace

bool is_solved(const Verdict& verdict, double tolerance_pu) {
  return verdict.balance == Answer::EXACT && verdict.switchers.empty() && verdict.mismatch_pu < tolerance_pu;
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
  Switching switching;
  int polishings = 0;
  std::optional<Position> before_other_limit;
  for (int round = 0; near && round < most_rounds && polishings < most_newton_steps; ++round) {
    Verdict verdict = walk.verdict();
    if (!goal.limits) {
      verdict.switchers.clear();
    }
    if (goal.tolerance_pu ? is_solved(verdict, *goal.tolerance_pu) : verdict.switchers.empty()) {
      if (!before_other_limit || !verdict.doubtful) {
        co_return true;
      }
      // Past a collapse, too, more reactive power lowers the voltage. Such a state obeys the rules, but cannot be run.
      walk.position() = *before_other_limit;
      continue;
    }
    const bool polishing = verdict.switchers.empty();
    polishings = polishing ? polishings + 1 : 0;
    const Stride stride = polishing ? Stride{.renew_quiet = polishings > 3} : switching.next(verdict);
    if (stride.resort == peer::Move::OTHER_LIMIT) {
      before_other_limit = walk.position();
    }
    if (switching.repeats() > goal.repeats) {
      break;
    }
    const Position before = walk.position();
    near = co_await walk.step(stride);
    if (near) {
      near = co_await approach(walk, goal.patience);
    }
    if (!near && !polishing) {
      walk.note_failure_after_switching();
      if (goal.retries-- > 0) {
        walk.position() = before;
        switching.retreat();
        near = true;
      }
    }
  }
  if (switching.repeats() > std::min(goal.repeats, 1)) {
    walk.note_tangle();
  }
  co_return false;
}

Task<bool> search_limits(Walk& walk, double tolerance_pu) {
  std::vector<Fork> forks;
  std::vector<Labels> lineage;
  bool natural = true;
  std::optional<Position> fallback;
  bool solved = co_await converge(walk, tolerance_pu, most_newton_steps);
  while (walk.has_budget()) {
    if (solved && walk.verdict().switchers.empty()) {
      if (!walk.verdict().doubtful) {
        co_return true;
      }
      if (natural && walk.verdict().holds_voltage && !fallback) {
        fallback = walk.position();
      }
    }
    if (solved &&
        std::ranges::none_of(forks, [&](const Fork& fork) { return is_same(fork.position, walk.position()); })) {
      lineage.push_back(walk.verdict().mode_labels);
      forks.insert(forks.begin(), {walk.position(), lineage, natural, ways_from(walk.verdict())});
    }
    const auto fork = std::ranges::min_element(forks, {}, &Fork::remoteness);
    if (fork == forks.end() || fork->tried == fork->ways.size()) {
      break;
    }
    walk.position() = fork->position;
    lineage = fork->lineage;
    const Stride way = fork->ways[fork->tried++];
    natural = fork->natural && way.resort != peer::Move::OTHER_LIMIT;
    solved = co_await walk.hold(way);
    solved = solved && walk.verdict().holds_voltage && std::ranges::count(lineage, walk.verdict().mode_labels) == 0;
    if (solved) {
      solved = co_await converge(walk, tolerance_pu, 2);
    }
  }
  if (fallback) {
    walk.position() = *fallback;
  }
  co_return fallback.has_value();
}

Task<bool> climb(Walk& walk, Goal goal, Rise rises) {
  double failed_at = rises.has_failed ? walk.position().ramp + 2 * rises.first : 0;
  for (double rise = rises.first; walk.position().ramp < 1 && rise >= rises.least;) {
    const Position before = walk.position();
    const Stride stride{.ramp = std::min(1.0, before.ramp + rise)};
    bool solved = co_await walk.step(stride);
    if (solved) {
      solved = co_await solve_in_lockstep(walk, goal);
    }
    if (solved) {
      // Close in on a failure before trying it again, and gather speed once it is behind.
      rise = walk.position().ramp < failed_at + rises.least ? std::max(rise / 2, rises.least) : 2 * rise;
    } else {
      walk.position() = before;
      failed_at = *stride.ramp;
      rise = (*stride.ramp - before.ramp) / 2;
    }
  }
  co_return walk.position().ramp == 1;
}

}  // namespace tieline::solver
