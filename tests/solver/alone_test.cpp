// What the owner of an outage may decide against the other areas' equivalents.

#include "solver/continuation/alone.hpp"

#include "solver/continuation/plan.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/turn.hpp"
#include "solver/load_ramp.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// The neighbour's plant at bus 1 feeds the owner's load at bus 3, whose nose is at half of it. The plant then makes
/// 500 MVAr, and 380 at the last state. The owner's own plant is far away.
SmallGrid fed_by_a_neighbour(double tie_x_pu, double qmax_mvar) {
  SmallGrid grid(4);
  grid.set_areas({2, 1, 1, 1});
  grid.unit(1, 1000).qmax_mvar = qmax_mvar;
  grid.unit(4, 0);
  grid.load(3, 1000, 0);
  grid.line(1, 2, tie_x_pu);
  grid.line(2, 3, 0.1 - tie_x_pu);
  grid.line(2, 4, 100);
  return grid;
}

struct Found {
  CurveEnd turn;
  int exchanges = 0;
};

Found quiet_turn_of(const SmallGrid& grid) {
  LoadRamp ramp(grid);
  const CheckedPoint last_state = ramp.state_at(0.485);
  const CurveEnd expected = plan_curve(last_state.point, 1, 1).turn;
  EXPECT_TRUE(expected.beyond);
  const int before = ramp.coordinator().exchanges();
  const CurveEnd turn = ramp.run([&](Coordinator& each) { return find_quiet_turn(each, last_state, expected); });
  EXPECT_TRUE(!turn.has_turn() || shows_turn(last_state, turn));
  return {turn, ramp.coordinator().exchanges() - before};
}

TEST(AQuietTurn, TakesOneExchange) {
  const Found found = quiet_turn_of(fed_by_a_neighbour(1e-4, 2000));
  ASSERT_TRUE(found.turn.beyond);
  EXPECT_NEAR(found.turn.share(), 0.5, 1e-3);
  EXPECT_EQ(found.exchanges, 1);
}

TEST(AQuietTurn, MovesNoXNode) {
  EXPECT_FALSE(quiet_turn_of(fed_by_a_neighbour(0.05, 2000)).turn.has_turn());
}

TEST(AQuietTurn, PassesNoLimitOfAPlantThatHoldsTheXNodeStill) {
  EXPECT_FALSE(quiet_turn_of(fed_by_a_neighbour(1e-4, 420)).turn.has_turn());
}

// The far side has the factors of the near one, as if a large area had kept its rows, and so has the wrong sign.
TEST(TheReviewOfATurn, ClosesInAgainIfBothSidesLieBeyondIt) {
  LoadRamp ramp(fed_by_a_neighbour(1e-4, 2000));
  const CheckedPoint last_state = alone(ramp.state_at(0.485));
  CurveEnd turn = plan_curve(last_state.point, 1, 1).turn;
  ASSERT_TRUE(turn.beyond);
  Position stale = turn.last->at;
  std::vector<Pair> step(stale.area->state().vm.size());
  for (std::size_t node = 0; node < step.size(); ++node) {
    const State& beyond = turn.beyond->at.area->state();
    step[node] = {beyond.va[node] - stale.area->state().va[node], beyond.vm[node] - stale.area->state().vm[node]};
  }
  stale.area->take(step, 1);
  stale.boundary = turn.beyond->at.boundary;
  stale.parameter = turn.beyond->at.parameter;
  evaluate(stale);
  turn.last.point = std::make_shared<const Linearisation>(std::move(stale));
  ASSERT_EQ(turn.last->sign, last_state->sign);
  const auto reviewed = ramp.run([&](Coordinator& each) { return review_turn(each, last_state, turn); });
  ASSERT_TRUE(reviewed);
  EXPECT_EQ(linearise(reviewed->last->at, 0)->sign, last_state->sign);
  EXPECT_NEAR(reviewed->share(), 0.5, 1e-3);
}

}  // namespace
}  // namespace tieline::solver::testing
