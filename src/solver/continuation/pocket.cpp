#include "solver/continuation/pocket.hpp"

#include <algorithm>

#include "solver/constants.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

/// While no X-node moves further, the equivalents are as good as an exchange.
constexpr double still_border_pu = 0.02;
constexpr int most_steps = 30;

/// At a limit, a plant in the pocket could take its voltage up again, and so give a root that these steps never meet.
bool lifts_plant_at_limit(const Interior& root, const Interior& lifted, double lift_pu) {
  for (Node bus = 0; bus < root.network().bus_count(); ++bus) {
    const Plant& plant = root.network().buses[bus].plant;
    if (plant.regulates && plant.q_min < plant.q_max && lifted.state().vm[bus] - root.state().vm[bus] > lift_pu / 2) {
      return true;
    }
  }
  return false;
}

bool comes_back(const Position& root, peer::NewtonStep step) {
  const std::vector<double> rises = root.own_part({step.rises().data(), step.rises().data() + step.rises_size()});
  step.mutable_rises()->Assign(rises.begin(), rises.end());
  Position position = root;
  lift(position.area.value(), step);
  if (lifts_plant_at_limit(root.area.value(), position.area.value(), step.lift())) {
    return false;
  }
  for (int steps = 0; steps < most_steps && evaluate(position); ++steps) {
    if (distance_between(position, root) < continuation::same_place) {
      return true;
    }
    position.area.value().drop_tangent();
    const Linearisation point(std::move(position));
    position = point.after(0, std::min(1.0, 2 * continuation::longest_step / point.length_of(0)));
    if (!(x_node_distance(position.boundary, root.boundary) < still_border_pu)) {
      break;
    }
  }
  return false;
}

}  // namespace

bool is_twinless_pocket(const Verdict& lower) {
  return may_be_twinless(lower) && !lower.falls_in_another_area &&
         std::ranges::all_of(lifts_of(lower), [&](const auto& step) { return comes_back(lower.point->at, step); });
}

}  // namespace tieline::solver
