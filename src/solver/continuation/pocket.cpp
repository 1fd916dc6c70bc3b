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

bool comes_back(const Position& root, peer::NewtonStep step, bool divided) {
  const std::vector<double> rises = root.own_part({step.rises().data(), step.rises().data() + step.rises_size()});
  step.mutable_rises()->Assign(rises.begin(), rises.end());
  Position position = root;
  lift(position.area.value(), step);
  for (int steps = 0; steps < most_steps && evaluate(position); ++steps) {
    if (distance_between(position, root) < continuation::same_place) {
      return true;
    }
    position.area.value().refactor(divided);
    const Linearisation point(std::move(position));
    if (point.length_of(0) < continuation::same_place && is_out_of_reach(point.at)) {
      return true;
    }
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
         std::ranges::all_of(lifts_of(lower, true), [&](const auto& step) {
           return comes_back(lower.point->at, step, true) && comes_back(lower.point->at, step, false);
         });
}

}  // namespace tieline::solver
