#include "solver/continuation/flat_trial.hpp"

#include "solver/continuation/switching.hpp"

namespace tieline::solver {

Task<Candidate> try_from_flat(Channel& channel, const IslandProblem& problem, Tolerance tolerance, int exchanges) {
  const auto parties = std::make_shared<const Parties>(*problem.parties);
  Candidate root;
  for (bool begins = true; begins; begins = parties->slack_ends.restart()) {
    Coordinator coordinator(channel, parties, {});
    coordinator.conclude_only_on_demand();
    coordinator.set_budget(exchanges);
    const CheckedPoint start = co_await coordinator.begin(problem.start(peer::PathStart::MODEL));
    if (start) {
      root = co_await solve_once_from_flat(coordinator, start, tolerance);
    }
  }
  co_return root;
}

}  // namespace tieline::solver
