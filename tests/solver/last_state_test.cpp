// The last state before a nose, in a network that is too large for lockstep.

#include "grid/formats/study.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

// Long steps end just past the nose, at 0.686, and every step back from there throws the feeder off its curve.
TEST(LastState, IsSoughtFromTheStartIfNoStepLeadsBackFromTheNose) {
  constexpr double nose = 0.681;
  grid::Grid grid = grid::read_case_file(TIELINE_SOURCE_DIR "/tests/solver/feeder-near-its-nose.m");
  enlarge(grid, 0, many_buses + 100);
  const auto run = solve(grid, {unit_outage(3)});
  EXPECT_NEAR(run->outage("unit-3").margin(), nose, continuation::margin_accuracy);
  EXPECT_LT(run->last_share("unit-3"), nose);
  EXPECT_GT(run->last_share("unit-3"), nose - continuation::margin_resolution);
}

}  // namespace
}  // namespace tieline::solver::testing
