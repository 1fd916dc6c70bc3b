#include "solver/continuation/short_steps.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/area_path.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// Twice as much leaps over one turn in six.
constexpr double reach_pu = 0.01;
constexpr int most_exchanges = 40;

/// The driver's own area follows its curve to the new boundary, as the others will, and so switches its plants.
bool move_own_area(const Interior& from, Position& next) {
  peer::Move move;
  const std::vector<double> boundary = next.own_part(next.boundary);
  move.mutable_boundary()->Assign(boundary.begin(), boundary.end());
  move.mutable_slack_range()->set_least(from.slack_range().least);
  move.mutable_slack_range()->set_most(from.slack_range().most);
  PathPoint moved = PathPoint{from}.after(move, !from.problem().stated_modes.empty());
  next.area = std::move(moved.area);
  return !moved.answer.failed();
}

}  // namespace

Task<Candidate> solve_in_short_steps(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance) {
  coordinator.set_budget(coordinator.exchanges() + most_exchanges);
  const int forward = start ? start->sign : 0;
  for (CheckedPoint here = std::move(start); here && std::isfinite(here->distance);) {
    if (tolerance.is_met_at(here)) {
      co_return candidate_at_root(std::move(here));
    }
    const double part = reach_pu / here->length_of(0);
    const double length = here->sign == forward ? std::min(1.0, part) : -part;
    Position next = here->after(0, length);
    if (!std::isfinite(length) || (next.area && !move_own_area(here->at.area.value(), next)) || !evaluate(next)) {
      break;
    }
    here = co_await coordinator.check(std::move(next));
  }
  co_return Candidate{};
}

}  // namespace tieline::solver
