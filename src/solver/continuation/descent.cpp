#include "solver/continuation/descent.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "solver/continuation/alone.hpp"
#include "solver/continuation/focus.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

/// A step moves a voltage by this much, and is aimed to end that part of its length from the curve.
constexpr double shortest_reach_pu = 0.01;
constexpr double longest_reach_pu = 0.08;
constexpr double aimed_miss = 0.3;
/// On a flat curve it is shorter, and covers no more of the outage than this.
constexpr double longest_share = 0.3;
/// Where the voltages move faster than this, a step hardly changes the share, and the first may be longer.
constexpr double steep_speed = 1;
constexpr double first_steep_reach_pu = 0.03;
/// Where many plants switch at once, steps may go round in a circle. They are then cut to this part, a few times.
constexpr double cut_part = 0.4;
constexpr int most_cuts = 3;
constexpr int most_corrections = 3;
constexpr int most_exchanges = 24;

/// A curve that is going back has collapsed at this share, unless it is still as short as a switchback, or this far
/// from its turn. If the plants' switches no longer settle, the third is far enough: on public networks, those that
/// come forward again do so within 0.04 pu.
constexpr double least_share = -0.25;
constexpr double collapsed_depth_pu = 0.3;
constexpr double hopeless_depth_pu = 0.08;

/// What is taken for linear must move by less than this part of what gives way. If it stood still instead, the voltages
/// there are taken to gain up to so many times its move.
constexpr double largest_linear_part = 0.25;
constexpr double gain_per_move = 2;

/// Of the magnitudes at the edge of what a search without exchanges takes for linear.
double move_at_the_edge(const Linearisation& from, const Linearisation& to) {
  double move_pu = x_node_distance(from.at.boundary, to.at.boundary);
  if (const Vicinity* vicinity = vicinity_of(to)) {
    const auto vm = [](const Linearisation& point, Node node) { return point.at.area.value().state().vm[node]; };
    for (const Node node : vicinity->rim()) {
      move_pu = std::max(move_pu, std::abs(vm(to, node) - vm(from, node)));
    }
  }
  return move_pu;
}

class Descender {
 public:
  Descender(const CheckedPoint& from, const CheckedPoint& start, const CurveEnd& end)
      : first_(from),
        settled_(from),
        forward_sign_(end.last->sign),
        first_speed_(start->top_speed()),
        reach_pu_(end.last->top_speed() > steep_speed ? first_steep_reach_pu : shortest_reach_pu) {}

  Task<Descent> run(Coordinator& coordinator) {
    coordinator.set_budget(coordinator.exchanges() + most_exchanges);
    for (CheckedPoint here = first_; !descent_.has_ended() && cuts_ <= most_cuts;) {
      const bool is_regular = here && std::isfinite(here->distance);
      if (is_regular && outage_tolerance.is_met_at(here)) {
        note_if_felt(here);
        descent_.root = co_await with_standing(coordinator, candidate_at_root(here));
      } else if (is_regular && here->distance < seen_ * reach_pu_) {
        if (!settle_at(here)) {
          break;
        }
        here = co_await step_from(coordinator, here, 1);
      } else if (!coordinator.has_budget()) {
        break;
      } else if (is_regular && ++corrections_ <= most_corrections) {
        here = co_await step_from(coordinator, here, 0);
      } else if (recedes_at(settled_) && descent_.has_receded && deepest_pu_ > hopeless_depth_pu) {
        descent_.has_collapsed = true;
      } else {
        cut_reach(reach_pu_);
        here = co_await step_from(coordinator, settled_, 1);
      }
    }
    co_return descent_;
  }

  /// Alone: the points of the way at which what is taken for linear may matter. A vicinity stops at the first.
  [[nodiscard]] const std::vector<CheckedPoint>& felt() const { return felt_; }

 private:
  [[nodiscard]] bool recedes_at(const CheckedPoint& point) const { return point->sign != forward_sign_; }

  /// The outage has sunk the voltages at its first speed, so what they might gain is worth that much of it.
  void note_if_felt(const CheckedPoint& here) {
    const double move_pu = is_alone(first_) ? move_at_the_edge(*first_.point, *here.point) : 0;
    if (move_pu > largest_linear_part * distance_between(first_->at, here->at) ||
        (move_pu > 0 && here->nearest_parameter() + gain_per_move * move_pu / first_speed_ >= 1)) {
      felt_.push_back(here);
    }
  }

  void cut_reach(double from_pu) {
    reach_pu_ = cut_part * from_pu;
    corrections_ = 0;
    ++cuts_;
  }

  void fit_reach_to(const CheckedPoint& here) {
    const bool has_turned = here->sign != settled_->sign;
    const double moved_pu = distance_between(settled_->at, here->at) / seen_;
    const bool has_come_back = corrections_ > 0 && !has_turned && moved_pu < reach_pu_ / 3;
    // A step may leap back over the turn that the last has passed.
    if ((has_turned && steps_since_a_turn_ < 2) || has_come_back) {
      cut_reach(has_come_back ? reach_pu_ : std::min(reach_pu_, moved_pu));
    } else {
      const double fitting = corrections_ > 0 ? 0 : aimed_miss * seen_ * reach_pu_ / here->distance;
      reach_pu_ = std::clamp(reach_pu_ * std::clamp(fitting, 0.5, 2.0), std::min(2 * reach_pu_, shortest_reach_pu),
                             longest_reach_pu);
    }
    steps_since_a_turn_ = has_turned ? 0 : steps_since_a_turn_ + 1;
  }

