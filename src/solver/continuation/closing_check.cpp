#include "solver/continuation/closing_check.hpp"

#include <algorithm>
#include <cmath>

#include "solver/continuation/method.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Of a last state: how far Newton's method would still move a voltage, and the share that would move one as far.
constexpr double largest_error_pu = 1e-3;
constexpr double largest_share_error = 2.5e-3;
/// Beside a short tie, that error of voltage would stand for a far larger one of power.
constexpr double largest_mismatch_pu = 1e-3;
/// The points on both sides of a turn lie this close together.
constexpr double widest_turn_pu = 0.01;
/// The most share for which their distance from the curve may stand. Searches aim closer, but a driver that hardly
/// sees the buses that give way cannot steer so well.
constexpr double roughest_turn = 0.01;
/// The accuracy of a solved outage.
constexpr double same_solution_pu = 1e-4;

/// Units that start at one end of their range pass it by rounding, though the outage moves them toward the other. A
/// turn that the end of the headroom makes is found just short of that.
bool has_no_headroom(const CheckedPoint& last, const CheckedPoint& turn) {
  const SlackRange& range = turn->at.area.value().slack_range();
  const double speed = last->tangent.boundary.rbegin()[1];
  const double slack = turn->at.boundary.rbegin()[1] + turn->boundary_step(turn->nearest_step).rbegin()[1];
  const double doubt = continuation::largest_turn_error * std::clamp(speed, -std::abs(slack), std::abs(slack));
  return range.least == range.most || turn.any(&Answer::overdrawn) || range.excess(slack + doubt) * speed > 0;
}

/// At most, or 1 if it cannot be told. A voltage that falls ever faster is gone before its tangent says.
double share_to_zero_voltage(const Linearisation& earlier, const Linearisation& point) {
  double share = 1;
  const auto note = [&](double vm, double speed_before, double speed) {
    if (vm < continuation::lowest_plausible_vm_pu && speed < std::min(speed_before, 0.0)) {
      share = std::min(share, -vm / speed);
    }
  };
  const Interior& area = point.at.area.value();
  for (Node bus = 0; bus < area.network().bus_count(); ++bus) {
    note(area.state().vm[bus], earlier.tangent.nodes[bus].q, point.tangent.nodes[bus].q);
  }
  for (std::size_t row = 1; row + 2 < point.at.boundary.size(); row += 2) {
    note(point.at.boundary[row], earlier.tangent.boundary[row], point.tangent.boundary[row]);
  }
  return share;
}

/// No equation gives the level of the voltages there, so only rounding turns the determinant's sign.
bool is_vertical_between(const CheckedPoint& one, const CheckedPoint& other) {
  return std::min(one->top_speed(), other->top_speed()) * continuation::doubtful_share > 1 &&
         !other.any(&Answer::holds_voltage);
}

/// With no voltage held, all can rise without bound as the share nears some value. That is a turn at infinity. A curve
/// that is vertical already at its last state shows only rounding: it rises in less share than its speed allows.
bool runs_away_after(const CheckedPoint& last, const CurveEnd& end) {
  const double highest_pu = voltage_range_of(end.last->at).max;
  const double rise_pu = highest_pu - voltage_range_of(last->at).max;
  const double earliest = last->at.parameter + rise_pu / end.last->top_speed();
  const double latest = end.share() + highest_pu / end.last->top_speed();
  return highest_pu >= continuation::highest_followed_vm_pu && end.last->sign == last->sign &&
         last->top_speed() * continuation::doubtful_share < 1 &&
         end.share() > earliest - continuation::doubtful_share &&
         latest < std::min(last->at.parameter + continuation::margin_accuracy, 1 - continuation::doubtful_share);
}

/// On a flat curve the band of the limit rules spans much of the share, so a state that is solved within the tolerances
/// may lie beyond a late turn.
bool is_as_good_as_whole(const CurveEnd& end) {
  const double rest = 1 - end.share();
  return rest < roughest_turn && rest * end.last->top_speed() < same_solution_pu;
}

bool is_ordinary_root(const Candidate& root) {
  return root.is_root() && root.is_sound() && outage_tolerance.is_met_at(root.point);
}

}  // namespace

bool holds(const CheckedPoint& state) {
  return state->at.parameter == 0 ||
         (is_on_curve(state) && state->at.parameter < 1 && state->length_of(0) < largest_error_pu &&
          share_moving(state->length_of(0), state->top_speed()) < largest_share_error &&
          state.mismatch_pu() < largest_mismatch_pu);
}

