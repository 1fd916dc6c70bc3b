#include "solver/continuation/base_findings.hpp"

#include <algorithm>

#include "solver/continuation/canonical_state.hpp"
#include "solver/continuation/method.hpp"

namespace tieline::solver {

double rank_as_base_case(const Candidate& candidate) {
  const float sag = sag_of(candidate.point);
  const double rank = rank_of(candidate);
  return sag > 0 ? std::min(rank, 1.0) - sag : rank;
}

bool has_sunk_past_headroom(const Candidate& root) {
  constexpr double deepest_sag_pu = 0.25;
  return root.reason == peer::REASON_SHORTFALL && sag_of(root.point) > deepest_sag_pu;
}

bool shows_nose(const Candidate& end) {
  return !end.is_root() && end.reason != peer::REASON_UNDETERMINED;
}

bool starts_steeply(const CheckedPoint& unloaded) {
  constexpr double least_move_pu = 0.15;
  return unloaded->top_speed() > least_move_pu;
}

bool is_overwhelmed(const CheckedPoint& unloaded, const Candidate& end) {
  constexpr double most_share = 0.1;
  return shows_nose(end) && end.margin < most_share && starts_steeply(unloaded);
}

bool ends_steeply(const Candidate& end) {
  return shows_nose(end) && end.point && end.point->top_speed() > continuation::steep_tangent;
}

}  // namespace tieline::solver
