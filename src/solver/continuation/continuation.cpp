#include "solver/continuation/continuation.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/continuation/area_path.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

class Continuation {
 public:
  Continuation(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, PointWatch watch)
      : coordinator_(&coordinator),
        tolerance_(tolerance),
        watch_(std::move(watch)),
        sign_(start->sign),
        here_(std::move(start)) {
    if (here_->at.parameter < 1) {
      held_ = here_;
    }
    note_folds(here_);
  }

  Task<Candidate> run() {
    bool may_go_on = here_->distance < continuation::longest_step;
    while (may_go_on && !is_decided() && coordinator_->has_budget()) {
      may_go_on = co_await advance();
      const bool has_advanced = here_.point == held_.point && here_->at.parameter < 1;
      const bool cycles = may_go_on && !is_decided() && held_ && is_repeated_ && !has_advanced;
      may_go_on = cycles ? back_off(here_->at.parameter, true) : may_go_on;
    }
    Candidate candidate;
    if (tolerance_.is_met_at(here_)) {
      candidate = candidate_at_root(here_);
    } else if (has_shown_nose()) {
      candidate = {held_.any(&Answer::overdrawn) ? peer::REASON_SHORTFALL : peer::REASON_COLLAPSE, held_,
                   std::clamp(nose().middle(), 0.0, 1.0)};
    }
    candidate.folded = std::move(folded_.empty() && !candidate.is_root() ? unsettled_ : folded_);
    co_return candidate;
  }

 private:
  [[nodiscard]] bool is_decided() const { return tolerance_.is_met_at(here_) || has_shown_nose(); }

  /// On the curve, but for the limit rules of another area.
  [[nodiscard]] static bool is_unsettled(const CheckedPoint& point) {
    return point->distance < continuation::same_place &&
           std::ranges::any_of(point.others(), [](const auto& area) { return area->answer.wants_switching(); });
  }

  /// With more mismatch, the plants beside a tie may stand at other limits than they do on the curve.
  [[nodiscard]] static bool is_exact(const CheckedPoint& point) {
    return point->parameter_doubt() < resolution_at(point->nearest_parameter()) / 4 &&
           point.mismatch_pu() < continuation::held_mismatch_pu;
  }

  /// Far from the curve, or from the state that held, limits can make a nose that the curve does not have. A plant
  /// beside a stiff tie leaves a large mismatch after any step, so then only a short one counts.
  [[nodiscard]] bool is_bounded() const {
    if (!beyond_ || !(beyond_->distance < 2 * continuation::nose_width) ||
        x_node_distance(held_->at.boundary, beyond_->at.boundary) > continuation::longest_step / 2) {
      return false;
    }
    const bool is_short = beyond_->at.parameter - held_->at.parameter < continuation::margin_resolution / 4;
    return beyond_mismatch_pu_ < continuation::held_mismatch_pu ||
           (beyond_after_ == held_.point && (is_short || beyond_mismatch_pu_ < continuation::beyond_mismatch_pu));
  }

  /// What the checked points show.
  [[nodiscard]] Bracket nose() const {
    if (!held_) {
      return {};
    }
    Bracket bracket = is_bounded() ? bracket_between(*held_.point, *beyond_) : Bracket{held_->nearest_parameter()};
    bracket.upper = std::min(bracket.upper, folds_before_);
    return bracket;
  }

  [[nodiscard]] bool has_shown_nose() const { return nose().is_conclusive() && is_exact(held_); }

  /// Once a nose is suspected, the aim is a point that holds just short of it, and then one past it.
  [[nodiscard]] double next_share() const {
    if (!held_) {
      return 1;
    }
    const double from = held_->nearest_parameter();
    const double until = std::min(1.0, from + longest_share_);
    if (!suspected_nose_) {
      return until;
    }
    const double resolution = resolution_at(*suspected_nose_);
    double short_of_it = *suspected_nose_ - resolution / 3;
    if (here_.point != suspected_from_) {
      // A point that is not exact is corrected where it is, unless much of the way remains.
      const double reached = std::min(here_->nearest_parameter(), here_->at.parameter);
      short_of_it =
          here_.point != held_.point && short_of_it < reached + resolution ? reached : std::max(short_of_it, reached);
    }
    if (short_of_it > from + resolution / 4 || here_.point != held_.point) {
      return std::min(until, std::max(short_of_it, from));
    }
    return std::min(until,
                    from + continuation::approach_share * std::min(continuation::margin_resolution, (1 - from) / 2));
  }

