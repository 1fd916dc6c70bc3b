#include "solver/batch/memory.hpp"

#include <algorithm>
#include <cmath>

#include "solver/area/network.hpp"

namespace tieline::solver {

OutageMemory::Entry& OutageMemory::entry_of(int outage) const {
  if (earlier_ == nullptr) {
    return entries_[outage];
  }
  const std::scoped_lock lock(earlier_->mutex_);
  return taken_over_.try_emplace(outage, earlier_->entry_of(outage)).first->second;
}

void OutageMemory::keep(int outage, const Ties& ties, std::span<const double> corrections, Solve solve) {
  // Most outages of a long list need none.
  const auto matters = [](double correction) { return std::abs(correction) > tie_tolerance_pu / 4; };
  Entry entry;
  if (std::ranges::any_of(corrections, matters)) {
    entry = {ties, {corrections.begin(), corrections.end()}};
  }
  entry.solve = std::move(solve);
  const std::scoped_lock lock(mutex_);
  entry_of(outage) = std::move(entry);
}

std::vector<double> OutageMemory::recall(int outage, const Ties& ties) const {
  std::vector<double> corrections(2 * ties->size());
  const std::scoped_lock lock(mutex_);
  const Entry& entry = entry_of(outage);
  std::size_t now = 0;
  for (std::size_t then = 0; then < entry.corrections.size() / 2; ++then) {
    while (now < ties->size() && (*ties)[now] < (*entry.ties)[then]) {
      ++now;
    }
    if (now < ties->size() && (*ties)[now] == (*entry.ties)[then]) {
      std::copy_n(&entry.corrections[2 * then], 2, &corrections[2 * now]);
    }
  }
  return corrections;
}

OutageMemory::Solve OutageMemory::last_solve(int outage) const {
  const std::scoped_lock lock(mutex_);
  return entry_of(outage).solve;
}

void OutageMemory::forget(int outage, int iterations) {
  const std::scoped_lock lock(mutex_);
  entry_of(outage) = {.solve = {iterations}};
}

}  // namespace tieline::solver
