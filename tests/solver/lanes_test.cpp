#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <algorithm>
#include <random>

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

INSTANTIATE_TEST_SUITE_P(Seeds, Lanes, ::testing::Range(0, 6));

}  // namespace
}  // namespace tieline::solver::testing
