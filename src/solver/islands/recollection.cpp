#include "solver/islands/recollection.hpp"

#include <algorithm>
#include <cmath>

namespace tieline::solver {
namespace {

/// The share of an outage by which its margin may be wrong, for each radian or pu that a stand-in has moved.
constexpr double doubt_by_move = 5;
/// A move that may take a plant off its reactive limit, so that it holds its voltage again.
constexpr double least_move = 1e-3;

/// A lost tie has no voltage to read, so its flow gives the angle by which that end has swung.
double move_of(const OwnerView& view, const Island& main, std::span<const double> boundary, double share,
               CenterId center) {
  const BoundaryPart& part = view.interconnection->parts.at(center);
  const peer::Equivalent& equivalent = view.equivalents.at(center);
  double move = equivalent.move_by_slack() * std::abs(boundary.rbegin()[1] - equivalent.slack());
  std::vector<double> turns_rad;
  for (int half = 0; half < std::ssize(part.x_nodes); ++half) {
    const std::size_t place = part.x_nodes[half];
    if (const Interconnection::XNode& before = view.interconnection->x_nodes[place];
        main.live_ties.contains(raw(before.id))) {
      turns_rad.push_back(boundary[2 * place] - before.va);
      move = std::max(move, std::abs(boundary[2 * place + 1] - before.vm));
    } else if (const double stiffness = std::abs(part.jacobian[2 * half][2 * half]); stiffness > 0) {
      move = std::max(move, share * std::hypot(equivalent.flows(2 * half), equivalent.flows(2 * half + 1)) / stiffness);
    }
  }
  return turns_rad.empty() ? 0 : std::max(move, std::ranges::max(turns_rad) - std::ranges::min(turns_rad));
}

bool borders_owner(const OwnerView& view, CenterId center) {
  const PerCenter<BoundaryPart>& parts = view.interconnection->parts;
  const std::vector<int>& own = parts.at(view.area->base()->solver->center()).x_nodes;
  return std::ranges::find_first_of(own, parts.at(center).x_nodes) != own.end();
}

/// Voltages run away inside the owner's area, and the ties feel nothing of it. Where a plant's limit ends the curve,
/// they do not run.
bool is_local_nose(const Linearisation& last) {
  constexpr double least_speed = 0.5;  // In pu for the whole outage.
  const std::vector<double>& tangent = last.tangent.boundary;
  return last.top_speed() > least_speed &&
         std::all_of(tangent.begin(), tangent.end() - 2, [](double speed) { return std::abs(speed) < least_move; });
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

bool may_be_invented(const OwnerView& view, const Island& main, const Linearisation* last, double share,
                     const std::set<CenterId>& absent) {
  return std::ranges::any_of(absent, [&](CenterId center) {
    const auto scope = main.scopes.find(center);
    if (scope == main.scopes.end()) {
      return false;
    }
    if (last == nullptr) {
      return scope->second.has_whole_island();
    }
    const double move = move_of(view, main, last->at.boundary, share, center);
    const peer::Equivalent& equivalent = view.equivalents.at(center);
    const bool may_begin_to_hold =
        !equivalent.holds_voltage() && std::ranges::any_of(equivalent.outline().halves(), &peer::Half::reaches_unit);
    return share + doubt_by_move * move > 1 ||
           (may_begin_to_hold && (move > least_move || (borders_owner(view, center) && !is_local_nose(*last))));
  });
}

}  // namespace tieline::solver
