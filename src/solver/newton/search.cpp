#include "solver/newton/search.hpp"

#include <algorithm>
#include <limits>

#include "solver/newton/rungs.hpp"

namespace tieline::solver {
namespace {

using Move = peer::Move;

constexpr int most_failures = 4;
constexpr int frugal_patience = 2;
constexpr int lavish_patience = 8;
constexpr double one_bus = 1e-9;

/// The ways on from a solution, the likeliest first.
std::vector<Stride> ways_from(const Verdict& verdict) {
  if (verdict.switchers.empty()) {
    return {{.resort = Move::RELEASE_MINIMA}, {.resort = Move::RELEASE_MAXIMA}};
  }
  std::vector<Stride> ways{{.switching_share = 1}};
  for (const auto resort :
       {Move::OTHER_LIMIT, Move::NONE, Move::RELEASE_MINIMA, Move::RELEASE_MAXIMA, Move::MILDEST_FIRST}) {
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

/// A new fork is left at once, as a central solver would leave it. After that, the fewer areas break the rules and the
/// fewer ways have been tried, the more promising it is.
std::size_t LimitSearch::Fork::remoteness() const {
  if (tried == ways.size()) {
    return std::numeric_limits<std::size_t>::max();
  }
  return tried == 0 ? 0 : 4 * position.verdict.switchers.size() + tried;
}

Task<bool> LimitSearch::leave(const Fork& fork, Stride way) {
  walk_.position() = fork.position;
  return walk_.hold(way);
}

Task<LimitSearch::Fork*> LimitSearch::solve(Effort effort, bool natural) {
  const auto [entry, is_new] = known_.try_emplace(walk_.verdict().mode_labels);
  may_have_missed_ = may_have_missed_ || !walk_.verdict().holds_voltage;
  if (is_new || effort == Effort::lavish) {
    const int patience = effort == Effort::lavish ? lavish_patience : frugal_patience;
    const bool solved = co_await converge(walk_, tolerance_pu_, patience);
    failures_ += solved ? 0 : 1;
    entry->second =
        solved ? &forks_.emplace_back(Fork{walk_.position(), natural, ways_from(walk_.verdict())}) : nullptr;
  }
  co_return entry->second;
}

Task<bool> LimitSearch::descend() {
  tried_ = {walk_.verdict().mode_labels};
  const Fork* fork = co_await solve(effort_, true);
  if (fork == nullptr) {
    co_return false;
  }
  co_return co_await descend_from(*fork, 0);
}

Task<bool> LimitSearch::descend_from(const Fork& fork, int failures) {
  const std::vector<int>& switchers = fork.position.verdict.switchers;
  if (switchers.empty()) {
    walk_.position() = fork.position;
    co_return true;
  }
  // The worst breaches may be spread over the areas, or all in one of them.
  Turn turn = co_await switch_ever_fewer(fork, std::nullopt, failures);
  for (std::size_t place = 0; turn == Turn::exhausted && switchers.size() > 1 && place < switchers.size(); ++place) {
    turn = co_await switch_ever_fewer(fork, switchers[place], failures);
  }
  if (turn == Turn::exhausted && dead_end_ == nullptr) {
    dead_end_ = &fork;
  }
  co_return turn == Turn::solved;
}

Task<LimitSearch::Turn> LimitSearch::switch_ever_fewer(const Fork& fork, std::optional<int> party, int failures) {
  ModeLabels last;
  for (double share = party ? 0.25 : 1; failures < most_failures; share /= 4) {
    const bool held = co_await leave(fork, {.switching_share = share, .only_switcher = party});
    if (!held || walk_.verdict().mode_labels == last) {
      break;
    }
    last = walk_.verdict().mode_labels;
    may_have_missed_ = may_have_missed_ || (share < 1 && fork.position.verdict.switchers.size() > 1);
    if (!tried_.insert(last).second) {
      has_circled_ = has_circled_ || known_[last] != nullptr;
      continue;
    }
    const Fork* next = co_await solve(effort_, true);
    if (next != nullptr) {
      const bool solved = co_await descend_from(*next, failures);
      if (solved) {
        co_return Turn::solved;
      }
      // Whether Newton's method solves modes that hold no voltage is a matter of luck, so both outcomes are followed.
      if (next->position.verdict.holds_voltage) {
        co_return share == 1 ? Turn::failed : Turn::exhausted;
      }
    }
    ++failures;
  }
  co_return Turn::exhausted;
}

Task<bool> LimitSearch::explore() {
  const Fork* fallback = nullptr;
  while (walk_.has_budget()) {
    const auto fork = std::ranges::min_element(forks_.rbegin(), forks_.rend(), {}, &Fork::remoteness);
    if (fork == forks_.rend() || fork->tried == fork->ways.size()) {
      break;
    }
    const Stride way = fork->ways[fork->tried++];
    const bool natural = fork->natural && way.resort != Move::OTHER_LIMIT;
    const bool held = co_await leave(*fork, way);
    if (!held || !walk_.verdict().holds_voltage) {
      continue;
    }
    if (const auto known = known_.find(walk_.verdict().mode_labels); known != known_.end()) {
      if (!natural || known->second == nullptr || known->second->natural) {
        continue;
      }
      known_.erase(known);
    }
    const Fork* next = co_await solve(Effort::frugal, natural);
    if (next != nullptr && walk_.verdict().switchers.empty()) {
      if (!walk_.verdict().doubtful) {
        co_return true;
      }
      // Past a collapse, too, more reactive power lowers the voltage. Such a state obeys the rules, but cannot be run.
      if (natural && walk_.verdict().holds_voltage && fallback == nullptr) {
        fallback = next;
      }
    }
  }
  if (fallback != nullptr) {
    walk_.position() = fallback->position;
  }
  co_return fallback != nullptr;
}

}  // namespace tieline::solver
