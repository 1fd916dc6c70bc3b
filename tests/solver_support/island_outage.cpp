#include "solver_support/island_outage.hpp"

#include <algorithm>

#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {
namespace {

constexpr double short_jump_pu = 0.022;
constexpr int most_jumps = 20;
constexpr double wide_turn_pu = 0.3;
/// Down the lower branch of a large network, hundreds of plants switch.
constexpr double wide_turn_of_large_network_pu = 0.03;

}  // namespace

IslandOutage::IslandOutage(Island own, const CentralState& base, const OutageStart& start, double step_pu,
                           double waypoint)
    : island(std::move(own)),
      base_(base),
      curve_(std::make_unique<ExactCurve>(island, start.state, start.made, step_pu)) {
  const bool passes_waypoint = curve_->advance(waypoint, narrow_turn_pu) == Tracer::End::reached;
  at_waypoint = curve_->state();
  end = curve_->advance(1, narrow_turn_pu);
  const Tracer& tracer = curve_->tracer();
  if (curve_->starts_with_leap()) {
    turns.push_back(0);
  }
  for (const Tracer::Turn& turn : tracer.turns()) {
    turns.push_back(turn.point.share);
    turn_width_pu = std::max(turn_width_pu, turn.width_pu);
  }
  last_point_ = end == Tracer::End::turned ? tracer.turns().back().point : tracer.point();
  share = last_point_.share;
  state = curve_->state_at(last_point_);
  at_waypoint = passes_waypoint ? at_waypoint : state;
  headroom_end = tracer.headroom_end();
}

bool IslandOutage::is_unchanged() const {
  return is_complete() && island.distance_pu(state, curve_->start()) < 2 * outage_tolerance_pu;
}

bool IslandOutage::runs_out_within(double further) {
  // The pace of the slack has no bound at a nose, so this takes the mean so far. A very short curve understates it.
  const double taken_pu = state.slack[island.slack.island];
  const double pace_pu = (taken_pu - curve_->start().slack[island.slack.island]) / std::max(share, share_tolerance);
  const double ahead_pu = taken_pu + further * pace_pu;
  if (pace_pu * ahead_pu > 0 && std::abs(ahead_pu) > island.slack.headroom(ahead_pu)) {
    return true;
  }
  std::ignore = roots();
  return headroom_end_past_turn_ >= share && headroom_end_past_turn_ <= share + further;
}

bool IslandOutage::has_event_at_end() {
  if (!has_event_at_end_) {
    const auto is_late = [](double event) { return event >= 1 - share_tolerance; };
    has_event_at_end_ = is_late(is_complete() ? (turns.empty() ? 0 : turns.back()) : share);
    if (is_complete() && !*has_event_at_end_) {
      const Tracer& tracer = curve_->tracer();
      const std::size_t before = tracer.turns().size();
      has_event_at_end_ = curve_->advance(1 + share_tolerance, narrow_turn_pu) != Tracer::End::reached ||
                          tracer.turns().size() > before || is_late(tracer.headroom_end().value_or(0));
    }
  }
  return *has_event_at_end_;
}

const Root& IslandOutage::last_root() {
  return last_root_ ? *last_root_ : last_root_.emplace(island, state);
}

bool IslandOutage::is_on_lower_branch() {
  return last_root().side == Side::lower && side_of(island, curve_->start()) == Side::lower;
}

void IslandOutage::add_if_ordinary(Root root, Way way) {
  if (root.is_ordinary()) {
    roots_->push_back({std::move(root), way});
  }
}

const std::vector<IslandOutage::Found>& IslandOutage::roots() {
  if (roots_) {
    return *roots_;
  }
  roots_.emplace();
  if (is_complete() && last_root().side >= (is_unchanged() ? Side::doubtful : Side::upper)) {
    roots_->push_back({last_root(), Way::curve});
    if (last_root().has_headroom && (is_unchanged() || last_root().is_ordinary())) {
      return *roots_;
    }
  }
  if (end == Tracer::End::turned) {
    seek_past_turn();
  }
  for (Root& root : find_roots(island, &base_)) {
    add_if_ordinary(std::move(root), Way::newton);
  }
  std::ranges::stable_sort(*roots_, {}, &Found::way);
  return *roots_;
}

void IslandOutage::seek_past_turn() {
  Tracer::End next = curve_->advance(1, short_jump_pu);
  headroom_end_past_turn_ = curve_->tracer().headroom_end();
  if (next == Tracer::End::turned) {
    const Point turn = curve_->tracer().turns().back().point;
    const bool is_large = curve_->size() >= static_cast<int>(least_buses_for_cancellation);
    if (curve_->advance(1, is_large ? wide_turn_of_large_network_pu : wide_turn_pu) == Tracer::End::reached) {
      add_if_ordinary(Root(island, curve_->state()), Way::wide_turns);
    }
    for (int jumps = 0; next == Tracer::End::turned && jumps < most_jumps; ++jumps) {
      if (!curve_->jump(jumps == 0 ? turn : curve_->tracer().turns().back().point, short_jump_pu)) {
        return;
      }
      next = curve_->advance(1, short_jump_pu);
    }
  }
  if (next == Tracer::End::reached) {
    add_if_ordinary(Root(island, curve_->state()), Way::short_jumps);
  }
}

bool IslandOutage::has_root_past_headroom() {
  const auto is_wanted = [&](const CentralState& found) {
    const Root root(island, found);
    return root.is_ordinary() && !root.has_headroom;
  };
  return std::ranges::any_of(roots(), [](const Found& found) { return !found.root.has_headroom; }) ||
         (!is_complete() && curve_->search(last_point_, 1, is_wanted));
}

const IslandOutage::Found* IslandOutage::solution() {
  const auto found = std::ranges::find_if(roots(), [](const Found& each) { return each.root.has_headroom; });
  return found == roots().end() ? nullptr : &*found;
}

}  // namespace tieline::solver::testing