bool shows_turn(const CheckedPoint& last, const CurveEnd& end) {
  if (!end.has_turn() || end.last->sign != last->sign || is_vertical_between(last, end.last)) {
    return false;
  }
  const double latest = last->at.parameter + continuation::margin_accuracy;
  double error = end.beyond ? end.error() : share_to_zero_voltage(*last.point, *end.last.point);
  if (end.beyond) {
    // On a flat curve, twins lie close together long before their turn.
    const double gap_pu = distance_between(end.last->at, end.beyond->at);
    const double gap = share_moving(gap_pu, end.last->top_speed());
    const bool is_close = gap_pu < widest_turn_pu && end.last->at.parameter + gap < latest;
    if (end.beyond->sign == last->sign || !is_close || !(error < roughest_turn)) {
      return false;
    }
    // The sign also changes where the share is least, as a curve that has turned back comes forward again.
    if (!end.is_at_limit && heading_toward(*end.last.point, end.beyond->at) < 0) {
      return false;
    }
    error += end.is_at_limit ? 0 : gap;
  }
  const double share = end.furthest()->nearest_parameter();
  return share > last->at.parameter - continuation::largest_turn_error && share + error <= latest &&
         share + error < 1 - continuation::doubtful_share;
}

Task<bool> ClosingCheck::starts_on_upper_branch(Coordinator& coordinator) {
  if (!is_start_upper_) {
    is_start_upper_ = co_await is_upper(coordinator, start_);
  }
  co_return *is_start_upper_;
}

Task<Candidate> ClosingCheck::root_of_chain(Coordinator& coordinator) {
  if (!root_ && outage_tolerance.is_met_at(chain_.end())) {
    const bool is_known_upper = co_await starts_on_upper_branch(coordinator);
    root_ = co_await with_standing(coordinator, candidate_at_root(chain_.end()),
                                   is_known_upper && !chain_.passes_headroom());
  }
  co_return root_.value_or(Candidate{});
}

Verdict ClosingCheck::judge(const Candidate& own, const CurveEnd& end, const Candidate& other) const {
  const bool is_connected = own.is_root() && own.standing != Standing::lower_branch && !chain_.passes_headroom();
  for (const Candidate* root : {&own, &other}) {
    if (is_ordinary_root(*root) && !root->point.any(&Answer::overdrawn)) {
      return Verdict(peer::REASON_NONE, root->point, root == &own && is_connected);
    }
  }
  if (is_connected) {
    return Verdict(peer::REASON_NONE, own.point, true);
  }
  if (chain_.passes_headroom()) {
    return Verdict(peer::REASON_SHORTFALL);
  }
  // What the chain meets first outranks a root beyond the headroom, which a search finds in one cut and not in another.
  if (holds(chain_.end()) && (shows_turn(chain_.end(), end) || runs_away_after(chain_.end(), end))) {
    // The equations bend where the headroom ends, which can turn their curve.
    if (has_no_headroom(chain_.end(), end.furthest())) {
      return Verdict(peer::REASON_SHORTFALL);
    }
    return is_as_good_as_whole(end) ? Verdict() : Verdict(peer::REASON_COLLAPSE, chain_.end(), false, end.share());
  }
  // A chain that reaches the whole outage within the headroom shows that there is enough, on whichever branch it lies.
  return is_ordinary_root(other) && !own.is_root() ? Verdict(peer::REASON_SHORTFALL) : Verdict();
}

Task<Verdict> ClosingCheck::decide(Coordinator& coordinator, CurveEnd end, Candidate other) {
  const Candidate own = co_await root_of_chain(coordinator);
  other = co_await with_standing(coordinator, std::move(other));
  // Even a sound root need not be the one that the whole search would have chosen.
  if (coordinator.was_cut_short()) {
    co_return Verdict();
  }
  Verdict verdict = judge(own, end, other);
  if (!verdict.state_ || verdict.state_.is_concluded()) {
    co_return verdict;
  }
  // A replica that has taken over follows the path for itself, and may end elsewhere.
  const CheckedPoint kept = co_await coordinator.conclude(verdict.state_);
  const double allowed_pu =
      2 * (verdict.reason_ == peer::REASON_NONE ? outage_tolerance.mismatch_pu : largest_mismatch_pu);
  verdict.state_ = kept;
  co_return kept.is_concluded() && kept.mismatch_pu() < allowed_pu ? verdict : Verdict();
}

}  // namespace tieline::solver
