#include "solver/continuation/way_round_turns.hpp"

#include "solver/continuation/canonical_state.hpp"
#include "solver/continuation/short_steps.hpp"
#include "solver/continuation/upper_branch.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::solver {
namespace {

/// A direct solve that keeps its sign seldom takes more, unless it goes round in a circle.
constexpr int most_direct_steps = 9;

}  // namespace

PointWatch WayRoundTurns::watch() {
  return [this](const CheckedPoint& point) {
    is_wanted_ = is_wanted_ || (start_ && point->sign != start_->sign) || ++steps_ > most_direct_steps;
    last_forward_ = is_wanted_ ? last_forward_ : point;
  };
}

Task<bool> WayRoundTurns::seek(Channel& channel, const Coordinator& direct, Tolerance tolerance) {
  // The steps are measured at the X-nodes.
  while (!is_wanted_ || !start_ || start_.others().empty()) {
    co_await channel.pause();
  }
  is_under_way_ = true;
  // Where the steps happen to fall decides now and then whether they get round a turn, so they set out twice.
  std::vector<std::function<Task<bool>(Channel&)>> jobs;
  for (const CheckedPoint& from : {last_forward_, start_}) {
    jobs.emplace_back([&, from](Channel& own) { return walk(direct.apart(own), from, tolerance); });
  }
  co_await side_by_side<bool>(channel, std::move(jobs), std::identity{});
  is_under_way_ = false;
  co_return true;
}

Task<bool> WayRoundTurns::walk(Coordinator apart, CheckedPoint from, Tolerance tolerance) {
  Candidate root = co_await solve_in_short_steps(apart, std::move(from), tolerance);
  if (root.reason == peer::REASON_NONE) {
    root = co_await with_standing(apart, std::move(root));
  }
  if (!found_ && root.is_sound() && !apart.parties()->slack_ends.must_restart()) {
    found_.emplace(apart, std::move(root));
  }
  co_return found_.has_value();
}

bool WayRoundTurns::has_only_root() const {
  return found_ && is_only_state(found_->second.point, has_opposed_plants_);
}

}  // namespace tieline::solver
