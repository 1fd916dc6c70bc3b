#include "solver/continuation/suspects.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/constants.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// The areas whose ties the snapshot moves most, against the state that the path starts from: in active power alone for
/// a shortfall.
std::vector<CenterId> most_changed(const Parties& parties, const CheckedPoint& start, bool is_shortfall) {
  std::vector<double> changes;
  for (const auto& area : start.others()) {
    Complex sum;
    for (int row = 0; row < area->answer.by_share_size(); row += 2) {
      sum += Complex(area->answer.by_share(row), area->answer.by_share(row + 1));
    }
    changes.push_back(is_shortfall ? std::abs(sum.real()) : std::abs(sum));
  }
  const double least = changes.empty() ? 0 : continuation::giving_way_share * std::ranges::max(changes);
  std::vector<CenterId> centers;
  for (std::size_t party = 0; party < changes.size(); ++party) {
    if (changes[party] >= least) {
      centers.push_back(parties.others[party].center);
    }
  }
  return centers;
}

}  // namespace

Candidate refusal_at(const Parties& parties, const CheckedPoint& origin, bool is_shortfall,
                     const std::vector<CenterId>& folded) {
  Candidate candidate{is_shortfall ? peer::REASON_SHORTFALL : peer::REASON_DIVERGED};
  if (origin) {
    candidate.suspects = most_changed(parties, origin, is_shortfall);
  }
  if (!is_shortfall && !folded.empty()) {
    // An area may also fold because its neighbour drags it down, so those whose own data moved come first.
    std::erase_if(candidate.suspects, [&](CenterId center) { return std::ranges::count(folded, center) == 0; });
    candidate.suspects = candidate.suspects.empty() ? folded : candidate.suspects;
    sort_unique(candidate.suspects);
  }
  return candidate;
}

}  // namespace tieline::solver
