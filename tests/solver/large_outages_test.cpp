// The lanes need memory in proportion to the square of the elements that they take out.

#include <numeric>

#include "solver/area/equations.hpp"
#include "solver/batch/batches.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// Bus 3 of area 2 is fed through 100 parallel lines of area 1.
SmallGrid corridor() {
  SmallGrid grid(3);
  grid.set_areas({1, 1, 2});
  for (int line = 0; line < 100; ++line) {
    grid.line(1, 2, 2);
  }
  grid.line(2, 3, 0.02);
  grid.unit(1, 50);
  grid.load(3, 50, 10);
  return grid;
}

grid::Outage first_lines(int count) {
  grid::Outage outage{.id = std::to_string(count), .branches = std::vector<std::int32_t>(count)};
  std::iota(outage.branches.begin(), outage.branches.end(), 0);
  return outage;
}

TEST(LargeOutages, TakeTheGeneralPath) {
  EXPECT_THAT(solve(corridor(), {first_lines(64)})->hard_outages, ::testing::IsEmpty());
  const auto run = solve(corridor(), {first_lines(65)});
  EXPECT_THAT(run->hard_outages, ::testing::ElementsAre(::testing::Key("65")));
  EXPECT_EQ(run->outage("65").no_solution(), peer::REASON_NONE);
}

TEST(LargeOutages, MakeSmallerBatches) {
  const grid::Model model{.grid = corridor(), .outages = std::vector(500, first_lines(20))};
  std::size_t planned = 0;
  for (const std::vector<int>& batch : plan_batches(model, Layout(model.grid))) {
    EXPECT_THAT(20 * batch.size(), ::testing::AllOf(::testing::Gt(200), ::testing::Le(512)));
    planned += batch.size();
  }
  EXPECT_EQ(planned, model.outages.size());
}

}  // namespace
}  // namespace tieline::solver::testing
