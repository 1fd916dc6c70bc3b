#include "round/batch_results.hpp"

#include <algorithm>
#include <set>

#include "round/manifests.hpp"
#include "solver/results/results.hpp"

namespace tieline::round {

BatchResults::Merged BatchResults::merge() const {
  Merged all{merged(parts_)};
  if (hard_parts_.empty()) {
    return all;
  }
  std::set<std::uint64_t> on_fast_path;
  for (const peer::OutageResult& outage : all.manifest.outages()) {
    on_fast_path.insert(outage.key());
  }
  const auto is_second = [&](const peer::OutageResult& outage) { return on_fast_path.contains(outage.key()); };
  const int first_hard = all.manifest.outages_size();
  std::vector<HardPart> longest_first = hard_parts_;
  std::ranges::stable_sort(longest_first, std::greater{}, &HardPart::took);
  for (const auto& [part, took] : longest_first) {
    solver::merge(all.manifest, std::ranges::any_of(part->outages(), is_second) ? without(*part, on_fast_path) : *part);
  }
  for (int position = first_hard; position < all.manifest.outages_size(); ++position) {
    all.hard.push_back(all.manifest.outages(position).key());
  }
  return all;
}

}  // namespace tieline::round
