// A weak spot, or a neighbour's radial bus, takes no outage out of the lanes unless that outage is itself hard.

#include <gmock/gmock.h>

#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::IsEmpty;

/// Area 1 feeds area 2 over two ties, and loses one of twelve parallel lines inside. Buses from 5 on are spare.
struct TwoAreas {
  explicit TwoAreas(const std::vector<int>& spare_areas) : grid(4 + static_cast<int>(spare_areas.size())) {
    std::vector<int> areas{1, 1, 2, 2};
    areas.insert(areas.end(), spare_areas.begin(), spare_areas.end());
    grid.set_areas(areas);
    for (int element = 1; element <= 12; ++element) {
      grid.line(1, 2, 0.1 * element);
      outages.push_back(branch_outage(element));
    }
    grid.line(2, 3);
    grid.line(1, 3);
    grid.line(3, 4, 0.02);
    grid.unit(1, 100);
    grid.unit(4, 100);
    grid.bus(2).pd_mw = 80;
    grid.bus(3).pd_mw = 120;
  }

  [[nodiscard]] grid::Outage loss_of_last_line() const { return branch_outage(static_cast<int>(grid.branches.size())); }

  SmallGrid grid;
  std::vector<grid::Outage> outages;
};

TEST(WeakSpot, AVillageBehindASmallTransformerKeepsNoOutageFromTheLanes) {
  auto [grid, outages] = TwoAreas({1, 2});
  grid.line(2, 5, 12);
  grid.line(5, 6);
  grid.bus(6).pd_mw = 0.2;
  EXPECT_THAT(solve(grid, outages)->hard_outages, IsEmpty());
}

TEST(WeakSpot, ARingOfCablesThatHoldsNoTieIsOpenedInTheLanes) {
  TwoAreas study({1, 1, 1});
  study.outages.clear();
  for (const auto& [from, to] : {std::pair(2, 5), {5, 6}, {6, 7}, {7, 2}}) {
    study.grid.line(from, to, 2);
    study.outages.push_back(study.loss_of_last_line());
  }
  study.grid.bus(6).pd_mw = 0.1;
  EXPECT_THAT(solve(study.grid, study.outages)->hard_outages, IsEmpty());
}

TEST(WeakSpot, AFeederAtItsNoseBehindAPlantCostsNoExchange) {
  const auto exchanges = [](double loading) {
    auto [grid, outages] = TwoAreas({2});
    grid.line(4, 5, 2);
    grid.bus(5).pd_mw = loading * 25;
    const auto run = solve(grid, outages);
    EXPECT_THAT(run->hard_outages, IsEmpty());
    return run->batches.exchanges;
  };
  EXPECT_LE(exchanges(0.99999), exchanges(0.9));
}

TEST(WeakSpot, TheRoundingOfASketchMovesNoFeederAtItsNose) {
  auto [grid, outages] = TwoAreas({2});
  grid.line(4, 5, 2);
  grid.bus(5).pd_mw = 0.9999 * 25;
  const auto run = solve(grid, outages);
  const peer::OutageResult& result = run->outage(outages.front().id);
  const Solve::Center& center = run->centers().rbegin()->second;
  const OutageReporter read = outage_reporter(*center.solver, center.snapshot, center.record.results);
  const std::vector<center::OutageState> stored = center.states_after(OutageKey{result.key()});
  const double exact_pu = read(result, stored).buses.back().vm_pu;
  ASSERT_LT(exact_pu, 0.72);
  ASSERT_EQ(stored.at(0).batch().flow_sketch_size(), 3);
  for (int sum = 0; sum < 3; ++sum) {
    for (const float error_pu : {-8e-5F, -2e-5F, 2e-5F, 8e-5F}) {
      std::vector<center::OutageState> rounded = stored;
      rounded[0].mutable_batch()->mutable_flow_sketch()->at(sum) += error_pu;
      EXPECT_NEAR(read(result, rounded).buses.back().vm_pu, exact_pu, 1e-4) << "sum " << sum << " by " << error_pu;
    }
  }
}

TEST(WeakSpot, AnOutageThatFailedOnceIsBackInTheLanesAtOnce) {
  auto [grid, outages] = TwoAreas({1});
  grid.line(2, 5, 0.5);
  grid.line(2, 5, 0.5);
  grid.bus(5).pd_mw = 10;
  outages = {branch_outage(static_cast<int>(grid.branches.size()))};
  const Federation federation(grid, outages);
  EXPECT_THAT(federation.solve({{{grid::Field::bus_pd, 4, 130}}})->hard_outages, ::testing::SizeIs(1));
  EXPECT_THAT(federation.solve()->hard_outages, IsEmpty());
}

TEST(WeakSpot, ALowVoltageStartsTheSameSearchForAHigherRootInEverySnapshot) {
  const Federation federation(one_line(350), {});
  const int cold = federation.solve()->base_case.exchanges;
  ASSERT_EQ(federation.solve({{{grid::Field::bus_pd, 1, 351}}})->base().refusal(), peer::REASON_NONE);
  EXPECT_EQ(federation.solve()->base_case.exchanges, cold);
  const int without_sag = Federation(one_line(100), {}).solve()->base_case.exchanges;
  EXPECT_LE(without_sag, 5);
  EXPECT_GT(cold, 2 * without_sag);
}

TEST(WeakSpot, ACollapseLeavesTheLanesBeforeAnyExchange) {
  auto [grid, outages] = TwoAreas({1});
  grid.line(2, 5, 2);
  grid.line(2, 5, 0.1);
  grid.bus(5).pd_mw = 100;
  const auto run = Federation(grid, std::vector{branch_outage(static_cast<int>(grid.branches.size()))}).solve();
  EXPECT_THAT(run->hard_outages, ::testing::SizeIs(1));
  EXPECT_EQ(run->batches.exchanges, 0);
}

TEST(RadialNeighbour, IsDarkenedInTheLanes) {
  TwoAreas study({1, 2, 3, 3});
  study.grid.line(4, 8);
  study.grid.line(6, 7);
  study.grid.line(5, 6);
  study.outages = {study.loss_of_last_line()};
  study.grid.line(2, 5);
  study.outages.push_back(study.loss_of_last_line());
  study.grid.bus(6).pd_mw = 10;
  study.grid.bus(7).pd_mw = 5;
  study.grid.bus(8).pd_mw = 20;
  const auto run = solve(study.grid, study.outages);
  EXPECT_THAT(run->hard_outages, IsEmpty());
  for (const grid::Outage& outage : study.outages) {
    EXPECT_TRUE(run->outage(outage.id).islanding());
    EXPECT_DOUBLE_EQ(run->report(outage.id).lost_load_mw, 15);
  }
}

TEST(RadialNeighbour, ThatOutweighsTheRestSurvivesInItsPlace) {
  TwoAreas study({2});
  study.grid.line(2, 5);
  study.grid.bus(5).pd_mw = 500;
  study.grid.unit(5, 500);
  const auto run = solve(study.grid, {study.loss_of_last_line()});
  EXPECT_DOUBLE_EQ(run->report(study.loss_of_last_line().id).lost_load_mw, 200);
}

}  // namespace
}  // namespace tieline::solver::testing
