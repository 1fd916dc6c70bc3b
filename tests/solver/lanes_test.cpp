#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <algorithm>
#include <random>

#include "solver/small_grids.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

using Results = std::map<std::string, std::vector<double>>;

/// By outage, every magnitude; nothing for one without a solution.
Results magnitudes(const Solve& solve, std::span<const grid::Outage> outages) {
  Results results;
  for (const grid::Outage& outage : outages) {
    std::vector<double>& values = results[outage.id];
    if (solve.outage(outage.id).no_solution() == peer::REASON_NONE) {
      std::ranges::transform(solve.report(outage.id).buses, std::back_inserter(values), &BusReport::vm_pu);
    }
  }
  return results;
}

void expect_same(const Results& found, const Results& expected) {
  for (const auto& [id, values] : found) {
    EXPECT_THAT(values, ::testing::Pointwise(::testing::DoubleNear(1e-4), expected.at(id))) << id;
  }
}

class Lanes : public ::testing::TestWithParam<int> {
 protected:
  Lanes() : grid_(random_grid(40 + 10 * GetParam(), GetParam())) {
    cut_at_random(grid_, 2 + GetParam() % 4, GetParam());
    outages_ = single_and_busbar_outages(grid_);
    const auto solve = Federation(grid_, outages_).solve();
    EXPECT_LT(2 * solve->hard_outages.size(), outages_.size()) << "most outages stay in the lanes";
    expected_ = magnitudes(*solve, outages_);
  }

  ~Lanes() override { hwy::SetSupportedTargetsForTest(0); }

  grid::Grid grid_;
  std::vector<grid::Outage> outages_;
  Results expected_;
};

TEST_P(Lanes, EveryInstructionSetGivesTheSameAnswers) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    expect_same(magnitudes(*Federation(grid_, outages_).solve(), outages_), expected_);
  }
}

// A few outages by themselves run in a narrow group.
TEST_P(Lanes, OrderCompanyAndThreadsChangeNoAnswer) {
  std::ranges::shuffle(outages_, std::mt19937(GetParam()));
  for (const std::size_t count : {std::size_t{1}, std::size_t{3}, std::size_t{17}, outages_.size()}) {
    const auto some = std::span(outages_).first(count);
    expect_same(magnitudes(*Federation(grid_, some, {.replicas = 2, .threads = 3}).solve(), some), expected_);
  }
}

TEST_P(Lanes, WhatIsRememberedOfAnotherSnapshotChangesNoAnswer) {
  grid::Snapshot other;
  for (int bus = 0; bus < std::ssize(grid_.buses); ++bus) {
    other.readings.push_back({grid::Field::bus_pd, bus, grid_.buses[bus].pd_mw * (bus % 2 == 0 ? 0.7 : 1.1)});
  }
  const auto tie = std::ranges::find_if(grid_.branches, [this](const grid::Branch& branch) {
    return grid_.buses[branch.from].area != grid_.buses[branch.to].area;
  });
  other.readings.push_back({grid::Field::branch_status, static_cast<int>(tie - grid_.branches.begin()), 0});
  const Federation federation(grid_, outages_);
  ASSERT_EQ(federation.solve(other)->base().refusal(), peer::REASON_NONE);
  EXPECT_THAT(audit(*federation.solve(), grid_, outages_, {}).faults, ::testing::IsEmpty());
}

// Here the island takes the only unit with headroom, and the search for a slack throws it past 1e10 pu.
TEST(LaneIslands, ARunawayIslandDoesNotHideAShortfall) {
  const auto [grid, outages, conditions] = random_study(1822);
  const auto solve = Federation(grid, outages, conditions).solve();
  EXPECT_EQ(solve->outage("branch-1").no_solution(), peer::REASON_SHORTFALL);
}

TEST(LaneIslands, AnAreaWithNoTieUsesTheLanes) {
  grid::Grid grid = random_grid(60, 1);
  cut_at_random(grid, 1, 1);
  const std::vector<grid::Outage> outages = single_and_busbar_outages(grid);
  const auto solve = Federation(grid, outages).solve();
  EXPECT_LT(2 * solve->hard_outages.size(), outages.size());
  EXPECT_THAT(audit(*solve, grid, outages, {}).faults, ::testing::IsEmpty());
}

// A plant stands behind a link and a tie of 1e-7 pu each, so 1e-10 pu of its voltage is 1e-3 pu of the tie's flow.
TEST(LaneReads, APlantBehindAStiffLinkIsHeldAsFirmlyAsTheTie) {
  const auto [grid, outages, conditions] = random_study(6620);
  EXPECT_THAT(audit(*Federation(grid, outages, conditions).solve(), grid, outages, conditions).faults,
              ::testing::IsEmpty());
}

