// What exported cases contain and textbooks do not.

#include "solver/batch/schedule.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// Each runs with outages on the fast path and on the general one.
class OddElement : public ::testing::TestWithParam<bool> {
 protected:
  Conditions conditions{.lanes = GetParam()};
};

TEST_P(OddElement, ABranchIntoItselfIsAShuntUntilItIsLost) {
  for (const double x_pu : {0.0, 1e-6, 0.05}) {
    SmallGrid grid = one_line();
    grid.line(2, 2, x_pu).b_pu = 0.2;
    SmallGrid shunted = one_line();
    shunted.bus(2).bs_mvar = 20;
    const auto run = solve(grid, {branch_outage(2)}, conditions);
    EXPECT_NEAR(bus_of(run->report(), 2).vm_pu, bus_of(solve(shunted)->report(), 2).vm_pu, 1e-6);
    expect_one_line_result(run->report("branch-2"));
  }
}

/// Buses 3 and up are a chain that runs as an island, with its unit and a branch into itself at the far end.
SmallGrid island_with_a_loop(int bus_count) {
  SmallGrid grid = one_line(100, 2 + bus_count);
  for (int number = 3; number <= 2 + bus_count; ++number) {
    grid.bus(number).area = 2;
    grid.load(number, 2, 1);
    grid.line(number - 1, number).in_service = number > 3;
  }
  grid.unit(2 + bus_count, 2 * bus_count);
  grid.line(2 + bus_count, 2 + bus_count).b_pu = 0.02;
  return grid;
}

TEST_P(OddElement, ABranchIntoItselfMayStandInAnIslandOfAnySize) {
  for (int bus_count = 1; bus_count <= 11; ++bus_count) {
    SCOPED_TRACE(bus_count);
    const SmallGrid grid = island_with_a_loop(bus_count);
    const int loop = grid.branches.back().element;
    const auto run = solve(grid, {branch_outage(loop)}, conditions);
    EXPECT_NEAR(output_of(run->report("branch-" + std::to_string(loop)), 2).imag() - output_of(run->report(), 2).imag(),
                2, 1e-2);
  }
}

// A write past the last entry seldom shows by itself.
TEST(EvaluationOrder, EachEntryOfALineIsThatOfItsFarEnd) {
  const SmallGrid grid = island_with_a_loop(4);
  const Layout layout(grid);
  const EvaluationOrder order = Schedule(grid, layout).evaluation;
  for (std::size_t line = 0; line < layout.edges.size(); ++line) {
    const auto [from, to] = layout.edges[line];
    const auto& entries = order.entries[line];
    EXPECT_EQ(entries.has_value(), from != to);
    if (entries) {
      EXPECT_EQ(order.neighbours.entries.at(entries->from_by_to), order.arrival_of[to]);
      EXPECT_EQ(order.neighbours.entries.at(entries->to_by_from), order.arrival_of[from]);
    }
  }
}

TEST_P(OddElement, ATransformerIntoItselfCirculatesPower) {
  for (int seed = 1; seed <= 20; ++seed) {
    grid::Grid grid = random_grid(20, seed);
    cut_at_random(grid, 3, seed);
    std::vector<grid::Outage> outages;
    for (grid::BusIndex bus = seed % 4; bus < grid.buses.size(); bus += 4) {
      const int element = grid.branches.back().element + 1;
      grid.branches.push_back(
          {element, bus, bus, {0.01, 0.2, 0.04, {.a_mva = 5.0 * bus}, 1 + 0.005 * bus, 0.2 * seed}});
      outages.push_back(branch_outage(element));
    }
    outages.push_back(branch_outage(1));
    SCOPED_TRACE(seed);
    solve(grid, outages, conditions);
  }
}

TEST_P(OddElement, AUnitWithNoSetpointKeepsThatOfItsBusWhenTheFirstIsLost) {
  SmallGrid grid = one_line();
  grid.generators[0].vg_pu = 1.02;
  grid.unit(1, 10).vg_pu = 0;
  const auto run = Federation(grid, std::vector{unit_outage(1)}, conditions).solve();
  EXPECT_NEAR(bus_of(run->report("unit-1"), 1).vm_pu, 1.02, 1e-6);
}

TEST_P(OddElement, InvertedLimitsThatAreNotInUseChangeNothing) {
  SmallGrid grid = one_line(130);
  grid.generators[0].pg_mw = 100;
  std::swap(grid.generators[0].qmin_mvar, grid.generators[0].qmax_mvar);
  grid.generators[0].pmin_mw = 3000;
  grid.unit(2, 30) = {.element = 2, .bus = 1, .pg_mw = 30, .qmax_mvar = -5, .qmin_mvar = 5, .vg_pu = 0};
  grid.bus(2).type = grid::BusType::pq;
  conditions.physics = {.slack = SlackRule::reference, .q_limits = false};
  const auto run = Federation(grid, std::vector{unit_outage(2)}, conditions).solve();
  expect_one_line_result(run->report());
  EXPECT_NEAR(output_of(run->report(), 1).imag(), 10.1021, 1e-3);
  EXPECT_NEAR(output_of(run->report("unit-2"), 1).real(), 130, 1e-2);
}

TEST_P(OddElement, AVoltageLimitOfZeroIsNoneExceptUnderTheRulesOfOldSolutions) {
  SmallGrid grid = one_line();
  grid.line(1, 2).b_pu = -0.4;
  grid.bus(2).vmax_pu = grid.bus(2).vmin_pu = 0;
  const std::vector outages{branch_outage(2)};
  EXPECT_THAT(Federation(grid, outages, conditions).solve()->report().violations, ::testing::IsEmpty());
  conditions.physics.rules = Rules::of_0_1;
  EXPECT_THAT(Federation(grid, outages, conditions).solve()->report().violations, ::testing::SizeIs(2));
}

INSTANTIATE_TEST_SUITE_P(Paths, OddElement, ::testing::Bool());

}  // namespace
}  // namespace tieline::solver::testing
