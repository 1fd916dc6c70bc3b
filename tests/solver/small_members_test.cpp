#include <fmt/format.h>
#include <gtest/gtest.h>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr int host_buses = 3000;
constexpr int members = 40;

/// A binary tree of loads below two units, with members of one bus each on its last leaves.
grid::Grid host_with_members() {
  std::string buses;
  std::string branches;
  for (int bus = 1; bus <= host_buses + members; ++bus) {
    const bool is_member = bus > host_buses;
    buses += fmt::format("{} {} 0.1 0.02 0 0 {} 1 0 110 1 1.1 0.9;\n", bus, std::max(4 - bus, 1),
                         is_member ? 1 + bus - host_buses : 1);
    if (bus > 1) {
      branches += fmt::format("{} {} 0.002 0.02 0 0 0 0 0 0 1 -360 360;\n", is_member ? bus - members : bus / 2, bus);
    }
  }
  const std::string units = "1 150 0 500 -500 1 100 1 500 0;\n2 150 0 500 -500 1 100 1 500 0;\n";
  return grid::read_matpower(
      fmt::format(
          "mpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [\n{}];\nmpc.gen = [\n{}];\nmpc.branch = [\n{}];\n", buses,
          units, branches),
      "tree");
}

TEST(SmallMembers, AreNotChargedToTheBudgetAsIfEachWereAsLargeAsTheOwner) {
  const grid::Grid whole = host_with_members();
  std::vector<grid::Outage> outages = grid::all_single_outages(whole);
  std::erase_if(outages, [](const grid::Outage& each) { return each.id != "generator-2"; });
  // One question would take all of it if they were.
  const Work most{.cpu_us = std::llround(members * host_buses * continuation::bus_cpu_us),
                  .bytes = continuation::outage_work.bytes};
  const auto run = Federation(whole, outages, {.lanes = false, .most_work = most}).solve();
  EXPECT_EQ(run->outage("generator-2").no_solution(), peer::REASON_NONE);
}

/// Bus 3 is a member, whose only plant reaches QMAX when branch 1 is lost. Each further bus is an area with a large
/// plant.
SmallGrid member_among(int firm_areas) {
  SmallGrid grid(3 + firm_areas);
  grid.set_areas({1, 1});
  grid.unit(1, 50);
  grid.load(2, 50, 10);
  grid.unit(3, 0).qmax_mvar = 3;
  grid.line(1, 2);
  grid.line(1, 2);
  grid.line(2, 3, 0.2);
  for (int bus = 4; bus < 4 + firm_areas; ++bus) {
    grid.line(1, bus, 0.02);
    grid.unit(bus, 0);
  }
  return grid;
}

TEST(SmallMembers, LoseTheirLastPlantInTheLanesIfFirmAreasHoldTheVoltage) {
  for (const int firm_areas : {1, 5}) {
    const SmallGrid grid = member_among(firm_areas);
    const std::vector outages{branch_outage(1)};
    const auto run = Federation(grid, outages).solve();
    EXPECT_EQ(run->hard_outages.empty(), firm_areas == 5);
    EXPECT_LT(bus_of(run->report("branch-1"), 3).vm_pu, 0.9999);
    EXPECT_THAT(survey(*run, grid, outages, {}).faults, ::testing::IsEmpty());
  }
}

TEST(SmallMembers, RelyOnNoFirmAreaThatTheOutageCutsOff) {
  const SmallGrid grid = member_among(5);
  const auto is_hard = [&](std::vector<std::int32_t> branches) {
    return !Federation(grid, std::vector<grid::Outage>{{.id = "ties", .branches = std::move(branches)}})
                .solve()
                ->hard_outages.empty();
  };
  EXPECT_FALSE(is_hard({3}));
  EXPECT_TRUE(is_hard({3, 4, 5, 6, 7}));
}

}  // namespace
}  // namespace tieline::solver::testing
