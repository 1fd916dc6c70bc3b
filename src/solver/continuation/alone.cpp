#include "solver/continuation/alone.hpp"

#include <algorithm>

#include "solver/continuation/focus.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/turn.hpp"

namespace tieline::solver {
namespace {

/// The most that the X-nodes move up to a quiet turn, and as a part of the move of the bus that gives way.
constexpr double quiet_move_pu = 0.003;
constexpr double quiet_part = 0.2;
/// The question tells the other areas no more of the owner's move than that of a link does.
constexpr double longest_told_move_pu = 0.02;

bool hardly_moves_x_nodes(const Position& from, const Position& to) {
  return x_node_move(from, to) < quiet_move_pu;
}

/// The state of `point`, which is of the same buses, with the equivalents and the far buses of `other`.
CurvePoint in_equations_of(const Linearisation& other, const Linearisation& point) {
  const Interior& area = point.at.area.value();
  Position position{other.at.area.value().moved_to(area.state(), area.ramp()), point.at.boundary, point.at.parameter,
                    other.at.condition};
  position.area->refactor_from(area);
  return std::make_shared<const Linearisation>(std::move(position));
}

/// By the secant method or, where a limit may lead the curve away, from one limit to the next.
Task<CurveEnd> turn_after(Coordinator& coordinator, CheckedPoint from, CurveEnd expected) {
  std::vector<Job<CheckedPoint>> jobs;
  for (const CheckedPoint& side : {expected.last, expected.beyond}) {
    jobs.emplace_back([&from, side](Coordinator& each) {
      return confirm(each, in_equations_of(*from.point, *side.point), from->sign, 1 - continuation::doubtful_share,
                     Role::side_of_turn);
    });
  }
  TurnSearch search(nullptr, from);
  search.take_all(co_await in_parallel(coordinator, std::move(jobs)));
  const bool is_found = co_await search.close_in(coordinator);
  if (is_found && !search.may_be_off_curve()) {
    if (const std::optional<CurveEnd> turn = co_await review_turn(coordinator, from, search.end())) {
      co_return *turn;
    }
  }
  coordinator.ask_for_exact_jacobians();
  const double until = std::min(1.0, from->at.parameter + continuation::margin_accuracy);
  const Stretch way = co_await follow_in_lockstep(coordinator, from, outage_tolerance, until);
  const auto is_near = [&](const CheckedPoint& point) { return hardly_moves_x_nodes(from->at, point->at); };
  if (!way.end.beyond || !std::ranges::all_of(way.passed, is_near)) {
    co_return CurveEnd{};
  }
  const std::optional<CurveEnd> turn = co_await review_turn(coordinator, from, way.end);
  co_return turn.value_or(CurveEnd{});
}

}  // namespace

CurvePoint with_condition(const CurvePoint& point, std::shared_ptr<const BoundaryCondition> condition) {
  Position position = point->at;
  position.condition = std::move(condition);
  return std::make_shared<const Linearisation>(std::move(position));
}

CheckedPoint alone(const CheckedPoint& point) {
  auto same = std::make_shared<Linearisation>(*point.point);
  same->at.condition = equivalents_at(point->at).assumed();
  return {std::move(same), point.own};
}

bool is_alone(const CheckedPoint& point) {
  return equivalents_at(point->at).is_assumed();
}

// On a flat curve, a neighbour's plant can hold the X-nodes still and yet decide the turn.
bool is_quiet(const Linearisation& last_state, const CurveEnd& turn) {
  if (!turn.beyond) {
    return false;
  }
  const Position& beyond = turn.beyond->at;
  return turn.last->top_speed() > continuation::steep_tangent && hardly_moves_x_nodes(last_state.at, beyond) &&
         x_node_move(last_state.at, beyond) < quiet_part * distance_between(last_state.at, beyond) &&
         turn.share() < 1 - continuation::last_state_clearance &&
         std::ranges::count(beyond.area.value().state().modes, Mode::holding) > 0;
}

Task<CurveEnd> find_quiet_turn(Coordinator& coordinator, CheckedPoint last_state, CurveEnd expected) {
  Coordinator apart = coordinator;
  const CheckedPoint whole = alone(last_state);
  CheckedPoint from{near_part_of(whole.point, vicinity_of(*expected.last.point)), whole.own};
  CurveEnd turn = co_await turn_after(apart, from, expected);
  if (turn.beyond && !is_linear_outside(*whole.point, *turn.beyond.point)) {
    expected = {{whole_of(turn.last.point)}, {whole_of(turn.beyond.point)}};
    from = whole;
    turn = co_await turn_after(apart, from, expected);
  }
  if (!is_quiet(*from.point, turn)) {
    co_return CurveEnd{};
  }
  std::vector<double> step = turn.beyond->at.boundary;
  std::ranges::transform(step, last_state->at.boundary, step.begin(), std::minus{});
  const double allowed_pu =
      quiet_part / 2 * std::min(longest_told_move_pu, distance_between(from->at, turn.beyond->at));
  const bool switches = co_await passes_limits_elsewhere(coordinator, last_state, step, allowed_pu);
  co_return switches ? CurveEnd{} : turn;
}

Task<bool> leads_to_turn_alone(Coordinator& coordinator, CheckedPoint last_state, CurveEnd turn) {
  constexpr double same_turn_share = 0.002;
  if (last_state.others().empty() || is_felt_elsewhere(last_state->at, turn.beyond->at) ||
      !turn.last.own.holds_voltage()) {
    co_return false;
  }
  Coordinator apart = coordinator;
  const double until = std::min(1.0, turn.share() + continuation::last_state_clearance);
  const Stretch way = co_await follow_in_lockstep(apart, alone(last_state), outage_tolerance, until);
  const auto is_felt = [&](const CheckedPoint& point) { return is_felt_elsewhere(last_state->at, point->at); };
  if (!way.end.beyond || std::abs(way.end.share() - turn.share()) > same_turn_share ||
      distance_between(way.end.last->at, turn.last->at) > continuation::nose_width ||
      std::ranges::any_of(way.passed, is_felt)) {
    co_return false;
  }
  const bool may_leave = co_await may_leave_elsewhere(coordinator, last_state, turn.beyond, turn.share());
  co_return !may_leave;
}

Task<CurveEnd> checked_by_all(Coordinator& coordinator, CheckedPoint last_state, CurveEnd turn) {
  std::vector<Job<CheckedPoint>> jobs;
  for (const CheckedPoint& side : {turn.last, turn.beyond}) {
    jobs.emplace_back([&last_state, side](Coordinator& each) {
      Position position = linearise(whole_of(side.point)->at, 0)->at;
      position.condition = last_state->at.condition;
      return each.check(std::move(position));
    });
  }
  const std::vector<CheckedPoint> sides = co_await in_parallel(coordinator, std::move(jobs));
  if (!sides[0] || !sides[1] || sides[0]->sign != turn.last->sign || sides[1]->sign != turn.beyond->sign) {
    co_return CurveEnd{};
  }
  turn.last = sides[0];
  turn.beyond = sides[1];
  co_return turn;
}

}  // namespace tieline::solver
