#include "solver/side_by_side.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// Three areas with a unit each. That at bus 1 can rise by 0.42 of its PMAX, that at bus 2 by 0.1, and the third is
/// lost.
class SlackBounds : public ::testing::Test {
 protected:
  static constexpr double headroom_mw = 212 - 122.337 + 10;

  /// The lost unit makes `lost_mw`, and the load is `excess_mw` over the schedules.
  std::unique_ptr<Solve> solve_with(double lost_mw, double excess_mw = 0) {
    SmallGrid grid(3);
    grid.unit(1, 122.337, 212);
    grid.unit(2, 90, 100);
    grid.unit(3, lost_mw, lost_mw);
    grid.load(2, 122.337 + 90 + lost_mw + excess_mw, 0);
    grid.line(1, 2, 0.02);
    grid.line(2, 3, 0.02);
    const Tap tap = [this](CenterId center, peer::Question question, const peer::Answer&) {
      for_each_question(question, [&, center](const peer::Question& each) {
        if (each.path().has_slack_end()) {
          asked_closely.insert(raw(center));
        }
        for (const peer::Move& move : each.path().moves()) {
          told_ends.insert(move.slack_range().most());
        }
      });
    };
    return solve(grid, {unit_outage(3)}, {.lanes = false, .tap = &tap});
  }

  std::set<std::uint32_t> asked_closely;
  std::set<double> told_ends;
};

TEST_F(SlackBounds, StayCoarseWhileTheHeadroomIsAmple) {
  EXPECT_EQ(solve_with(20)->outage("unit-3").no_solution(), peer::REASON_NONE);
  EXPECT_THAT(asked_closely, IsEmpty());
  EXPECT_THAT(told_ends, ElementsAre(0, 0.25));
}

TEST_F(SlackBounds, LeaveAnOutageAllOfTheHeadroom) {
  const auto run = solve_with(headroom_mw);
  ASSERT_EQ(run->outage("unit-3").no_solution(), peer::REASON_NONE);
  EXPECT_NEAR(output_of(run->report("unit-3"), 1).real(), 212, 1e-2);
  EXPECT_NEAR(output_of(run->report("unit-3"), 2).real(), 100, 1e-6);
  EXPECT_THAT(asked_closely, ElementsAre(1));
}

TEST_F(SlackBounds, LeaveAnOutageNoMoreThanThat) {
  EXPECT_EQ(solve_with(headroom_mw + 0.05)->outage("unit-3").no_solution(), peer::REASON_SHORTFALL);
}

TEST_F(SlackBounds, LeaveABaseCaseAllOfTheHeadroomAndNoMore) {
  EXPECT_EQ(solve_with(1, headroom_mw - 0.01)->base().refusal(), peer::REASON_NONE);
  EXPECT_EQ(solve_with(1, headroom_mw + 0.05)->base().refusal(), peer::REASON_SHORTFALL);
  EXPECT_THAT(asked_closely, ElementsAre(1));
}

TEST_F(SlackBounds, LeaveAUnitWithAHugePmaxItsRoomToGoDown) {
  for (const double pmax_mw : {1e9, 1e20}) {
    SmallGrid grid = one_line();
    grid.generators[0].pg_mw = 21;
    grid.generators[0].pmax_mw = pmax_mw;
    grid.unit(2, 99.5, 100).pmin_mw = 99.5;
    const auto run = Federation(grid, {}).solve();
    ASSERT_EQ(run->base().refusal(), peer::REASON_NONE) << pmax_mw;
    EXPECT_NEAR(output_of(run->report(), 1).real(), 0.5, 1e-3);
  }
}

}  // namespace
}  // namespace tieline::solver::testing
