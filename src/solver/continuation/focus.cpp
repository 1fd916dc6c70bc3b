#include "solver/continuation/focus.hpp"

#include <algorithm>

#include "solver/area/near_nose.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// A vicinity costs as much to make as three linearisations of the whole area. It is not worth that if it has more than
/// this part of the buses, or for a shorter plan than the second, which has one waypoint.
constexpr double largest_part = 0.4;
constexpr double shortest_plan_pu = 0.04;
/// It is drawn by the first tangent, as far as this move, and again from a plan that has left it.
constexpr double longest_move_pu = 0.3;
constexpr Reach first_reach{.move_pu = 0.0005, .overstep = 16};
constexpr Reach later_reach{.move_pu = 0.002, .overstep = 6};
constexpr int most_widenings = 3;
/// Beyond this, the far buses are not taken for linear.
constexpr Reach linear_reach{.move_pu = 0.015, .overstep = 1.5};

std::vector<Pair> step_between(const Linearisation& from, const Linearisation& to) {
  const State& first = from.at.area.value().state();
  const State& last = to.at.area.value().state();
  std::vector<Pair> step(first.vm.size());
  for (std::size_t node = 0; node < step.size(); ++node) {
    step[node] = {last.va[node] - first.va[node], last.vm[node] - first.vm[node]};
  }
  return step;
}

std::vector<Node> nodes_reached_between(const Linearisation& from, const Linearisation& to, Reach reach) {
  const Interior& area = from.at.area.value();
  std::vector<Node> nodes = nodes_reached(area, step_between(from, to), to.at.parameter - from.at.parameter, reach);
  for (const auto& [bus, end_coupling, load, plant] : area.packed().regulators) {
    if (area.state().modes[bus] != to.at.area->state().modes[bus] && plant.q_min < plant.q_max) {
      nodes.push_back(bus);
    }
  }
  return nodes;
}

std::vector<Node> nodes_reached_along(const Linearisation& point, double share_step, Reach reach) {
  return nodes_reached(point.at.area.value(), point.node_step(share_step, 1), share_step, reach);
}

/// `part` is of a vicinity, whose equations were taken at `whole`.
std::vector<Node> nodes_reached_at(const Position& part, const Linearisation& whole, Reach reach) {
  const Interior& area = part.area.value();
  return nodes_reached(whole.at.area.value(), area.problem().far->vicinity->whole_step(area),
                       part.parameter - whole.at.parameter, reach);
}

/// By its furthest point, and by what a span will ask of its last waypoint.
std::vector<Node> nodes_reached_by(const Plan& plan, const Linearisation& whole, Reach reach) {
  const Linearisation& last = plan.waypoints.empty() ? *plan.from : *plan.waypoints.back();
  const Linearisation* beyond = plan.turn.beyond.point.get();
  std::vector<Node> nodes = nodes_reached_at((beyond != nullptr ? *beyond : last).at, whole, reach);
  const Reach by_tangents{linear_reach.move_pu, reach.overstep};
  for (const std::vector<Node>& more :
       {nodes_reached_at(last.after(-share_back(*plan.from, last), 1), whole, by_tangents),
        nodes_reached_along(whole, last.at.parameter - whole.at.parameter, by_tangents)}) {
    nodes.insert(nodes.end(), more.begin(), more.end());
  }
  return nodes;
}

}  // namespace

const Vicinity* vicinity_of(const Linearisation& point) {
  const std::shared_ptr<const FarBuses>& far = point.at.area.value().problem().far;
  return far ? far->vicinity.get() : nullptr;
}

CurvePoint near_part_of(const CurvePoint& whole, const Vicinity* vicinity) {
  if (vicinity == nullptr) {
    return whole;
  }
  const Position& at = whole->at;
  return std::make_shared<const Linearisation>(
      Position{vicinity->part_of(at.area.value()), at.boundary, at.parameter, at.condition});
}

CurvePoint whole_of(const CurvePoint& point) {
  if (!point || vicinity_of(*point) == nullptr) {
    return point;
  }
  const Position& at = point->at;
  return std::make_shared<const Linearisation>(
      Position{vicinity_of(*point)->whole_of(at.area.value()), at.boundary, at.parameter, at.condition});
}

bool is_linear_outside(const Vicinity& vicinity, const Linearisation& from, const Linearisation& to) {
  const double back = share_back(from, to);
  return vicinity.contains(nodes_reached_between(from, to, linear_reach)) &&
         vicinity.contains(nodes_reached_along(from, to.at.parameter - from.at.parameter, linear_reach)) &&
         vicinity.contains(nodes_reached_along(to, -back, {linear_reach.move_pu, 1}));
}

bool is_linear_outside(const Linearisation& whole, const Linearisation& point) {
  const Vicinity* vicinity = vicinity_of(point);
  return vicinity == nullptr || vicinity->contains(nodes_reached_at(point.at, whole, linear_reach));
}

Focus::Focus(CurvePoint start) {
  const Interior& area = start->at.area.value();
  const Problem& problem = area.problem();
  if (!is_modest(area.network()) && area.ramp() == 0 && area.state().vm == problem.start.vm &&
      !problem.relief.empty() && !problem.ramped && !problem.far) {
    start_ = std::move(start);
  }
}

void Focus::widen(std::span<const Node> nodes) {
  const Interior& start = start_->at.area.value();
  if (!vicinity_) {
    std::ranges::transform(weak_buses_of(start), std::back_inserter(reached_), &WeakBuses::Bus::node);
  }
  reached_.insert(reached_.end(), nodes.begin(), nodes.end());
  vicinity_ = Vicinity::around(start, reached_, largest_part);
  start_ = vicinity_ ? start_ : nullptr;
}

CurvePoint Focus::near(const CurvePoint& whole) const {
  const bool serves =
      vicinity_ &&
      (whole == start_ || vicinity_->contains(nodes_reached_between(*start_, *whole, {linear_reach.move_pu, 1})));
  return near_part_of(whole, serves ? vicinity_.get() : nullptr);
}

Plan Focus::plan(const CurvePoint& from, double until, double widest_share) {
  const double rest = until - from->at.parameter;
  if (start_ && !vicinity_ && from == start_ && from->length_of(rest) > shortest_plan_pu) {
    widen(nodes_reached_along(*from, std::min(rest, longest_move_pu / from->top_speed()), first_reach));
  }
  for (int widenings = 0; vicinity_; ++widenings) {
    const CurvePoint near_from = near(from);
    if (near_from == from) {
      break;
    }
    Plan plan = plan_curve(near_from, until, widest_share);
    if (vicinity_->contains(nodes_reached_by(plan, *from, linear_reach))) {
      return plan;
    }
    if (widenings == most_widenings) {
      break;
    }
    widen(nodes_reached_by(plan, *from, later_reach));
  }
  return plan_curve(from, until, widest_share);
}

}  // namespace tieline::solver
