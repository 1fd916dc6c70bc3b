#include "solver/lanes/memory.hpp"

#include <algorithm>
#include <cmath>

#include "solver/area/network.hpp"

namespace tieline::solver {

void OutageMemory::keep(int outage, const Ties& ties, std::span<const double> corrections, int iterations,
                        double impedance_pu) {
  // Most outages of a long list need none.
  const auto matters = [](double correction) { return std::abs(correction) > tie_tolerance_pu / 4; };
  Entry entry;
  if (std::ranges::any_of(corrections, matters)) {
    entry = {ties, {corrections.begin(), corrections.end()}};
  }
  entry.iterations = iterations;
  entry.impedance_pu = impedance_pu;
  const std::scoped_lock lock(mutex_);
  entries_[outage] = std::move(entry);
}

std::vector<double> OutageMemory::recall(int outage, const Ties& ties) const {
  std::vector<double> corrections(2 * ties->size());
  const std::scoped_lock lock(mutex_);
  const Entry& entry = entries_[outage];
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

int OutageMemory::iterations(int outage) const {
  const std::scoped_lock lock(mutex_);
  return entries_[outage].iterations;
}

double OutageMemory::impedance_pu(int outage) const {
  const std::scoped_lock lock(mutex_);
  return entries_[outage].impedance_pu;
}

void OutageMemory::note_failure(int outage) {
  constexpr int skips_after_failure = 15;
  const std::scoped_lock lock(mutex_);
  entries_[outage] = {.skips = skips_after_failure};
}

bool OutageMemory::take_skip(int outage) {
  const std::scoped_lock lock(mutex_);
  int& skips = entries_[outage].skips;
  if (skips == 0) {
    return false;
  }
  --skips;
  return true;
}

}  // namespace tieline::solver
