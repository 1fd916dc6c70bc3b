// Base cases that are hard to find, or to refuse.

#include <gmock/gmock.h>

#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

class TangledPlants : public ::testing::TestWithParam<int> {};

// A hundred plants, some joined by series capacitors or links of no impedance. No curve and no switching solves these.
TEST_P(TangledPlants, AreRelaxedToALegalState) {
  const auto [grid, outages, conditions] = random_study(GetParam(), 250);
  const auto run = Federation(grid, {}, conditions).solve();
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
  const Audit found = survey(*run, grid, {}, conditions);
  EXPECT_THAT(found.faults, ::testing::IsEmpty());
  EXPECT_EQ(found.both_solved + found.only_federation_solved, 1);
  EXPECT_LT(run->base_case.exchanges, 80);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TangledPlants,
                         ::testing::Values(71'000'020, 71'000'033, 71'000'063, 71'000'093, 71'000'233, 71'000'244,
                                           71'000'274, 71'000'286, 71'000'293, 71'000'307, 71'000'333, 71'000'342));

}  // namespace
}  // namespace tieline::solver::testing
