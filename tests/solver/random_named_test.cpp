#include <gmock/gmock.h>

#include "solver_support/named_audit.hpp"
#include "solver_support/named_models.hpp"
#include "solver_support/restated.hpp"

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

/// By the area that has all of the second island, or 0 if it is left in two. Area 4 owns the outage.
class DcLinesThatASchemeBringsBack : public ::testing::TestWithParam<int> {};

// The outage darkens the ends of two DC lines, and a tap moves in the island that they feed. In the same round a scheme
// lights those ends again.
TEST_P(DcLinesThatASchemeBringsBack, LeaveTheOtherIslandWithItsMovedTap) {
  RandomStudy study = named_study(947'001'739);
  std::erase_if(study.outages, [](const grid::Outage& outage) { return outage.id != "branch-27"; });
  const std::vector<int> islands = islands_of_nodes(study.grid);
  const int fed = islands[study.grid.dc_terminals[1].bus];
  for (std::size_t node = 0; node < islands.size() && GetParam() != 0; ++node) {
    study.grid.buses[node].area = islands[node] == fed ? GetParam() : study.grid.buses[node].area;
  }
  const Audit found = audit_named(study);
  EXPECT_THAT(found.faults, ::testing::IsEmpty());
  EXPECT_EQ(found.both_solved, 3);
}

INSTANTIATE_TEST_SUITE_P(WhoeverOwnsIt, DcLinesThatASchemeBringsBack, ::testing::Values(0, 4, 5));

}  // namespace
}  // namespace tieline::solver::testing
