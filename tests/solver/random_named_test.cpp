#include <gmock/gmock.h>

#include "solver_support/named_audit.hpp"
#include "solver_support/named_models.hpp"

namespace tieline::solver::testing {
namespace {

class RandomNamedModels : public ::testing::TestWithParam<int> {};

constexpr int seeds_per_test = 5;

TEST_P(RandomNamedModels, GiveInBothStagesWhatASnapshotOfThatStateGives) {
  int solved = 0;
  for (int seed = GetParam(); seed < GetParam() + seeds_per_test; ++seed) {
    const Audit found = audit_named(named_study(first_seed_with_features + seed));
    EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "seed " << first_seed_with_features + seed;
    solved += found.both_solved;
  }
  EXPECT_GT(solved, 10 * seeds_per_test);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomNamedModels, ::testing::Range(0, 80, seeds_per_test));
INSTANTIATE_TEST_SUITE_P(StoredAnglesDifferAcrossSwitches, RandomNamedModels, ::testing::Values(250));

}  // namespace
}  // namespace tieline::solver::testing