  [[nodiscard]] Leg trace_from(const CurvePoint& point, int sign, double share) const {
    return trace(point, {sign, share, radius_, radius_, continuation::driver_refactor_distance, true});
  }

  // Limits and headroom in other areas bend the equations where no equivalent shows it, and Newton's method can leap
  // back and forth. A plant beside a stiff tie crosses its whole range within a small move of the X-node, so first the
  // areas stop such leaps at the setpoint, as a central solver does. If they go on, the step is bisected.
  Task<bool> advance() {
    const bool has_stayed = previous_ && previous_->at.parameter == here_->at.parameter;
    if (const double back = has_stayed ? reversal_at(*previous_, *here_.point) : 0; back > 0.5 && ++reversals_ > 2) {
      Position between = here_->after(0, std::max(0.5 / back, 0.25));
      if (evaluate(between)) {
        const CheckedPoint checked = co_await coordinator_->check(std::move(between));
        co_return take(checked, here_->at.parameter, beyond_ != nullptr);
      }
    }
    if (reversals_ > 0 || coordinator_->exchanges() >= first_exchange_ + continuation::free_switching_exchanges) {
      coordinator_->stop_at_set_points();
    }
    Leg leg = trace_from(here_.point, here_->sign, next_share());
    if (!leg.last || (leg.end == Leg::lost && leg.last == here_.point)) {
      co_return back_off(here_->at.parameter);
    }
    const bool is_first_try =
        held_ && is_exact(held_) && missed_from_ != here_.point && (!beyond_ || beyond_after_ != held_.point);
    const bool bounds_nose =
        leg.end == Leg::nose && is_first_try && bracket_between(*held_.point, *leg.beyond).is_conclusive();
    if (!bounds_nose && leg.end == Leg::nose && leg.last == here_.point) {
      // Asking at the same point again would leave its mismatch as it is.
      const double nose = here_->nearest_parameter();
      const double share = nose - resolution_at(nose) / 3;
      suspected_nose_ = nose < 1 ? std::optional(nose) : suspected_nose_;
      const Leg back = trace_from(here_.point, here_->sign, std::max(share, 0.0));
      leg.last = back.last ? back.last : leg.last;
    }
    const CurvePoint next = bounds_nose ? leg.beyond : leg.last;
    const CheckedPoint checked = co_await coordinator_->check(next->at);
    co_return take(checked, next->at.parameter, leg.end == Leg::nose || beyond_ || suspected_nose_);
  }

  /// The least part of its last move at which an area met its own nose.
  std::optional<double> note_folds(const CheckedPoint& checked) {
    std::optional<double> least;
    for (std::size_t party = 0; party < checked.others().size(); ++party) {
      const Answer& answer = checked.others()[party]->answer;
      if (answer.has_nose()) {
        least = std::min<double>(least.value_or(1), answer.nose());
      }
      // Voltages that are driven up meet no nose, but give way all the same.
      if (answer.has_nose() || (answer.implausible() && !here_.others()[party]->answer.implausible())) {
        folded_.push_back(coordinator_->parties()->others[party].center);
      } else if (answer.wants_switching() && checked->distance < continuation::same_place) {
        unsettled_.push_back(coordinator_->parties()->others[party].center);
      }
    }
    return least;
  }

