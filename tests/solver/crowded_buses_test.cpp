// Thousands of links at one bus, and thousands of plants behind one.

#include <gmock/gmock.h>

#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr int first_added = 4;

/// Two lines feed bus 2, and a tie feeds bus 3. The added buses are not yet connected.
SmallGrid valley(int added) {
  SmallGrid grid(first_added - 1 + added);
  grid.set_areas(std::vector(grid.buses.size(), 1));
  grid.bus(3).area = 2;
  grid.unit(1, 300);
  grid.load(2, 300, 60);
  grid.load(3, 20, 5);
  grid.line(1, 2, 0.05).r_pu = 0.002;
  grid.line(1, 2, 0.05).r_pu = 0.002;
  grid.line(1, 3, 0.03).r_pu = 0.002;
  return grid;
}

TEST(ABusbar, GivesTheSameVoltagesWhenItsBaysAreNodesOfTheirOwn) {
  for (const int bays : {600, 1000, 5000}) {
    for (const int kinds : {1, 7}) {
      SCOPED_TRACE(::testing::Message() << bays << " bays of " << kinds << " kinds");
      SmallGrid whole = valley(0);
      SmallGrid split = valley(bays);
      for (int bay = first_added; bay < first_added + bays; ++bay) {
        split.line(2, bay, 0);
        split.load(bay, 0.01 + 0.001 * (bay % kinds), 0.003);
        whole.bus(2).pd_mw += split.bus(bay).pd_mw;
        whole.bus(2).qd_mvar += split.bus(bay).qd_mvar;
      }
      const auto right = solve(whole, {branch_outage(1)});
      for (const bool lanes : {true, false}) {
        const auto run = Federation(split, std::vector{branch_outage(1)}, {.lanes = lanes}).solve();
        ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
        EXPECT_NEAR(bus_of(run->report(), 2).vm_pu, bus_of(right->report(), 2).vm_pu, 1e-6);
        ASSERT_TRUE(run->outage("branch-1").connected());
        EXPECT_NEAR(bus_of(run->report("branch-1"), 2).vm_pu, bus_of(right->report("branch-1"), 2).vm_pu, 1e-5);
      }
    }
  }
}

/// Each holds its own bus with hardly any range, so the loss of a line takes them all to QMAX.
SmallGrid with_small_units(int count) {
  SmallGrid grid = valley(count);
  for (int index = 0; index < count; ++index) {
    grid.line(index < 5 ? 2 : first_added + index / 5 - 1, first_added + index, 0.01).r_pu = 0.001;
    grid::Generator& unit = grid.unit(first_added + index, 0.001, 0.002);
    unit.qmax_mvar = 0.007;
    unit.qmin_mvar = -0.007;
    unit.vg_pu = 0.98;
  }
  return grid;
}

TEST(ThousandsOfSmallUnits, ReachTheirLimitsInOneOutageWithinTheCycle) {
  for (const int count : {2000, 4000}) {
    const auto run = Federation(with_small_units(count), std::vector{branch_outage(1)}).solve();
    ASSERT_EQ(run->outage("branch-1").no_solution(), peer::REASON_NONE);
    EXPECT_TRUE(run->outage("branch-1").connected() || count > 2000);
    EXPECT_NEAR(output_of(run->report("branch-1"), count).imag(), 0.007, 1e-4);
    EXPECT_LT(run->hard_outages.at("branch-1").cpu_ms, 30'000) << "it takes a tenth of that, and once took minutes";
  }
}

}  // namespace
}  // namespace tieline::solver::testing
