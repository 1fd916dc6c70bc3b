#include "solver/results/warnings.hpp"

#include <algorithm>

namespace tieline::solver {

HighestWarnings::HighestWarnings(std::span<const peer::Manifest* const> manifests) {
  for (const peer::Manifest* manifest : manifests) {
    for (const peer::OutageResult& outage : manifest->outages()) {
      if (outage.has_settles()) {
        instant_only_.push_back(outage.settles());
        settled_only_.push_back(outage.key());
      }
    }
  }
  std::ranges::sort(instant_only_);
  std::ranges::sort(settled_only_);
}

void HighestWarnings::Block::take_from(center::OutageFindings& findings, int place) {
  const std::uint64_t key = findings.key();
  const int stages = std::ranges::binary_search(all_.instant_only_, key)   ? 1
                     : std::ranges::binary_search(all_.settled_only_, key) ? 2
                                                                           : 0;
  for (const center::Violation& warning : findings.warnings()) {
    note({findings.island(), warning.index(), stages}, {warning.value_pu(), place, key});
  }
  findings.clear_warnings();
}

void HighestWarnings::Block::note(const Limit& limit, const Highest& found) {
  Highest& kept = highest_.try_emplace(limit, found).first->second;
  if (std::pair(found.value_pu, -found.place) > std::pair(kept.value_pu, -kept.place)) {
    kept = found;
  }
}

void HighestWarnings::add(const Block& block) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [limit, found] : block.highest_) {
    joined_.note(limit, found);
  }
}

std::map<int, center::OutageFindings> HighestWarnings::by_place() const {
  std::map<int, center::OutageFindings> all;
  for (const auto& [limit, found] : joined_.highest_) {
    center::OutageFindings& findings = all[found.place];
    findings.set_key(found.key);
    findings.set_island(std::get<0>(limit));
    center::Violation& warning = *findings.add_warnings();
    warning.set_index(std::get<1>(limit));
    warning.set_value_pu(found.value_pu);
  }
  return all;
}

bool says_anything(const center::OutageFindings& findings) {
  center::OutageFindings bare;
  bare.set_key(findings.key());
  bare.set_island(findings.island());
  return findings.ByteSizeLong() > bare.ByteSizeLong();
}

}  // namespace tieline::solver
