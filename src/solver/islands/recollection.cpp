#include "solver/islands/recollection.hpp"

#include <algorithm>
#include <cmath>

namespace tieline::solver {
namespace {

/// Voltages run away inside the owner's area, and the ties feel nothing of it. Where a plant's limit ends the curve,
/// they do not run.
bool is_local_nose(const Linearisation& last) {
  constexpr double least_speed = 0.5;  // In pu for the whole outage.
  constexpr double most_tie_speed = 1e-3;
  const std::vector<double>& tangent = last.tangent.boundary;
  return last.top_speed() > least_speed &&
         std::all_of(tangent.begin(), tangent.end() - 2, [](double speed) { return std::abs(speed) < most_tie_speed; });
}

}  // namespace

bool guesses_slack_ties(const OwnerView& view, const Island& main, const std::set<CenterId>& absent) {
  const auto may_carry = [&](const peer::Half& half) {
    return half.reaches_unit() && main.live_ties.contains(half.id());
  };
  return std::ranges::any_of(absent, [&](CenterId center) {
    const auto equivalent = view.equivalents.find(center);
    return equivalent != view.equivalents.end() && main.scopes.at(center).takes_slack() &&
           !equivalent->second.scope().takes_slack() &&
           std::ranges::count_if(equivalent->second.outline().halves(), may_carry) > 1;
  });
}

bool may_be_invented(const Island& main, const Linearisation* last, const std::set<CenterId>& absent) {
  return std::ranges::any_of(absent, [&](CenterId center) {
    const auto scope = main.scopes.find(center);
    return scope != main.scopes.end() && (last == nullptr ? scope->second.has_whole_island() : !is_local_nose(*last));
  });
}

}  // namespace tieline::solver