  /// False if there is no way on.
  bool take(const CheckedPoint& checked, double share, bool nose_is_near) {
    if (!checked) {
      return back_off(share);
    }
    if (watch_) {
      watch_(checked);
    }
    is_repeated_ = std::ranges::any_of(distances_, [&](double each) {
      return std::abs(each / checked->distance - 1) < continuation::same_distance_share;
    });
    distances_.push_back(checked->distance);
    const std::optional<double> fold = note_folds(checked);
    if (checked->sign != sign_ && held_ && fold) {
      return take_fold(share, *fold);
    }
    if (!(checked->distance < std::max(radius_, continuation::on_curve_share * continuation::longest_step))) {
      return back_off(share);
    }
    if (checked->sign == sign_ && is_on_another_branch(*checked.point)) {
      return back_off(share);
    }
    // A limit behind a series capacitor can change the sign with no nose. No area is past a fold then, and the tangent
    // keeps its direction.
    const bool is_past_nose =
        checked->sign != sign_ &&
        (!held_ || nose_is_near || turns_back(*here_.point, *checked.point) || has_turned(checked));
    if (is_past_nose) {
      return held_ && take_beyond(checked, share);
    }
    // The voltages hardly move across such a limit. After a longer way, the point may be on the lower branch.
    if (checked->sign != sign_ && distance_between(held_->at, checked->at) > 2 * continuation::longest_switchback) {
      return back_off(share);
    }
    // An area that has found no legal state twice at one boundary has passed a limit that ends its curve.
    if (held_ && is_unsettled(checked) && is_unsettled(here_)) {
      return back_off(std::midpoint(held_->nearest_parameter(), share), true);
    }
    previous_ = fold ? nullptr : here_.point;
    here_ = checked;
    const auto is_solved = [](const auto& area) { return solver::is_solved(area->answer); };
    if (checked->sign == sign_ && checked->distance < continuation::on_curve_share * radius_ &&
        (!suspected_nose_ || is_exact(checked)) && std::ranges::all_of(checked.others(), is_solved)) {
      hold(checked);
    }
    return true;
  }

  /// Far from the last state that held, although no further along the path.
  [[nodiscard]] bool is_on_another_branch(const Linearisation& point) const {
    return held_ && is_exact(held_) && point.at.parameter <= held_->at.parameter &&
           distance_between(point.at, held_->at) >
               continuation::longest_step + held_->length_of(point.at.parameter - held_->at.parameter);
  }

  /// Whether some area's own determinant has changed its sign since the last state that held.
  [[nodiscard]] bool has_turned(const CheckedPoint& checked) const {
    const auto is_negative = [](const auto& area) { return area->answer.is_negative(); };
    return !std::ranges::equal(checked.others(), held_.others(), {}, is_negative, is_negative) ||
           (checked->at.area && checked->at.area->sign() != held_->at.area->sign());
  }

  void hold(const CheckedPoint& checked) {
    if (!held_ || checked->nearest_parameter() >
                      held_->nearest_parameter() + std::min(resolution_at(checked->at.parameter), longest_share_) / 8) {
      radius_ = std::min(2 * radius_, continuation::longest_step);
      longest_share_ *= 2;
    } else if (suspected_nose_) {
      longest_share_ = std::min(longest_share_, continuation::margin_resolution) / 2;
    }
    if (held_ && (is_exact(held_) || !exact_)) {
      exact_ = held_;
    }
    held_ = checked;
    const double reached = checked->nearest_parameter();
    if (suspected_nose_ && *suspected_nose_ < reached) {
      suspected_nose_.reset();
      folds_before_ = std::numeric_limits<double>::infinity();
    }
    if (beyond_ && beyond_->at.parameter < reached - continuation::margin_resolution &&
        !turns_back(*checked.point, *beyond_)) {
      beyond_.reset();
    }
  }

  /// A point that was taken to hold is given up if it was not exact, and the nose is suspected before it.
  void suspect_nose(double share) {
    suspected_nose_ = share < 1 ? std::optional(share) : std::nullopt;
    suspected_from_ = here_.point;
    if (share < 1 && exact_ && !is_exact(held_)) {
      held_ = exact_;
    }
    previous_.reset();
  }

