// Two feeders on their lower branches leave every determinant its sign.

#include <gmock/gmock.h>

#include <cmath>

#include "solver/small_grids.hpp"
#include "solver_support/feeders.hpp"
#include "solver_support/root_grade.hpp"
#include "solver_support/root_search.hpp"

namespace tieline::solver::testing {
namespace {

constexpr double feeder_x_pu = 0.5;

/// Buses 3 and 4 each hang on bus 2.
SmallGrid twin_feeders(double qd_mvar, double bs_mvar, double second_mw = 57) {
  SmallGrid grid(4);
  grid.unit(1, 220);
  grid.load(2, 100, 20);
  grid.line(1, 2, 0.005);
  for (const auto& [bus, pd_mw] : {std::pair(3, 60.0), {4, second_mw}}) {
    grid.load(bus, pd_mw, qd_mvar);
    grid.bus(bus).bs_mvar = bs_mvar;
    grid.line(2, bus, feeder_x_pu);
  }
  return grid;
}

/// Each feeder's equations are a quadratic in the square of its voltage.
void expect_upper_roots(const SmallGrid& grid, const AreaReport& report) {
  for (const int number : {3, 4}) {
    const grid::Bus& bus = grid.buses[number - 1];
    const double p = feeder_x_pu * bus.pd_mw / 100;
    const double q = feeder_x_pu * bus.qd_mvar / 100;
    const double a = 1 - feeder_x_pu * bus.bs_mvar / 100;
    const double half = std::pow(bus_of(report, 2).vm_pu, 2) / 2 - a * q;
    EXPECT_NEAR(bus_of(report, number).vm_pu, std::sqrt(half + std::sqrt(half * half - a * a * (p * p + q * q))) / a,
                2e-4);
  }
}

void expect_upper_base_case(const SmallGrid& cut) {
  const auto run = Federation(cut, {}).solve();
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
  expect_upper_roots(cut, run->report());
}

TEST(TwinFeeders, LeaveTheLowerRootsThatTheirModelStates) {
  for (const double second_mw : {57, 60}) {
    SmallGrid grid = twin_feeders(10, 0, second_mw);
    for (const int bus : {3, 4}) {
      grid.bus(bus).vm_pu = 0.35;
      grid.bus(bus).va_deg = -60;
    }
    for_every_cut(grid, expect_upper_base_case);
  }
}

TEST(TwinFeeders, LeaveLowerRootsThatLieAtUsualVoltages) {
  for_every_cut(twin_feeders(100, 110), expect_upper_base_case);
}

// Held at its X-nodes, the feeders' area is past one more nose for each line whose capacitor is its neighbour's.
TEST(TwinFeeders, AreNotExcusedByAnyNumberOfSeriesCapacitors) {
  for (const bool are_ties : {false, true}) {
    SmallGrid grid = twin_feeders(100, 110);
    grid.set_areas({1, are_ties ? 1 : 2, 2, 2});
    for (int lines = 1; lines <= 5; ++lines) {
      SCOPED_TRACE(lines);
      const int first = static_cast<int>(grid.buses.size()) + 1;
      for (const int area : {1, 2, 2}) {
        grid.buses.push_back({.number = std::ssize(grid.buses) + 1, .area = area, .base_kv = 380});
      }
      grid.line(1, first, -0.4);
      grid.line(first, first + 1, 0.02);
      grid.line(first + 1, first + 2, 0.7).r_pu = 0.01;
      grid.load(first + 2, 120, 20);
      expect_upper_base_case(grid);
    }
  }
}

TEST(TwinFeeders, AreNotLeftOnTheLowerBranchByTheOutageOfBothMainLines) {
  SmallGrid grid = twin_feeders(100, 110);
  grid.line(2, 3, 0.03);
  grid.line(2, 4, 0.03);
  const std::vector<grid::Outage> tower{{.id = "tower", .branches = {3, 4}}};
  for (const bool lanes : {true, false}) {
    for_every_cut(grid, [&](const SmallGrid& cut) {
      const auto run = Federation(cut, tower, {.lanes = lanes}).solve();
      ASSERT_EQ(run->outage("tower").no_solution(), peer::REASON_NONE);
      EXPECT_FALSE(run->outage("tower").connected());
      expect_upper_roots(cut, run->report("tower"));
    });
  }
}

// With half of both its load and its capacitor, such a feeder has no root.
TEST(ACompensatedFeeder, HasOnlyItsHighRootTakenForUpperByTheOracle) {
  SmallGrid grid(2);
  grid.unit(1, 0);
  grid.line(1, 2, 1);
  grid.load(2, 0, 90);
  grid.bus(2).bs_mvar = 80;
  const Physics physics;
  const WholeNetwork network(grid, physics, permitted_islands(grid, nullptr).front());
  const Island island(grid, physics, network, network.slacks.front());
  for (const int sign : {-1, 1}) {
    CentralState state = start_of(grid, network, nullptr);
    state.vm[1] = (1 + sign * std::sqrt(1 - 4 * 0.2 * 0.9)) / (2 * 0.2);
    EXPECT_EQ(side_of(island, state), sign > 0 ? Side::upper : Side::lower);
  }
}

TEST(RandomFeeders, PassTheAudit) {
  for (int seed = 0; seed < 100; ++seed) {
    const auto [grid, outages, conditions] = feeder_study(seed);
    EXPECT_THAT(survey(*Federation(grid, outages, conditions).solve(), grid, outages, conditions).faults,
                ::testing::IsEmpty())
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace tieline::solver::testing
