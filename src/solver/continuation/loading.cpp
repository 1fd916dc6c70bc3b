#include "solver/continuation/loading.hpp"

#include "solver/continuation/lockstep.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/upper_branch.hpp"

namespace tieline::solver {

Task<Candidate> load_in_lockstep(Coordinator& coordinator, CheckedPoint unloaded, Tolerance tolerance) {
  if (!unloaded) {
    co_return Candidate{};
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::lockstep_exchanges);
  const Stretch loading = co_await follow_in_lockstep(coordinator, std::move(unloaded), rough_tolerance);
  if (!loading.has_arrived) {
    co_return Candidate{};
  }
  // So far all units have shared the imbalance. It now passes to those that the slack rule names.
  const CheckedPoint loaded = co_await coordinator.begin(loading.end.last->at, true);
  if (!loaded) {
    co_return Candidate{};
  }
  const Stretch sharing = co_await follow_in_lockstep(coordinator, loaded, tolerance);
  if (!sharing.has_arrived) {
    co_return Candidate{};
  }
  const Candidate root = candidate_at_root(sharing.end.last);
  const Candidate vouched = co_await with_standing(coordinator, root, true);
  if (vouched.is_sound()) {
    co_return vouched;
  }
  co_return co_await with_standing(coordinator, root);
}

Task<Candidate> load_under_slack_rule(Coordinator& coordinator, CheckedPoint flat, Tolerance tolerance) {
  if (!flat) {
    co_return Candidate{};
  }
  coordinator.set_budget(coordinator.exchanges() + continuation::lockstep_exchanges);
  const Stretch loading = co_await follow_in_lockstep(coordinator, std::move(flat), tolerance);
  if (!loading.has_arrived) {
    co_return Candidate{};
  }
  co_return co_await with_standing(coordinator, candidate_at_root(loading.end.last));
}

}  // namespace tieline::solver
