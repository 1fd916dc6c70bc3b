// A snapshot waits for its longest chain of exchanges. These are the kinds of outage that have had the longest.

#include <gmock/gmock.h>

#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr int plants = 420;
constexpr int first_plant = 5;

/// Bus 1 feeds the load at bus 4 through a double line. Small plants around that load reach their limits one after
/// another as one circuit is lost, and a weak feeder hangs on it. All that is the second area's.
SmallGrid with_small_plants(double load_mw, double feeder_mw = 0) {
  constexpr int feeder = first_plant + plants;
  SmallGrid grid(feeder);
  grid.set_areas(std::vector(feeder, 2));
  grid.set_areas({1, 1});
  grid.unit(1, load_mw);
  grid.line(1, 2, 0.3);
  grid.line(1, 2, 0.075);
  grid.line(2, 3, 0.01);
  grid.line(3, 4, 0.01);
  grid.load(4, load_mw, 0);
  for (int plant = 0; plant < plants; ++plant) {
    grid.line(4, first_plant + plant, 0.05 * plants);
    grid.unit(first_plant + plant, 0, 0).qmax_mvar = (80.0 + 200.0 * plant / plants) / plants;
  }
  grid.line(4, feeder, 2);
  grid.load(feeder, feeder_mw, 0);
  return grid;
}

/// Every other plant moves to bus 3, which becomes the first area's.
SmallGrid with_half_in_the_owner(SmallGrid grid) {
  grid.bus(3).area = 1;
  for (int plant = 0; plant < plants; plant += 2) {
    grid.bus(first_plant + plant).area = 1;
    grid.branches[4 + plant].from = 2;
  }
  return grid;
}

/// The review of a turn does, and so do the searches round one.
bool predicts_limits(const peer::Question& question) {
  return std::ranges::any_of(question.several().each(), predicts_limits) ||
         std::ranges::any_of(question.path().moves(),
                             [](const auto& move) { return move.curve().has_switching_rank(); });
}

/// Of the outage's curve, without the searches beyond it.
int exchanges_to_turn(const SmallGrid& grid) {
  int exchanges = 0;
  bool has_turned = false;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer&) {
    const bool is_of_outage =
        question.path().outage() != 0 || (question.has_several() && question.several().each(0).path().outage() != 0);
    has_turned = has_turned || (is_of_outage && predicts_limits(question));
    exchanges += is_of_outage && !has_turned ? 1 : 0;
  };
  const auto run = solve(grid, {branch_outage(2)}, {.tap = &tap});
  EXPECT_EQ(run->outage("branch-2").no_solution(), peer::REASON_COLLAPSE);
  return exchanges;
}

TEST(ASmallOwnerWithManyPlants, DoesNotGoFromLimitToLimit) {
  EXPECT_LE(exchanges_to_turn(with_half_in_the_owner(with_small_plants(400))), 15) << "about 30 in lockstep";
}

TEST(AnOwnerWithFewPlants, LeavesLockstepAmongAnotherAreasMany) {
  EXPECT_LE(exchanges_to_turn(with_small_plants(220, 22.5)), 75) << "about 100 if it stops at all their limits";
}

TEST(ANoseInAnotherArea, IsApproachedByHowFarThatAreaGot) {
  EXPECT_LE(exchanges_to_turn(with_half_in_the_owner(with_small_plants(250, 22))), 35) << "about 50 in equal sections";
  EXPECT_LE(exchanges_to_turn(with_half_in_the_owner(with_small_plants(250, 21))), 25) << "over 30 in equal sections";
}

}  // namespace
}  // namespace tieline::solver::testing
