#include "solver/islands/recollection.hpp"

#include <algorithm>
#include <cmath>

namespace tieline::solver {
namespace {

/// Voltages run away inside the owner's area, and that center's ties feel next to nothing of it. Where a plant's limit
/// ends the curve, they do not run.
bool is_nose_without(CenterId center, const OwnerView& view, const Island& main, const Linearisation& last) {
  constexpr double least_speed = 0.5;  // In pu for the whole outage.
  constexpr double most_share_at_ties = 0.01;
  const std::vector<double>& tangent = last.tangent.boundary;
  std::vector<double> turns;
  double speed = 0;
  for (const std::size_t place : view.interconnection->parts.at(center).x_nodes) {
    if (main.live_ties.contains(raw(view.interconnection->x_nodes[place].id))) {
      turns.push_back(tangent[2 * place]);
      speed = std::max(speed, std::abs(tangent[2 * place + 1]));
    }
  }
  return turns.empty() ||
         (last.top_speed() > least_speed &&
          std::max(speed, std::ranges::max(turns) - std::ranges::min(turns)) < most_share_at_ties * last.top_speed());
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

bool may_be_invented(const OwnerView& view, const Island& main, const Linearisation* last,
                     const std::set<CenterId>& absent) {
  return std::ranges::any_of(absent, [&](CenterId center) {
    const auto scope = main.scopes.find(center);
    return scope != main.scopes.end() &&
           (last == nullptr ? scope->second.has_whole_island() : !is_nose_without(center, view, main, *last));
  });
}

}  // namespace tieline::solver
