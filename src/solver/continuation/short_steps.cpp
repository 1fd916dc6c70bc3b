#include "solver/continuation/short_steps.hpp"

#include <algorithm>
#include <cmath>

#include "solver/algebra/vectors.hpp"
#include "solver/continuation/area_path.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// Twice as much leaps over one turn in six.
constexpr double longest_reach_pu = 0.01;
/// Two steps whose cosine is below minus this halve the reach. It grows again more slowly, so that a cycle shrinks.
constexpr double least_reversal = 0.5;
constexpr double regrowth = 1.25;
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
  coordinator.stop_at_set_points();
  double reach_pu = longest_reach_pu;
  std::vector<double> last_step;
  for (CheckedPoint here = std::move(start); here && std::isfinite(here->distance);) {
    if (tolerance.is_met_at(here)) {
      co_return candidate_at_root(std::move(here));
    }
    const double sense = here->sign == forward ? 1 : -1;
    // A plant beside a stiff tie can cross its whole range within a step, and the next then leads back.
    std::vector<double> step = here->corrector.coordinates;
    std::ranges::transform(step, step.begin(), [=](double each) { return sense * each; });
    if (!last_step.empty() &&
        dot(step, last_step) < -least_reversal * std::sqrt(dot(step, step) * dot(last_step, last_step))) {
      reach_pu /= 2;
    } else {
      reach_pu = std::min(regrowth * reach_pu, longest_reach_pu);
    }
    last_step = std::move(step);
    const double part = reach_pu / here->length_of(0);
    const double length = sense > 0 ? std::min(1.0, part) : -part;
    Position next = here->after(0, length);
    if (!std::isfinite(length) || (next.area && !move_own_area(here->at.area.value(), next)) || !evaluate(next)) {
      break;
    }
    here = co_await coordinator.check(std::move(next));
  }
  co_return Candidate{};
}

}  // namespace tieline::solver