  /// Takes a point that lies near the curve. False if the descent stops there.
  bool settle_at(const CheckedPoint& here) {
    if (here.point != first_.point) {
      fit_reach_to(here);
      note_if_felt(here);
    }
    reach_pu_ = std::min(reach_pu_, std::max(shortest_reach_pu / 4,
                                             std::max(longest_share, -here->at.parameter) * here->top_speed() / seen_));
    settled_ = here;
    corrections_ = 0;
    const double depth_pu = distance_between(first_->at, here->at) / seen_;
    const double share = here->nearest_parameter();
    const bool has_closed = !recedes_at(here) && share > lowest_share_ + longest_share &&
                            lowest_share_ < first_->at.parameter - longest_share &&
                            depth_pu < std::min(shortest_reach_pu, deepest_pu_ / 2);
    lowest_share_ = std::min(lowest_share_, share);
    deepest_pu_ = std::max(deepest_pu_, depth_pu);
    descent_.has_receded =
        descent_.has_receded || (recedes_at(here) && share < first_->at.parameter - continuation::margin_accuracy);
    descent_.has_collapsed =
        has_closed || (recedes_at(here) && share < least_share && deepest_pu_ > continuation::longest_switchback) ||
        (depth_pu > collapsed_depth_pu && (recedes_at(here) || share < first_->at.parameter));
    steps_at_the_root_ = here->at.parameter == 1 ? steps_at_the_root_ + 1 : 0;
    return !descent_.has_collapsed && steps_at_the_root_ <= continuation::most_corrections &&
           (felt_.empty() || vicinity_of(*first_.point) == nullptr);
  }

  /// At a `length` of 0 it only leads back to the curve.
  Task<CheckedPoint> step_from(Coordinator& coordinator, CheckedPoint from, double length) {
    CurveStep step = step_onward(*from.point, forward_sign_, seen_ * reach_pu_, std::max(1.0, -from->at.parameter));
    step.length = length;
    step.reach = reach_pu_;
    step.until = step.share > 0 ? 1 : -std::numeric_limits<double>::infinity();
    step.slight_pu = std::numeric_limits<double>::infinity();
    const CheckedPoint next = co_await step_to_first_limit(coordinator, from.point, step);
    seen_ *= length > 0 ? step.length : 1;
    co_return next;
  }

  CheckedPoint first_;
  CheckedPoint settled_;  ///< The last point that lay near the curve.
  int forward_sign_;
  double first_speed_;
  double reach_pu_;
  double seen_ = 1;  ///< Where another area's buses give way, the driver sees this part of their move.
  double deepest_pu_ = 0;
  double lowest_share_ = 1;
  int corrections_ = 0;
  int cuts_ = 0;
  int steps_since_a_turn_ = 2;
  int steps_at_the_root_ = 0;
  std::vector<CheckedPoint> felt_;
  Descent descent_;
};

/// Whether the island's curve passes near those points of the owner's, and no further on. That takes one exchange.
Task<bool> bear_out(Coordinator& coordinator, CheckedPoint from, std::span<const CheckedPoint> points) {
  coordinator.set_budget(coordinator.exchanges() + 1);
  std::vector<Job<bool>> jobs;
  for (const CheckedPoint& point : points) {
    jobs.emplace_back([&](Coordinator& each) -> Task<bool> {
      Position position = point->at;
      position.condition = from->at.condition;
      const CheckedPoint checked = co_await each.check(std::move(position));
      const double gain = checked ? checked->nearest_parameter() - point->nearest_parameter() : 0;
      co_return checked &&
          checked->distance < point->distance + shortest_reach_pu&& gain < continuation::margin_accuracy &&
          checked->nearest_parameter() + std::abs(gain) < 1;
    });
  }
  const std::vector<bool> borne = co_await in_parallel(coordinator, std::move(jobs));
  co_return std::ranges::all_of(borne, std::identity{});
}

/// Its steps are no round trips.
Task<Descent> run_alone(const Coordinator& coordinator, Descender& descender) {
  Coordinator apart = coordinator;
  apart.catch_up(0);
  co_return co_await descender.run(apart);
}

}  // namespace

Task<Descent> descend(Coordinator& coordinator, CheckedPoint start, CheckedPoint last_state, CurveEnd end) {
  if (const Vicinity* vicinity = vicinity_of(*end.last.point)) {
    Descender near(alone({near_part_of(last_state.point, vicinity), last_state.own}), start, end);
    if (const Descent descent = co_await run_alone(coordinator, near); descent.has_collapsed && near.felt().empty()) {
      co_return descent;
    }
  }
  // A long step over a turn at a limit would be corrected back to where it began.
  const CheckedPoint from = end.beyond && !is_alone(end.beyond) ? end.beyond : last_state;
  if (!from.others().empty() && !end.is_plain_elsewhere) {
    Descender own(alone(from), start, end);
    const Descent descent = co_await run_alone(coordinator, own);
    bool stands = !descent.root.point && own.felt().empty();
    if (descent.has_collapsed && !stands) {
      stands = co_await bear_out(coordinator, from, own.felt());
    }
    if (stands) {
      co_return descent;
    }
  }
  Descender whole(from, start, end);
  co_return co_await whole.run(coordinator);
}

}  // namespace tieline::solver
