#include "solver/newton/descents.hpp"

#include "solver/newton/rungs.hpp"

namespace tieline::solver {
namespace {

constexpr int most_failures = 4;
constexpr int frugal_patience = 2;
constexpr int lavish_patience = 8;

}  // namespace

Task<Descents::Fork*> Descents::solve() {
  const auto [entry, is_new] = known_.try_emplace(walk_.verdict().mode_labels);
  if (is_new || effort_ == Effort::lavish) {
    const int patience = effort_ == Effort::lavish ? lavish_patience : frugal_patience;
    const bool solved = co_await converge(walk_, tolerance_pu_, patience);
    failures_ += solved ? 0 : 1;
    entry->second = solved ? &forks_.emplace_back(walk_.position()) : nullptr;
  }
  co_return entry->second;
}

Task<bool> Descents::descend() {
  tried_ = {walk_.verdict().mode_labels};
  const Fork* fork = co_await solve();
  if (fork == nullptr) {
    co_return false;
  }
  co_return co_await descend_from(*fork, 0);
}

Task<bool> Descents::descend_from(const Fork& fork, int failures) {
  const std::vector<int>& switchers = fork.verdict.switchers;
  if (switchers.empty()) {
    walk_.position() = fork;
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

Task<Descents::Turn> Descents::switch_ever_fewer(const Fork& fork, std::optional<int> party, int failures) {
  ModeLabels last;
  for (double share = party ? 0.25 : 1; failures < most_failures; share /= 4) {
    walk_.position() = fork;
    const bool held = co_await walk_.hold({.switching_share = share, .only_switcher = party});
    if (!held || walk_.verdict().mode_labels == last) {
      break;
    }
    last = walk_.verdict().mode_labels;
    if (!tried_.insert(last).second) {
      has_circled_ = has_circled_ || known_[last] != nullptr;
      continue;
    }
    const Fork* next = co_await solve();
    if (next != nullptr) {
      const bool solved = co_await descend_from(*next, failures);
      if (solved) {
        co_return Turn::solved;
      }
      // Whether Newton's method solves modes that hold no voltage is a matter of luck, so both outcomes are followed.
      if (next->verdict.holds_voltage) {
        co_return share == 1 ? Turn::failed : Turn::exhausted;
      }
    }
    ++failures;
  }
  co_return Turn::exhausted;
}

}  // namespace tieline::solver
