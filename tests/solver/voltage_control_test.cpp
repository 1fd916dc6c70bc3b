// Where a few units with little reactive range can hold the voltage, the limit states in which they do are found.

#include <gmock/gmock.h>

#include "solver/continuation/constants.hpp"
#include "solver_support/narrow_ranges.hpp"

namespace tieline::solver::testing {
namespace {

/// The parameter is a number of idle buses, which make the network small, modest or large.
class NarrowRanges : public ::testing::TestWithParam<int> {
 protected:
  static void expect_solved(std::initializer_list<int> seeds) {
    for (const int seed : seeds) {
      const RandomStudy study = narrow_range_study(seed);
      grid::Grid whole = study.grid;
      enlarge(whole, 0, GetParam());
      const Audit found = try_every_limit_state(*Federation(whole, study.outages).solve(), study, whole);
      EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "seed " << seed;
      EXPECT_GT(found.both_solved, 0) << "seed " << seed;
    }
  }
};

TEST_P(NarrowRanges, GetNoSolvableBaseCaseRefused) {
  expect_solved({132, 1046, 1492});
}

TEST_P(NarrowRanges, LetAnotherUnitTakeOverFromOneThatTrips) {
  expect_solved({139, 437, 744, 933, 1138, 1243, 1393});
}

TEST_P(NarrowRanges, MakeNoCollapseOfTheLastUnitsLimit) {
  expect_solved({112, 1094, 1944, 2174, 7648, 7787, 9894});
}

INSTANTIATE_TEST_SUITE_P(SmallModestAndLarge, NarrowRanges,
                         ::testing::Values(0, continuation::small_area_buses, continuation::modest_area_buses));

}  // namespace
}  // namespace tieline::solver::testing
