// Remote and shared regulation, compensators and loads that depend on their voltage, against a central solver.

#include <gmock/gmock.h>

#include "solver_support/controlled_flow.hpp"
#include "solver_support/random_controls.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::IsEmpty;

class RandomControls : public ::testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(RandomControls, EveryOutageEndsWhereACentralSolverDoes) {
  const auto [areas, lanes] = GetParam();
  ControlAudit found;
  for (int seed = 0; seed < 40; ++seed) {
    RandomStudy study = controlled_study(seed, areas, true);
    study.conditions.lanes = lanes;
    const auto run = Federation(study.grid, study.outages, study.conditions).solve();
    found += audit_controls(*run, grid::with_snapshot(study.grid, {}), study.outages, study.conditions.physics,
                            "seed " + std::to_string(seed) + ", ");
  }
  EXPECT_THAT(found.faults, IsEmpty());
  EXPECT_THAT(found.missed, IsEmpty());
  EXPECT_THAT(found.other_states, IsEmpty());
  EXPECT_GT(found.solved, 2000);
  EXPECT_GT(std::min({found.holding, found.limited, found.partly_limited}), 500);
  EXPECT_TRUE(lanes ? found.hard < found.solved / 4 : found.hard > found.solved * 7 / 8) << found.hard;
}

INSTANTIATE_TEST_SUITE_P(, RandomControls, ::testing::Combine(::testing::Values(1, 2, 5), ::testing::Bool()));

}  // namespace
}  // namespace tieline::solver::testing
