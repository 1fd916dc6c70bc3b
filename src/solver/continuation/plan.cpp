#include "solver/continuation/plan.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/turn.hpp"

namespace tieline::solver {
namespace {

/// A step is aimed at the first part of the miss that a link allows, and taken again above the second.
constexpr double aimed_bend = 0.72;
constexpr double largest_bend = 0.93;
/// Where the X-nodes move too, the other areas add a bend that the owner cannot see: up to this part of its own, and by
/// themselves all that a link allows at a move of the second. A link that fails costs three exchanges.
constexpr double most_added_bend = 0.6;
constexpr double bending_x_node_move_pu = 0.06;
/// A goal that lies within the second is tried at once.
constexpr double first_reach_pu = 0.035;
constexpr double longest_first_reach_pu = 0.06;
/// A plan looks for the turn within this share of a nose that a tangent of this speed foretells.
constexpr double near_nose_share = 0.03;
constexpr double steep_tangent = 0.5;
/// Its last waypoint is aimed this far before a turn, and lies no nearer than the second.
constexpr double aimed_clearance = 1.5 * continuation::last_state_clearance;
constexpr double least_clearance = continuation::last_state_clearance / 2;
constexpr int most_legs = 32;

/// Of the next step, after one that `moved` so far with that bend, while the tangent grew by that factor.
double reach_after(double reach, double moved, double bend, double growth) {
  const double fitting = moved * std::clamp(std::sqrt(aimed_bend / bend), 0.25, 2.0);
  if (!(bend < largest_bend)) {
    return std::min(fitting, aimed_bend * std::min(moved, reach));
  }
  const double onward =
      (bend < aimed_bend ? std::max(fitting, reach) : fitting) / std::sqrt(std::clamp(growth, 1.0, 1.6));
  return std::min(continuation::longest_step, onward);
}

class Planner {
 public:
  Planner(CurvePoint from, double until, double widest_share)
      : from_(std::move(from)), until_(until), widest_share_(widest_share) {
    if (from_->length_of(until - from_->at.parameter) < longest_first_reach_pu) {
      reach_ = longest_first_reach_pu;
    }
  }

  Plan run() {
    for (int legs = 0; legs < most_legs; ++legs) {
      const CurvePoint here = plan_.waypoints.empty() ? from_ : plan_.waypoints.back();
      const double share = here->at.parameter;
      if (share >= until_ || (plan_.turn.beyond && share > plan_.turn.share() - near_nose_share)) {
        return plan_;
      }
      plan_.is_lost = reach_ < continuation::shortest_radius;
      if (plan_.is_lost || x_node_distance(from_->at.boundary, here->at.boundary) > continuation::longest_step) {
        break;
      }
      advance(here);
    }
    plan_.turn = {};
    return plan_;
  }

 private:
  void advance(const CurvePoint& here) {
    const double share = here->at.parameter;
    const CurvePoint before = plan_.waypoints.size() > 1 ? plan_.waypoints.rbegin()[1] : from_;
    // Limits make a flat tangent grow too.
    const double nose = !plan_.turn.beyond && here->top_speed() > steep_tangent
                            ? nose_ahead(*before, *here)
                            : std::numeric_limits<double>::infinity();
    const bool is_near_nose = nose < std::min(until_, share + near_nose_share);
    if (is_near_nose && share >= searched_until_ && finds_turn({before, {here}})) {
      return;
    }
    const double goal = until_ - share < 1.25 * widest_share_ ? until_ : share + widest_share_;
    take_leg(here, nose < goal && !is_near_nose ? nose - aimed_clearance : goal);
  }

  void take_leg(const CurvePoint& here, double goal) {
    const CurvePoint next = stride(here, Aim::onward, {here->sign, reach_, goal}, Role::planned);
    if (next && next->sign != here->sign && !plan_.turn.beyond) {
      TurnSearch search(nullptr, {here});
      search.take_all({{next}});
      if (finds_turn(search)) {
        return;
      }
    }
    if (!next || next->sign != here->sign || next->at.parameter <= here->at.parameter) {
      reach_ = std::min(reach_, here->length_of(goal - here->at.parameter)) / 4;
      return;
    }
    const double moved = distance_between(here->at, next->at);
    const double outside = x_node_distance(here->at.boundary, next->at.boundary);
    const double added = std::min(most_added_bend, 2 * outside / std::max(moved, continuation::same_place));
    const double bend = own_bend_between(*here, *next) * (1 + added) + std::pow(outside / bending_x_node_move_pu, 2);
    reach_ = reach_after(reach_, moved, bend, next->top_speed() / here->top_speed());
    if (bend < largest_bend) {
      plan_.waypoints.push_back(next);
    }
  }

  bool finds_turn(TurnSearch search) {
    const bool is_found = search.close_in_alone();
    searched_until_ = search.end().share();
    if (is_found) {
      plan_.turn = search.end();
      until_ = std::min(until_, searched_until_ - aimed_clearance);
      std::erase_if(plan_.waypoints,
                    [this](const CurvePoint& each) { return each->at.parameter > searched_until_ - least_clearance; });
    }
    return is_found;
  }

  CurvePoint from_;
  double until_;
  double widest_share_;
  double reach_ = first_reach_pu;
  double searched_until_ = 0;  ///< For a turn.
  Plan plan_;
};

}  // namespace

double nose_ahead(const Linearisation& before, const Linearisation& here) {
  const double growth = std::pow(here.top_speed() / before.top_speed(), 2) - 1;
  return growth > 0 ? here.at.parameter + (here.at.parameter - before.at.parameter) / growth
                    : std::numeric_limits<double>::infinity();
}

double spread_of(std::span<const double> step) {
  std::vector<double> turns{0};
  double moved_pu = 0;
  for (std::size_t row = 0; row + 2 < step.size(); row += 2) {
    turns.push_back(step[row] - step[0]);
    moved_pu = std::max(moved_pu, std::abs(step[row + 1]));
  }
  const auto [least, most] = std::ranges::minmax(turns);
  return std::max(moved_pu, continuation::angle_weight * (most - least));
}

double move_at(std::span<const int> x_nodes, const Position& from, const Position& to) {
  std::vector<double> step = part_of(to.boundary, x_nodes);
  std::ranges::transform(step, part_of(from.boundary, x_nodes), step.begin(), std::minus{});
  return spread_of(step);
}

double x_node_move(const Position& from, const Position& to) {
  return std::max(x_node_distance(from.boundary, to.boundary), move_at(from.condition->own_x_nodes(), from, to));
}

bool is_felt_elsewhere(const Position& from, const Position& to) {
  return x_node_move(from, to) > unfelt_move_pu;
}

Plan plan_curve(const CurvePoint& from, double until, double widest_share) {
  Plan plan = Planner(from, until, widest_share).run();
  plan.from = from;
  return plan;
}

}  // namespace tieline::solver
