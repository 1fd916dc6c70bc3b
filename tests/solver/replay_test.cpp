#include "solver/lanes/replay.hpp"

#include <gmock/gmock.h>

#include <numbers>

#include "solver/area/settled.hpp"
#include "solver/area_solver.hpp"
#include "solver_support/federation.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// Replays each outage that the center's lanes solved, but for its own if it has ties. Gives how many.
int expect_replays(const Solve& solve, const Solve::Center& center, std::span<const grid::Outage> outages) {
  const auto& solver = dynamic_cast<const ModelSolver&>(*center.solver);
  const grid::Grid grid = grid::with_snapshot(solver.model().grid, center.snapshot);
  const Settled area(center.solver, solver.layout(), grid, build_network(grid, solver.physics()), solve.base(),
                     center.record.results.base());
  const auto lanes = prepare_lanes(solver.schedule(), area.base());
  const bool has_ties = !live_ties(area.base()->network).empty();
  int count = 0;
  for (const grid::Outage& outage : outages) {
    const peer::OutageResult& result = solve.outage(outage.id);
    const auto saved = std::ranges::find(center.states.states(), result.key(), &center::OutageState::key);
    const bool is_owner = CenterId{result.center()} == solver.center();
    if (saved == center.states.states().end() || !saved->has_batch() || is_owner == has_ties) {
      continue;
    }
    const State state = replay(*lanes, saved->batch()).value();
    const AreaReport read = report_outage(solver, center.snapshot, center.record.results, result, *saved);
    for (std::size_t bus = 0; bus < read.buses.size(); ++bus) {
      if (read.buses[bus].energised) {
        EXPECT_NEAR(state.vm[bus], read.buses[bus].vm_pu, 5e-5) << outage.id;
        EXPECT_NEAR(state.va[bus] + result.rotation_rad(), read.buses[bus].va_deg * std::numbers::pi / 180, 5e-5)
            << outage.id;
      }
    }
    ++count;
  }
  return count;
}

TEST(Replay, ComesBackInEveryHeldAreaAndEveryAreaWithNoTie) {
  int count = 0;
  for (int seed = 0; seed < 200; seed += 2) {
    SCOPED_TRACE(seed);
    const auto [grid, outages, conditions] = random_study(seed);
    const auto solve = Federation(grid, outages, conditions).solve();
    for (const auto& [id, center] : solve->centers()) {
      count += solve->base().refusal() == peer::REASON_NONE ? expect_replays(*solve, center, outages) : 0;
    }
  }
  EXPECT_GT(count, 5000);
}

}  // namespace
}  // namespace tieline::solver::testing
