// A snapshot waits for its longest chain of exchanges. These are the kinds of outage that have had the longest.

#include <gmock/gmock.h>

#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr int first_plant = 5;

/// Bus 1 feeds the load at bus 4 through a double line, and by way of bus 3. Small plants around the load reach their
/// limits one after another as one circuit is lost.
SmallGrid with_small_plants(int count, double load_mw) {
  SmallGrid grid(first_plant - 1 + count);
  grid.unit(1, load_mw);
  grid.line(1, 2, 0.3);
  grid.line(1, 2, 0.075);
  grid.line(2, 3, 0.01);
  grid.line(3, 4, 0.01);
  grid.load(4, load_mw, 0);
  for (int plant = 0; plant < count; ++plant) {
    grid.line(4, first_plant + plant, 0.05 * count);
    grid.unit(first_plant + plant, 0, 0).qmax_mvar = (80.0 + 200.0 * plant / count) / count;
    grid.bus(first_plant + plant).area = 2;
  }
  grid.set_areas({1, 1, 2, 2});
  return grid;
}

Cost cost_of_collapse(const SmallGrid& grid) {
  const auto run = solve(grid, {branch_outage(2)});
  EXPECT_EQ(run->outage("branch-2").no_solution(), peer::REASON_COLLAPSE);
  return run->hard_outages.at("branch-2");
}

TEST(ASmallOwnerWithManyPlants, DoesNotGoFromLimitToLimit) {
  SmallGrid grid = with_small_plants(420, 400);
  grid.bus(3).area = 1;
  for (int plant = 0; plant < 420; plant += 2) {
    grid.bus(first_plant + plant).area = 1;
    grid.branches[4 + plant].from = 2;
  }
  EXPECT_LE(cost_of_collapse(grid).exchanges, 25) << "95 in lockstep, with the searches of a small network";
}

}  // namespace
}  // namespace tieline::solver::testing
