// The size of a network may change what a hard outage costs, but must not give it a wrong verdict.

#include <gmock/gmock.h>

#include "grid/formats/study.hpp"
#include "solver/continuation/constants.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/feeders.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/narrow_ranges.hpp"
#include "solver_support/padding.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::IsEmpty;

constexpr int many_buses = continuation::modest_area_buses + 1;
constexpr int many_ties = continuation::small_network_ties + 1;

RandomStudy only(const std::string& outage, RandomStudy study) {
  std::erase_if(study.outages, [&](const grid::Outage& each) { return each.id != outage; });
  EXPECT_EQ(study.outages.size(), 1);
  return study;
}

RandomStudy kept(const std::string& name, const std::string& outage) {
  return only(outage, read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/" + name + ".m").study);
}

struct Outcome {
  peer::Reason reason{};
  std::vector<std::string> faults;
};

Outcome outcome_of(RandomStudy study, const Padding& padding = {}) {
  const PaddedGrid grid(study.grid, padding);
  study.conditions.reduce_report = std::bind_front(&PaddedGrid::reduce_to_core, &grid);
  const auto run = Federation(grid.whole(), study.outages, study.conditions).solve();
  return {run->outage(study.outages.at(0).id).no_solution(),
          survey(*run, grid.core(), study.outages, study.conditions).faults};
}

void expect_reason(const Outcome& outcome, peer::Reason reason) {
  EXPECT_EQ(outcome.reason, reason);
  EXPECT_THAT(outcome.faults, IsEmpty());
}

/// The reference bus gets more plants than a search can pass, and loads for them to feed. Its own unit has no limits
/// that matter, so nothing changes for the rest.
RandomStudy among_many_plants(RandomStudy study) {
  grid::Grid& grid = study.grid;
  const grid::Bus reference = grid.buses.front();
  const double vg_pu = grid.generators.front().vg_pu;
  for (int added = 0; added < many_buses; ++added) {
    const auto bus = static_cast<grid::BusIndex>(grid.buses.size());
    grid.buses.push_back({.number = 1000 + added, .area = reference.area, .base_kv = reference.base_kv});
    grid.buses.back().qd_mvar = 0.1;
    grid.branches.push_back({static_cast<int>(grid.branches.size()) + 1, 0, bus, {.x_pu = 0.1}});
    if (added <= continuation::most_plants_of_a_wide_search) {
      grid.buses.back().type = grid::BusType::pv;
      grid.generators.push_back(
          {.element = static_cast<int>(grid.generators.size()) + 1, .bus = bus, .qmax_mvar = 50, .qmin_mvar = -50});
      grid.generators.back().vg_pu = vg_pu;
    }
  }
  return study;
}

/// Each tie that stays becomes several in parallel, so that the areas which give way have wide borders.
RandomStudy with_split_ties(RandomStudy study) {
  grid::Grid& grid = study.grid;
  std::vector<int> ties;
  for (int row = 0; row < std::ssize(grid.branches); ++row) {
    const grid::Branch& branch = grid.branches[row];
    if (grid.buses[branch.from].area != grid.buses[branch.to].area && std::abs(branch.circuit.x_pu) > 1e-4 &&
        std::ranges::count(study.outages.at(0).branches, row) == 0) {
      ties.push_back(row);
    }
  }
  const int parts = many_ties / static_cast<int>(ties.size()) + 1;
  for (const int row : ties) {
    grid::Circuit& circuit = grid.branches[row].circuit;
    circuit.r_pu *= parts;
    circuit.x_pu *= parts;
    circuit.b_pu /= parts;
    grid::Branch twin = grid.branches[row];
    for (int part = 1; part < parts; ++part) {
      twin.element = static_cast<int>(grid.branches.size()) + 1;
      grid.branches.push_back(twin);
    }
  }
  return study;
}

TEST(AmongManyTies, ANarrowBorderShowsNoNoseBeforeTheTrueOne) {
  expect_reason(outcome_of(kept("interior-moves-more-than-the-x-nodes/705692", "branch-13"), {.ties = many_ties}),
                peer::REASON_COLLAPSE);
}

TEST(AmongManyTies, AWideBorderFeignsNoTurn) {
  expect_reason(outcome_of(with_split_ties(kept("newton-wanders-first/16390", "branch-2"))), peer::REASON_COLLAPSE);
  EXPECT_THAT(outcome_of(with_split_ties(kept("legal-state-behind-a-nose/5200753", "busbar-73"))).faults, IsEmpty());
}

TEST(AmongManyTies, OpposedPlantsHaveTheirLimitStatesSearched) {
  expect_reason(outcome_of(kept("only-many-draws-find-it/12577899", "generator-9"), {.ties = many_ties}),
                peer::REASON_NONE);
}

// The owner's own blends take the start for a lower root.
TEST(AmongManyTies, OnlyTheWholeTestTurnsARootDown) {
  expect_reason(outcome_of(kept("nose-of-failed-equivalents/582945", "branch-12"), {.ties = many_ties}),
                peer::REASON_NONE);
}

TEST(AmongManyLoads, OpposedPlantsHaveTheirLimitStatesSearched) {
  for (const auto& [name, outage] : {std::pair("limits-coupled-across-a-border/17561", "branch-21"),
                                     {"nose-that-limits-explain/1314295", "branch-9"},
                                     {"shortfall-only-at-another-root/10809079", "generator-4"}}) {
    SCOPED_TRACE(name);
    expect_reason(outcome_of(kept(name, outage), {.loaded_buses = many_buses}), peer::REASON_NONE);
  }
}

TEST(AmongManyLoads, TheStateJustBeyondAFaintTurnIsFound) {
  for (const int loaded_buses : {continuation::small_area_buses + 1, many_buses}) {
    expect_reason(outcome_of(only("branch-19", feeder_study(4747)), {.loaded_buses = loaded_buses}), peer::REASON_NONE);
  }
}

// The outage changes the stiffness of an X-node by 0.03 pu, which is much on a feeder.
TEST(AmongManyLoads, KeptFactorsFeignNoTurnAtAWeakTie) {
  const Outcome outcome =
      outcome_of(only("branch-5", feeder_study(20413)), {.loaded_buses = many_buses, .ties = many_ties});
  EXPECT_NE(outcome.reason, peer::REASON_COLLAPSE);
  EXPECT_THAT(outcome.faults, IsEmpty());
}

TEST(AmongManyPlants, ATurnAtTheBottomOfADipIsPassed) {
  const grid::Grid grid =
      grid::read_case_file(TIELINE_SOURCE_DIR "/tests/solver/networks/turn-at-the-bottom-of-a-dip.m");
  expect_reason(outcome_of(among_many_plants({grid, {{.id = "both", .generators = {3, 4}}}})), peer::REASON_NONE);
}

TEST(AmongManyPlants, ANoseIsPassedIfALimitJustBeyondBringsTheCurveForward) {
  expect_reason(outcome_of(among_many_plants(only("tower-2", feeder_study(861000529)))), peer::REASON_NONE);
}

TEST(AmongManyPlants, TheCurveIsFollowedRoundAllTheirTurns) {
  const Padding padding{.plants = 33, .loaded_buses = 20, .plant_mva = 0.1};
  expect_reason(outcome_of(only("generator-2", narrow_range_study(2227)), padding), peer::REASON_NONE);
}

TEST(AmongManyPlants, AFlatTurnWithNoVoltageHeldIsNoCollapse) {
  const Padding padding{.plants = 33, .plant_mva = 0.1};
  EXPECT_THAT(outcome_of(only("generator-3", narrow_range_study(1125)), padding).faults, IsEmpty());
}

// Only the neighbours' smallest plants hold a voltage, so none of those areas may be spared.
TEST(AmongManyPlants, AnOwnerThatHoldsNoVoltageAsksEveryArea) {
  const Padding padding{.plants = 201, .loaded_buses = many_buses, .ties = many_ties, .plant_mva = 0.1};
  expect_reason(outcome_of(only("generator-3", narrow_range_study(778000000)), padding), peer::REASON_COLLAPSE);
}

TEST(AmongManyPlants, TheFastPathPassesNoSuchNose) {
  RandomStudy study = among_many_plants(only("tower-2", feeder_study(861000529)));
  study.conditions.lanes = true;
  expect_reason(outcome_of(study), peer::REASON_NONE);
}

}  // namespace
}  // namespace tieline::solver::testing