  bool take_beyond(const CheckedPoint& checked, double share) {
    const Bracket bracket = bracket_between(*here_.point, *checked.point);
    const double estimate = (std::min(checked->nearest_parameter(), bracket.upper) + bracket.upper) / 2;
    const bool was_onward = share > checked->nearest_parameter() + resolution_at(share) / 4 || share == 1;
    beyond_ = checked.point;
    beyond_after_ = held_.point;
    beyond_mismatch_pu_ = checked.mismatch_pu();
    double suspected = was_onward ? std::min(estimate, share) : estimate;
    // The tangents misjudge a nose at another area's limit, so each further miss goes back from where it landed.
    const bool is_repeated = std::exchange(missed_from_, here_.point) == here_.point;
    if (is_repeated) {
      suspected = std::min({suspected, share, checked->nearest_parameter()});
    }
    if (const double gap = share - held_->nearest_parameter();
        gap > 0 && here_.point == held_.point && (held_->at.parameter > 0 || is_repeated) && is_exact(held_)) {
      longest_share_ = gap / 2;
    }
    if (!(suspected < 1)) {
      return back_off(share);
    }
    suspect_nose(suspected);
    return true;
  }

  /// An area's own nose bounds the island's only if the boundary that it was given is close to the curve.
  bool take_fold(double share, double part) {
    if (here_.point == held_.point && is_exact(held_) && share > held_->nearest_parameter()) {
      folds_before_ = share;
    }
    const double suspected = std::lerp(std::min(here_->nearest_parameter(), share), share, part);
    if (!(suspected < 1) || share <= here_->at.parameter) {
      suspect_nose(suspected);
      return back_off(share);
    }
    suspect_nose(suspected);
    return true;
  }

  /// Goes back to the last state that held, for a shorter step than that to `share`.
  bool back_off(double share, bool to_exact = false) {
    if (!held_) {
      return false;
    }
    if ((std::exchange(failed_from_, held_.point) == held_.point || to_exact) && exact_ && !is_exact(held_)) {
      held_ = exact_;
    }
    radius_ /= 2;
    const double gap = share - held_->nearest_parameter();
    longest_share_ = gap > 0 ? gap * continuation::approach_share : longest_share_;
    here_ = held_;
    previous_.reset();
    return radius_ > continuation::shortest_radius;
  }

  Coordinator* coordinator_;
  const int first_exchange_ = coordinator_->exchanges();
  Tolerance tolerance_;
  PointWatch watch_;
  int sign_;
  CheckedPoint here_;  ///< The newest point that is not past a nose.
  CurvePoint previous_;
  int reversals_ = 0;
  std::vector<double> distances_;  ///< Of the points checked. One that comes again shows a cycle.
  bool is_repeated_ = false;
  CheckedPoint held_;   ///< The last that was on the curve.
  CheckedPoint exact_;  ///< The last one before that which was exact.
  CurvePoint failed_from_;
  CurvePoint missed_from_;
  CurvePoint suspected_from_;
  CurvePoint beyond_;        ///< The newest point that is past a nose.
  CurvePoint beyond_after_;  ///< The state that held when that was checked.
  double beyond_mismatch_pu_ = 0;
  double folds_before_ = std::numeric_limits<double>::infinity();
  std::optional<double> suspected_nose_;
  double radius_ = continuation::longest_step;
  double longest_share_ = 1;
  std::vector<CenterId> folded_;
  /// They had no legal state on the curve, as when a plant's absurd load takes it past its limit at once.
  std::vector<CenterId> unsettled_;
};

}  // namespace

Candidate candidate_at_root(CheckedPoint point) {
  return {point.any(&Answer::overdrawn) ? peer::REASON_SHORTFALL : peer::REASON_NONE, std::move(point)};
}

Task<Candidate> follow_curve(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, PointWatch watch) {
  Continuation continuation(coordinator, std::move(start), tolerance, std::move(watch));
  co_return co_await continuation.run();
}

}  // namespace tieline::solver
