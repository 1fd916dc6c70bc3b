// A member that hangs on one tie goes dark with it, whoever owns the outage.

#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// Buses 1 to 3 are a ring of three centers. Buses 4 and 5 are a fourth, with a unit of its own, behind branch 4.
SmallGrid with_radial_member(bool member_owns_tie, double member_load_mw) {
  SmallGrid grid(5);
  grid.set_areas({1, 2, 3, 4, 4});
  grid.line(1, 2);
  grid.line(2, 3);
  grid.line(3, 1);
  member_owns_tie ? grid.line(4, 3) : grid.line(3, 4);
  grid.line(4, 5);
  grid.unit(1, 60);
  grid.unit(2, 50);
  grid.load(3, 100, 10);
  grid.unit(5, member_load_mw - 10);
  grid.load(5, member_load_mw, 5);
  return grid;
}

TEST(ACenterThatIsCutOff, GoesDarkOnTheFastPath) {
  for (const bool member_owns_tie : {false, true}) {
    const auto solved = solve(with_radial_member(member_owns_tie, 30), {branch_outage(4), branch_outage(5)});
    EXPECT_FALSE(solved->hard_outages.contains("branch-4"));
    for (const char* id : {"branch-4", "branch-5"}) {
      EXPECT_TRUE(solved->outage(id).islanding());
      EXPECT_NEAR(output_of(solved->report(id), 1).real(), 55, 0.01);
    }
  }
}

TEST(AMemberThatLosesItsOnlyPlant, StaysOnTheFastPathIfItsVoltagesHardlyMove) {
  for (const double load_mvar : {5.0, 40.0}) {
    SmallGrid grid = with_radial_member(true, 30);
    grid.load(5, 30, load_mvar);
    const auto solved = solve(grid, {unit_outage(3)});
    EXPECT_TRUE(solved->outage("unit-3").connected());
    EXPECT_EQ(solved->hard_outages.contains("unit-3"), load_mvar > 10);
  }
}

TEST(ACenterThatIsCutOff, SurvivesIfItHasMoreLoadThanTheRest) {
  for (const bool member_owns_tie : {false, true}) {
    const auto solved = solve(with_radial_member(member_owns_tie, 110), {branch_outage(4), branch_outage(5)});
    for (const char* id : {"branch-4", "branch-5"}) {
      EXPECT_NEAR(output_of(solved->report(id), 3).real(), 110, 0.01);
    }
  }
}

}  // namespace
}  // namespace tieline::solver::testing