// The first takes seven exchanges and the second twenty iterations. Stopped at the tolerance, they fail the audit.
TEST(LaneReads, AnOutageThatConvergesSlowlyIsTakenFurther) {
  for (const int seed : {138258, 146546}) {
    const auto [grid, outages, conditions] = random_study(seed);
    EXPECT_THAT(audit(*Federation(grid, outages, conditions).solve(), grid, outages, conditions).faults,
                ::testing::IsEmpty())
        << seed;
  }
}

class NearCollapse : public ::testing::TestWithParam<int> {};

TEST_P(NearCollapse, SmallResidualsHideNoErrorOfVoltage) {
  const auto [grid, outages, conditions] = random_study(GetParam());
  EXPECT_THAT(audit(*Federation(grid, outages, conditions).solve(), grid, outages, conditions).faults,
              ::testing::IsEmpty());
}

// The second solve starts from the first one's answers, so its exchanges show nothing of the network.
TEST_P(NearCollapse, AGoodStartHidesNoErrorOfVoltage) {
  auto [grid, outages, conditions] = random_study(GetParam());
  conditions.replicas = 1;
  const Federation federation(grid, outages, conditions);
  ASSERT_EQ(federation.solve()->base().refusal(), peer::REASON_NONE);
  EXPECT_THAT(audit(*federation.solve(), grid, outages, conditions).faults, ::testing::IsEmpty());
}

// A long feeder in area 2 is loaded to within a hair of its nose, and area 1 loses one of many slight lines.
TEST(NearCollapseInsideAnArea, SmallResidualsHideNoErrorOfVoltage) {
  for (const double margin : {1e-2, 3e-3, 1e-3, 5e-4, 2e-4, 1e-4}) {
    SmallGrid grid(4);
    grid.set_areas({1, 1, 2, 2});
    std::vector<grid::Outage> outages;
    double admittance_pu = 100;
    grid.line(1, 2, 1 / admittance_pu);
    for (int element = 2; element < 30; ++element) {
      admittance_pu += 1 / grid.line(1, 2, 0.1 * element).x_pu;
      outages.push_back(branch_outage(element));
    }
    const double reactance_pu = 1 / admittance_pu + grid.line(2, 3, 0.01).x_pu + grid.line(3, 4, 2).x_pu;
    grid.bus(4).pd_mw = (1 - margin) * 100 / (2 * reactance_pu);
    grid.unit(1, grid.bus(4).pd_mw);
    SCOPED_TRACE(margin);
    EXPECT_LT(2 * solve(grid, outages)->hard_outages.size(), outages.size()) << "most outages stay in the lanes";
  }
}

// Network equivalents have such branches.
TEST(LongTie, IsNoSignOfCollapse) {
  SmallGrid grid = one_line();
  grid.line(1, 2);
  grid.line(1, 2, 70);
  EXPECT_THAT(solve(grid, {branch_outage(2)})->hard_outages, ::testing::IsEmpty());
}

// Two ties meet at a capacitor that all but cancels their halves, so area 2 is far stiffer than either tie.
TEST(ResonantBorder, RoundingKeepsNoOutageFromClosing) {
  for (const double detuning : {3e-2, 1e-2, 3e-3, 1e-3}) {
    SmallGrid grid = one_line(100, 5);
    grid.set_areas({1, 3, 2, 2, 4});
    grid.line(1, 3);
    grid.line(3, 4, -0.1 * (1 - detuning));
    grid.line(4, 2);
    grid.line(1, 5);
    grid.bus(5).pd_mw = 50;
    std::vector<grid::Outage> outages;
    for (int element = 6; element < 12; ++element) {
      grid.line(1, 2, 0.1 * element);
      grid.line(2, 5, 0.1 * element);
    }
    for (int element = 6; element < 18; ++element) {
      outages.push_back(branch_outage(element));
    }
    SCOPED_TRACE(detuning);
    EXPECT_THAT(solve(grid, outages)->hard_outages, ::testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(AfterAnOutage, NearCollapse, ::testing::Values(214636, 2320454, 2356560, 3050754));
INSTANTIATE_TEST_SUITE_P(WithPlantsAtTheirLimits, NearCollapse, ::testing::Values(2205806, 2330700));
INSTANTIATE_TEST_SUITE_P(AcrossABorderInTheBaseCase, NearCollapse, ::testing::Values(801666));
INSTANTIATE_TEST_SUITE_P(WhereRoundingWouldShow, NearCollapse, ::testing::Values(4100770, 5025708, 5117892, 5216874));
INSTANTIATE_TEST_SUITE_P(OnceTheOwnerHasLostItsVoltageControl, NearCollapse, ::testing::Values(4431178));

INSTANTIATE_TEST_SUITE_P(Seeds, Lanes, ::testing::Range(0, 6));

}  // namespace
}  // namespace tieline::solver::testing
