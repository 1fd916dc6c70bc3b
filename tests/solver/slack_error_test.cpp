// The ties' mismatches add up to an error of the slack, which can move some bus far more than any X-node.

#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

TEST(SlackError, DoesNotShowAtTheFarEndOfALongArea) {
  auto [grid, outages, conditions] = random_study(82000052, 1000);
  const std::set<std::string> worst{"branch-1439", "branch-1462", "branch-1510", "busbar-2964"};
  ASSERT_GT(std::erase_if(outages, [&](const grid::Outage& each) { return !worst.contains(each.id); }), 0);
  ASSERT_EQ(outages.size(), worst.size());
  solve(grid, outages, conditions);
}

// Of what the reference unit adds, a hundredth reaches the ties.
TEST(SlackError, DoesNotHideBehindTheLossesOfItsOwnArea) {
  auto [grid, outages, conditions] = random_study(84000225, 250);
  std::erase_if(outages, [](const grid::Outage& each) { return each.id != "generator-151"; });
  ASSERT_EQ(outages.size(), 1);
  solve(grid, outages, conditions);
}

TEST(SlackError, DoesNotShowAtTheOneUnitWithHeadroom) {
  for (int seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    grid::Grid grid = random_grid(60, seed);
    cut_at_random(grid, 4, seed);
    const AreaReport base = Federation(grid, {}).solve()->report();
    for (grid::Generator& unit : grid.generators) {
      unit.pmin_mw = unit.pmax_mw = unit.pg_mw = output_of(base, unit.element).real();
    }
    // It stands behind a long line.
    const auto far = static_cast<grid::BusIndex>(grid.buses.size());
    grid.buses.push_back({.number = 1'000'000, .type = grid::BusType::pv, .area = grid.buses.front().area});
    grid.branches.push_back({grid.branches.back().element + 1, 0, far, {.x_pu = 8}});
    grid.generators.push_back({.element = grid.generators.back().element + 1,
                               .bus = far,
                               .pg_mw = 1,
                               .qmax_mvar = 100,
                               .qmin_mvar = -100,
                               .pmax_mw = 100,
                               .pmin_mw = -100});
    std::vector<grid::Outage> outages;
    for (int element = 1; element <= 25; ++element) {
      outages.push_back(branch_outage(element));
    }
    const auto run = Federation(grid, outages).solve();
    std::erase_if(outages,
                  [&](const grid::Outage& each) { return run->outage(each.id).no_solution() != peer::REASON_NONE; });
    EXPECT_GT(outages.size(), 5);
    EXPECT_THAT(audit(*run, grid, outages, {}).faults, ::testing::IsEmpty());
  }
}

}  // namespace
}  // namespace tieline::solver::testing
