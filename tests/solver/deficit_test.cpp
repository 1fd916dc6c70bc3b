// The proof that an island's units cannot cover its load.

#include "solver/continuation/deficit.hpp"

#include <gmock/gmock.h>

#include "base/malformed.hpp"
#include "solver/side_by_side.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

/// Two units that can make 300 MW, and a load behind a line. Each bus is an area.
SmallGrid supplying(double load_mw, double x_pu = 0.02) {
  SmallGrid grid(3);
  grid.unit(1, 120, 200);
  grid.unit(2, 80, 100);
  grid.load(3, load_mw, 20);
  grid.line(1, 2, 0.02).r_pu = 0.002;
  grid.line(2, 3, x_pu).r_pu = 0.002;
  return grid;
}

class Deficit : public ::testing::Test {
 protected:
  std::unique_ptr<Solve> solve_on(Occasion occasion, const grid::Grid& grid) {
    bounds.clear();
    const Tap tap = [this](CenterId center, peer::Question question, const peer::Answer&) {
      for_each_question(question, [&, center](const peer::Question& each) {
        if (bounds_an_export(each)) {
          bounds[center].push_back(each.path().export_bound_pu());
        }
      });
    };
    return Federation(grid, {}, {.tap = &tap, .occasion = occasion}).solve_base();
  }

  PerCenter<std::vector<double>> bounds;
};

TEST_F(Deficit, IsProvedInAFewExchangesByOneBoundForEachArea) {
  const auto run = solve_on(Occasion::live_snapshot, supplying(400));
  EXPECT_EQ(run->base().refusal(), peer::REASON_SHORTFALL);
  EXPECT_THAT(run->base().suspect_centers(), Not(IsEmpty()));
  EXPECT_LE(run->base_case.exchanges, 4);
  ASSERT_THAT(bounds, AllOf(SizeIs(3), Each(::testing::Pair(::testing::_, SizeIs(1)))));
  double sum = 0;
  for (const auto& [center, own] : bounds) {
    sum += own.front();
  }
  EXPECT_LE(sum, 0);
}

TEST_F(Deficit, IsNotAskedAboutWhileTheHeadroomCoversTheLoad) {
  EXPECT_EQ(solve_on(Occasion::live_snapshot, supplying(295))->base().refusal(), peer::REASON_NONE);
  EXPECT_THAT(bounds, IsEmpty());
}

// Behind the weaker lines, the network gives way before the headroom ends.
TEST_F(Deficit, HasOneReasonInAStudyInASnapshotAndInEveryCut) {
  for (const double x_pu : {0.02, 0.3, 1.0}) {
    for (const double load_mw : {301, 305, 330, 400, 1000}) {
      for (const std::vector<int>& areas : {std::vector{1, 2, 3}, {1, 1, 2}, {1, 2, 2}, {1, 1, 1}}) {
        SmallGrid grid = supplying(load_mw, x_pu);
        grid.set_areas(areas);
        EXPECT_EQ(solve_on(Occasion::live_snapshot, grid)->base().refusal(), peer::REASON_SHORTFALL) << x_pu << load_mw;
        EXPECT_EQ(solve_on(Occasion::study, grid)->base().refusal(), peer::REASON_SHORTFALL) << x_pu << load_mw;
        EXPECT_THAT(bounds, IsEmpty());
      }
    }
  }
}

TEST_F(Deficit, IsNotTheReasonOfACollapseWithHeadroomOrOfAMistakeOfUnits) {
  EXPECT_EQ(solve_on(Occasion::live_snapshot, supplying(280, 1))->base().refusal(), peer::REASON_DIVERGED);
  EXPECT_EQ(solve_on(Occasion::live_snapshot, supplying(400'000))->base().refusal(), peer::REASON_DIVERGED);
}

TEST(AnAreasExport, IsBoundedOnlyCoarselyAndWhereNothingPassiveGivesPower) {
  const auto stays_below = [](const grid::Grid& grid, double bound_pu) {
    return must_export_less(build_network(grid, {}), bound_pu);
  };
  SmallGrid grid = supplying(400);
  EXPECT_TRUE(stays_below(grid, coarse_export_bound(-0.98)));
  EXPECT_FALSE(stays_below(grid, -1));
  EXPECT_THROW(stays_below(grid, -0.98), Malformed);
  grid.bus(3).gs_mw = -1;
  EXPECT_FALSE(stays_below(grid, 0));
  grid = supplying(400);
  grid.branches.back().circuit.r_pu = -0.002;
  EXPECT_FALSE(stays_below(grid, 0));
}

}  // namespace
}  // namespace tieline::solver::testing
