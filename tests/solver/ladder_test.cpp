// The lanes keep the outages whose roots look doubtful, but are the ends of their curves.

#include <gmock/gmock.h>

#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::IsEmpty;

/// Also expects the oracle to agree.
bool stays_in_lanes(const SmallGrid& grid, const grid::Outage& outage) {
  const std::vector outages{outage};
  const auto run = Federation(grid, outages).solve();
  EXPECT_THAT(survey(*run, grid, outages, {}).faults, IsEmpty());
  return run->hard_outages.empty();
}

// A reactor takes the voltage below 0.7 times that of the base case. It breaks no threshold in the second grid.
TEST(Ladder, KeepsAVoltageThatMovesFarAndListsOnlyItsViolation) {
  for (const double vmin_pu : {0.9, 0.5}) {
    SmallGrid grid = one_line(10);
    grid.set_areas({1, 1});
    grid.line(1, 2, 1);
    grid.bus(2).bs_mvar = -60;
    grid.bus(2).vmin_pu = vmin_pu;
    EXPECT_TRUE(stays_in_lanes(grid, branch_outage(1)));
    const AreaReport report = Federation(grid, std::vector{branch_outage(1)}).solve()->report("branch-1");
    EXPECT_LT(bus_of(report, 2).vm_pu, 0.65);
    EXPECT_EQ(report.violations.size(), vmin_pu > 0.5 ? 1 : 0);
  }
}

// The plant at bus 2 reaches QMAX on the way, so the curve has a corner, and then nears its nose.
TEST(Ladder, FollowsACurveRoundItsCornerAsFarAsTheBaseFactorsServe) {
  for (const grid::Outage& outage : {branch_outage(2), unit_outage(3)}) {
    int kept = 0;
    for (int load_mw = 400; load_mw < 700; load_mw += 5) {
      SmallGrid grid = one_line(load_mw);
      grid.set_areas({1, 1});
      grid.unit(2, 0, 0).qmax_mvar = 50;
      outage.branches.empty() ? void(grid.unit(2, load_mw / 2.0, 0).qmax_mvar = 50) : void(grid.line(1, 2));
      const auto run = Federation(grid, std::vector{outage}).solve();
      if (stays_in_lanes(grid, outage)) {
        kept += bus_of(run->report(outage.id), 2).vm_pu < 0.86 ? 1 : 0;
      }
    }
    EXPECT_GT(kept, 2) << outage.id;
  }
}

/// Bus 3 is the star of a transformer, whose winding to bus 2 has a negative reactance. Bus 5 is a feeder's end.
SmallGrid with_a_star(double feeder_mw) {
  SmallGrid grid(5);
  grid.set_areas(std::vector(5, 1));
  grid.unit(1, 100 + feeder_mw);
  grid.line(1, 3, 0.1);
  grid.line(3, 2, -0.01);
  grid.line(3, 4, 0.1);
  grid.line(1, 2, 0.1);
  grid.line(2, 5, 0.02);
  grid.line(2, 5, 0.5);
  grid.load(2, 80, 10);
  grid.load(4, 20, 0);
  grid.load(5, feeder_mw, 0);
  return grid;
}

TEST(NegativeReactance, IsLostInTheLanesWithOtherLinesUnlessThoseLeadPastANose) {
  const grid::Outage both{.id = "both", .branches = {1, 4}};
  EXPECT_TRUE(stays_in_lanes(with_a_star(20), both));
  for (const double feeder_mw : {85, 150, 300}) {
    EXPECT_FALSE(stays_in_lanes(with_a_star(feeder_mw), both)) << feeder_mw;
  }
}

// The plant at bus 2 reaches QMAX. It would feel the winding, which is lost.
TEST(NegativeReactance, RaisesNoDoubtOfThePlantsOnceItIsLost) {
  SmallGrid grid = with_a_star(20);
  grid.unit(2, 0).qmax_mvar = 13.5;
  EXPECT_TRUE(stays_in_lanes(grid, branch_outage(2)));
  EXPECT_LT(bus_of(Federation(grid, std::vector{branch_outage(2)}).solve()->report("branch-2"), 2).vm_pu, 0.9999);
}

}  // namespace
}  // namespace tieline::solver::testing
