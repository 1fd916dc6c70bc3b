#include <gmock/gmock.h>

#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

class RandomNetworks : public ::testing::TestWithParam<int> {};

constexpr int seeds_per_test = 25;

/// The seed also picks the size, the cut, the physics, the path, and the numbers of replicas and threads.
TEST_P(RandomNetworks, SatisfyTheRulesAndMatchTheCentralSolver) {
  int solved = 0;
  for (int seed = GetParam() * seeds_per_test; seed < (GetParam() + 1) * seeds_per_test; ++seed) {
    grid::Grid grid = random_grid(4 + seed % 37, seed);
    cut_at_random(grid, 1 + seed % 7, seed);
    const Conditions conditions{.physics = {seed % 5 == 0 ? SlackRule::reference : SlackRule::shared, seed % 11 != 0},
                                .replicas = 1 + seed % 3,
                                .threads = 1 + seed % 4 / 2,
                                .lanes = seed % 2 == 0};
    const auto outages = single_and_busbar_outages(grid);
    const Audit found = audit(*Federation(grid, outages, conditions).solve(), grid, outages, conditions);
    EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "seed " << seed;
    solved += found.both_solved;
  }
  EXPECT_GT(solved, 10 * seeds_per_test);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomNetworks, ::testing::Range(0, 16));

}  // namespace
}  // namespace tieline::solver::testing
