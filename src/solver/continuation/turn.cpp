#include "solver/continuation/turn.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/continuation/constants.hpp"
#include "solver/continuation/jobs.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/stride.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

/// The two sides end no further apart than this, and than this share moves the voltages.
constexpr double widest_gap_pu = 0.009;
constexpr double widest_gap_share = 0.002;
/// Each is aimed this part of that from where the turn is expected.
constexpr double aimed_part = 0.38;
/// The furthest that it looks ahead in one step.
constexpr double longest_look_pu = 0.05;
constexpr double least_heading = 0.3;
constexpr int most_rounds = 10;
constexpr int most_parts = 4;

/// With no voltage held, the level can be so nearly free that a residual in another area turns the determinant's sign.
/// The curve is then all but vertical long before, or has not grown steeper as it does toward a nose. Voltages that
/// rise without bound count as a turn anyway.
bool may_be_rounding(const CheckedPoint& from, const CurveEnd& end) {
  return !end.last.any(&peer::PathAnswer::holds_voltage) &&
         voltage_range_of(end.last->at).max < continuation::highest_plausible_vm_pu &&
         from->top_speed() > std::min(continuation::vertical_speed, end.last->top_speed());
}

/// With fresh factors, and whole Jacobians of those parties.
Task<CheckedPoint> renewed(Coordinator& coordinator, CheckedPoint side, std::vector<bool> parties) {
  if (std::ranges::count(parties, true) == 0) {
    side.point = linearise(side->at, 0);
    co_return side;
  }
  co_return co_await coordinator.renew_factors(side.point, std::move(parties));
}

/// One step further, the curve leads forward again, or its plants do not settle.
Task<bool> may_come_forward(Coordinator& coordinator, CurvePoint beyond, bool asks_others) {
  const StepBounds bounds{-beyond->sign, continuation::longest_switchback};
  std::optional<LinearStep> step = step_from(std::move(beyond), Aim::onward, bounds);
  if (!step || step->point->sign == bounds.sign || !asks_others) {
    co_return !step || step->point->sign == bounds.sign;
  }
  const CurvePoint further = point_after(std::move(*step), 1, continuation::driver_refactor_distance);
  if (!further) {
    co_return false;
  }
  const CheckedPoint checked = co_await coordinator.check(further->at);
  co_return checked && checked->sign == bounds.sign;
}

/// Gives both sides anew, and sets what they show of the turn.
Task<std::vector<CheckedPoint>> renew_sides(Coordinator& coordinator, CurveEnd& turn) {
  const std::vector<bool> giving_way = parties_giving_way(*coordinator.parties(), turn.last);
  const Job<CheckedPoint> look_further = [&](Coordinator& each) -> Task<CheckedPoint> {
    turn.may_come_forward =
        co_await may_come_forward(each, turn.beyond.point, std::ranges::count(giving_way, true) > 0);
    co_return CheckedPoint{};
  };
  std::vector<Job<CheckedPoint>> jobs{[&](Coordinator& each) { return renewed(each, turn.last, giving_way); },
                                      [&](Coordinator& each) { return renewed(each, turn.beyond, giving_way); },
                                      look_further};
  const std::vector<CheckedPoint> sides = co_await in_parallel(coordinator, std::move(jobs));
  for (std::size_t party = 0; sides[0] && sides[1] && party < giving_way.size(); ++party) {
    const auto trend_at = [party](const CheckedPoint& side) { return side.others()[party]->answer.trend(); };
    turn.is_plain_elsewhere |= giving_way[party] && trend_at(sides[0]) == -2 && trend_at(sides[1]) > 0;
  }
  co_return sides;
}

bool keeps_its_signs(const CurveEnd& turn, std::span<const CheckedPoint> sides) {
  return sides[0] && sides[0]->sign == turn.last->sign && sides[1] && sides[1]->sign == turn.beyond->sign;
}

}  // namespace

bool may_lie_on_another_piece(const CheckedPoint& from, const CurveEnd& end) {
  constexpr double furthest_by_tangent = 4;
  const double explained_pu = furthest_by_tangent * from->top_speed() * (end.share() - from->at.parameter);
  const bool is_far = distance_between(from->at, end.last->at) > widest_gap_pu + explained_pu;
  return (!end.last.any(&peer::PathAnswer::holds_voltage) && end.beyond.any(&peer::PathAnswer::holds_voltage)) ||
         is_far;
}

Task<std::optional<CurveEnd>> review_turn(Coordinator& coordinator, CheckedPoint last_state, CurveEnd turn) {
  std::vector<CheckedPoint> sides = co_await renew_sides(coordinator, turn);
  if (keeps_its_signs(turn, sides)) {
    co_return turn;
  }
  // Mostly one side lay so near the nose that it has proved to be the other.
  TurnSearch search(nullptr, turn.approach ? turn.approach : last_state);
  search.take_all(sides);
  const bool is_found = co_await search.close_in(coordinator);
  if (!is_found || search.may_be_off_curve()) {
    co_return std::nullopt;
  }
  turn = search.end();
  sides = co_await renew_sides(coordinator, turn);
  co_return keeps_its_signs(turn, sides) ? std::optional(turn) : std::nullopt;
}

bool TurnSearch::take(CheckedPoint point) {
  // No link joins these points, so each must lie plainly ahead of the last, and not on another piece of the curve.
  const Linearisation& last = *end_.last.point;
  const bool is_beyond = point->sign != sign_;
  if (!(heading_toward(last, point->at) > least_heading) || turns_back(last, *point.point) != is_beyond ||
      !(distance_between(last.at, point->at) < 2 * continuation::longest_step) ||
      (!is_beyond && point->nearest_parameter() < end_.share() - continuation::doubtful_share)) {
    return false;
  }
  if (is_beyond) {
    end_.beyond = std::move(point);
  } else {
    earlier_ = std::exchange(end_.last, std::move(point)).point;
  }
  return true;
}

void TurnSearch::take_all(const std::vector<CheckedPoint>& points) {
  for (const CheckedPoint& point : points) {
    if (point && take(point) && point->sign != sign_) {
      break;
    }
  }
}

// Near the end of the outage, the gap must tell on which side of it the turn lies.
double TurnSearch::width() const {
  return std::min(widest_gap_pu, end_.last->top_speed() * std::min(widest_gap_share, (1 - end_.share()) / 2));
}

bool TurnSearch::is_found() const {
  if (!end_.beyond || !(distance_between(end_.last->at, end_.beyond->at) < width())) {
    return false;
  }
  const Position& beyond = end_.beyond->at;
  // The headroom may end between the two, where the curve bends away from a piece that only passes close by.
  const SlackRange& range = beyond.area.value().slack_range();
  const double share = distance_between(end_.last->at, beyond) / end_.last->top_speed();
  const double slack_ahead = end_.last->at.boundary.rbegin()[1] + share * end_.last->tangent.boundary.rbegin()[1];
  return turns_back(*end_.last.point, *end_.beyond.point) &&
         std::abs(beyond.parameter - end_.last->at.parameter) < continuation::last_state_clearance &&
         range.excess(beyond.boundary.rbegin()[1]) == 0 && range.excess(slack_ahead) == 0;
}

std::vector<CurvePoint> TurnSearch::trials() {
  const CurvePoint& last = end_.last.point;
  const CurvePoint& other = end_.beyond ? end_.beyond.point : earlier_;
  if (++rounds_ > most_rounds || !other || !(width() > continuation::same_place)) {
    return {};
  }
  const double gap = distance_between(last->at, other->at);
  const double ratio = last->top_speed() / other->top_speed();
  if (end_.beyond ? gap < width() || (has_corner_ && !(gap < 0.9 * last_gap_))
                  : !(ratio > 1) || std::exchange(tried_from_, last) == last) {
    return {};
  }
  const double turn = end_.beyond ? gap / (1 + ratio) : gap / (ratio - 1);
  std::vector<double> lengths{turn - aimed_part * width(), turn + aimed_part * width()};
  if (!end_.beyond && turn > 2 * width()) {
    lengths = {std::min(longest_look_pu, lengths.back())};
  } else if (end_.beyond && (gap > last_gap_ / 3 || has_corner_)) {
    has_corner_ = true;
    const int parts = std::min(most_parts, static_cast<int>(std::ceil(gap / (2 * aimed_part * width()))));
    lengths.clear();
    for (int part = 1; part < parts; ++part) {
      lengths.push_back(gap * part / parts);
    }
  }
  last_gap_ = end_.beyond ? gap : last_gap_;
  std::vector<CurvePoint> points;
  for (const double length : lengths) {
    const bool goes_back = end_.beyond && length > gap / 2;
    const StepBounds bounds{sign_, goes_back ? gap - length : length, 1 - continuation::doubtful_share};
    if (bounds.distance > (0.5 - aimed_part) * width()) {
      points.push_back(
          stride(goes_back ? other : last, goes_back ? Aim::back : Aim::onward, bounds, Role::side_of_turn));
    }
  }
  std::erase(points, nullptr);
  return points.empty() ? trials() : points;
}

bool TurnSearch::close_in_alone() {
  for (std::vector<CurvePoint> points = trials(); !points.empty(); points = trials()) {
    std::vector<CheckedPoint> unchecked;
    std::ranges::transform(points, std::back_inserter(unchecked),
                           [](CurvePoint each) { return CheckedPoint{std::move(each)}; });
    take_all(unchecked);
  }
  return is_found();
}

Task<bool> TurnSearch::close_in(Coordinator& coordinator) {
  for (std::vector<CurvePoint> points = trials(); !points.empty(); points = trials()) {
    std::vector<Job<CheckedPoint>> jobs;
    jobs.reserve(points.size());
    for (const CurvePoint& point : points) {
      jobs.emplace_back([&](Coordinator& each) {
        return confirm(each, point, sign_, 1 - continuation::doubtful_share, Role::side_of_turn);
      });
    }
    take_all(co_await in_parallel(coordinator, std::move(jobs)));
  }
  if (is_found() && (may_lie_on_another_piece(from_, end_) || may_be_rounding(from_, end_))) {
    may_be_off_curve_ = true;
  } else if (is_found()) {
    may_be_off_curve_ = co_await may_leave_before_turn(coordinator, from_, end_.beyond, end_.share());
  }
  co_return is_found();
}

}  // namespace tieline::solver
