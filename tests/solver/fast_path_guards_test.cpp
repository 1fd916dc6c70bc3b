// What the fast path must leave to the general one, which follows the curve.

#include <gmock/gmock.h>

#include <set>

#include "solver/small_grids.hpp"
#include "solver_support/feeders.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/narrow_ranges.hpp"
#include "solver_support/padding.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

bool is_handed_on(const std::string& kept_case, const std::string& outage, int idle_buses = 0) {
  RandomStudy study = read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/" + kept_case).study;
  std::erase_if(study.outages, [&](const grid::Outage& each) { return each.id != outage; });
  study.conditions.lanes = true;
  for (int bus = 0, count = static_cast<int>(study.grid.buses.size()); bus < count; ++bus) {
    enlarge(study.grid, bus, idle_buses);
  }
  return Federation(study.grid, study.outages, study.conditions).solve()->hard_outages.contains(outage);
}

// On the way to each of these roots the curve turns back at a limit, or it ends in other limit states.
TEST(FastPath, HandsOnAnOutageWhosePlantsWorkAgainstEachOther) {
  EXPECT_TRUE(is_handed_on("base-solution-near-its-nose/9915666.m", "branch-25"));
  EXPECT_TRUE(is_handed_on("only-the-lottery-finds-it/7793935.m", "branch-17"));
  EXPECT_TRUE(is_handed_on("sag-that-no-x-node-shows/60399411.m", "generator-2"));
}

// The plant at bus 42 reaches its setpoint only while the owner's, across a series capacitor, still holds its own.
TEST(FastPath, HandsOnAnOutageWhoseCurveTouchesALimitThatNoStepPasses) {
  EXPECT_TRUE(is_handed_on("limits-coupled-across-a-border/17561.m", "generator-11"));
}

TEST(FastPath, HandsOnADistantStateWithOtherLimitsBehindASeriesCapacitor) {
  const RandomStudy study = random_study(712'000'016);
  EXPECT_TRUE(
      Federation(study.grid, std::vector{unit_outage(1)}, study.conditions).solve()->hard_outages.contains("unit-1"));
}

// Each curve turns back, or ends at another root than the one that the base factors lead to.
TEST(FastPath, PassesNoWideTurnOfAResistiveFeeder) {
  for (const auto& [seed, id] :
       {std::pair(1366, "branch-4"), {4234, "branch-4"}, {4747, "generator-5"}, {5917, "branch-3"}}) {
    RandomStudy study = feeder_study(seed);
    std::erase_if(study.outages, [wanted = id](const grid::Outage& outage) { return outage.id != wanted; });
    const auto run = Federation(study.grid, study.outages, study.conditions).solve();
    EXPECT_TRUE(run->hard_outages.contains(id)) << seed;
    EXPECT_THAT(survey(*run, study.grid, study.outages, study.conditions).faults, ::testing::IsEmpty()) << seed;
  }
}

TEST(FastPath, HandsOnTheSameWhateverIdleBusesThereAre) {
  EXPECT_TRUE(is_handed_on("only-the-lottery-finds-it/4116540.m", "generator-1"));
  EXPECT_TRUE(is_handed_on("only-the-lottery-finds-it/4116540.m", "generator-1", 120));
}

/// In areas with few plants and with many, and with few buses and with many.
void expect_handed_on_at_any_size(RandomStudy study, const std::string& id) {
  std::erase_if(study.outages, [&](const grid::Outage& outage) { return outage.id != id; });
  for (const Padding& padding :
       {Padding{}, {.plants = 40}, {.idle_buses = 120}, {.plants = 200, .loaded_buses = 200}}) {
    const PaddedGrid padded(study.grid, padding);
    EXPECT_TRUE(Federation(padded.whole(), study.outages, study.conditions).solve()->hard_outages.contains(id))
        << id << " with " << padding.plants << " plants";
  }
}

TEST(FastPath, HandsOnPlantsThatSwitchBehindAResistanceInAnAreaOfAnySize) {
  expect_handed_on_at_any_size(feeder_study(31'562), "generator-3");
  expect_handed_on_at_any_size(feeder_study(111'006), "generator-2");
  expect_handed_on_at_any_size(feeder_study(8427), "branch-4");
  expect_handed_on_at_any_size(feeder_study(4747), "generator-5");
}

// The neighbour's plant, just across the capacitor, works against it.
TEST(FastPath, HandsOnAPlantThatSwitchesAtABorderCapacitorInAnAreaOfAnySize) {
  expect_handed_on_at_any_size(random_study(914'002'354), "branch-2");
}

// The island's last plant is a neighbour's. It touches QMIN on the way, and the losses of the new flows bring it back.
TEST(FastPath, HandsOnTheLossOfALargeLastPlantUnlessSeveralAreasHoldTheVoltage) {
  for (const auto& [seed, id] : {std::pair(963'000'513, "generator-1"), {924'001'496, "generator-3"}}) {
    const RandomStudy study = narrow_range_study(seed);
    expect_handed_on_at_any_size(study, id);
    const auto run = Federation(study.grid, study.outages, study.conditions).solve();
    EXPECT_THAT(survey(*run, study.grid, study.outages, study.conditions).faults, ::testing::IsEmpty()) << seed;
  }
}

TEST(FastPath, HandsOnAMovedSetpointAmongSwitchingPlantsInAnAreaOfAnySize) {
  expect_handed_on_at_any_size(random_study(916'017'120), "generator-16");
  expect_handed_on_at_any_size(random_study(918'001'456), "generator-9");
}

/// The plant at bus 2 reaches its limit when branch 3 is lost. Resistive spurs hang on the source.
SmallGrid with_a_resistive_line(bool behind_the_plant, int spurs) {
  SmallGrid grid(3 + spurs);
  grid.unit(1, 20);
  grid.unit(2, 0).qmax_mvar = 8;
  grid.load(3, 20, 10);
  grid.line(3, 2, 0.02).r_pu = behind_the_plant ? 0.04 : 0;
  grid.line(1, 3);
  grid.line(1, 3);
  for (int spur = 0; spur < spurs; ++spur) {
    grid.line(1, 4 + spur, 0.02).r_pu = 0.04;
  }
  grid.set_areas(std::vector(grid.buses.size(), 1));
  return grid;
}

TEST(FastPath, MindsOnlyTheResistiveLinesThatItsSwitchingPlantsFeel) {
  for (const int spurs : {1, 100}) {
    for (const bool behind_the_plant : {false, true}) {
      const auto run =
          Federation(with_a_resistive_line(behind_the_plant, spurs), std::vector{branch_outage(3)}).solve();
      EXPECT_EQ(run->hard_outages.contains("branch-3"), behind_the_plant) << spurs;
      EXPECT_LT(bus_of(run->report("branch-3"), 2).vm_pu, 0.9999);
    }
  }
}

// Each of the plants at buses 2 and 3 raises its voltage by making more. Across a capacitor of under 0.2 pu, the two
// together can lower theirs. Neither is at a limit, but the outage takes both a good part of the way.
SmallGrid with_coupled_plants(double x_pu) {
  SmallGrid grid(5);
  grid.unit(1, 50);
  for (const int bus : {2, 3}) {
    grid.unit(bus, 0).qmax_mvar = 1.2;
    grid.line(1, bus);
    grid.line(4, bus, 5);
  }
  grid.line(2, 3, -x_pu);
  grid.load(4, 50, 30);
  grid.line(1, 5, 0.01);
  grid.line(5, 4, 0.1);
  grid.line(5, 4, 0.1);
  return grid;
}

TEST(FastPath, JudgesThePlantsOfAllAreasTogether) {
  for (const double x_pu : {0.17, 0.25}) {
    for_every_cut(with_coupled_plants(x_pu), [&](const SmallGrid& cut) {
      EXPECT_EQ(Federation(cut, std::vector{branch_outage(8)}).solve()->hard_outages.contains("branch-8"), x_pu < 0.2)
          << x_pu;
    });
  }
}

// A batch tests the plants of its outages in common passes, and an area tells the same plants' response only once.
TEST(FastPath, JudgesThePlantsOfEachOutageAsIfItWereAlone) {
  SmallGrid grid = with_coupled_plants(0.17);
  grid.set_areas({1, 2, 3, 1, 1});
  std::vector<grid::Outage> outages;
  std::set<std::string> hard;
  for (int branch = 1; branch <= std::ssize(grid.branches); ++branch) {
    const bool is_hard = !Federation(grid, std::vector{branch_outage(branch)}).solve()->hard_outages.empty();
    for (int copy = 0; copy < 10; ++copy) {
      outages.emplace_back(branch_outage(branch)).id += "-" + std::to_string(copy);
      if (is_hard) {
        hard.insert(outages.back().id);
      }
    }
  }
  ASSERT_THAT(hard.size(), ::testing::AllOf(::testing::Gt(0), ::testing::Lt(outages.size())));
  const auto together = Federation(grid, outages).solve();
  for (const grid::Outage& outage : outages) {
    EXPECT_EQ(together->hard_outages.contains(outage.id), hard.contains(outage.id)) << outage.id;
  }
}

TEST(FastPath, HandsOnAStateAboveThePlausibleVoltages) {
  for (const double bs_mvar : {305.0, 345.0}) {
    SmallGrid grid = one_line(10);
    grid.line(1, 2, 1);
    grid.bus(2).bs_mvar = bs_mvar;
    grid.bus(2).vm_pu = 1.4;
    grid.bus(2).vmax_pu = 2;
    for_every_cut(grid, [&](const SmallGrid& cut) {
      const auto run = Federation(cut, std::vector{branch_outage(2)}).solve();
      const double vm_pu = bus_of(run->report("branch-2"), 2).vm_pu;
      EXPECT_NEAR(vm_pu, 1 / (1 - cut.buses[1].bs_mvar / 1000), 1e-3);
      EXPECT_EQ(run->hard_outages.contains("branch-2"), vm_pu > 1.5);
    });
  }
}

TEST(FastPath, TakesNoOutageWhereNoPlantHoldsAVoltage) {
  SmallGrid grid = one_line(10);
  grid.line(1, 2, 1);
  grid.generators[0].qmax_mvar = 45;
  grid.bus(2).bs_mvar = -50;
  for_every_cut(grid, [](const SmallGrid& cut) {
    EXPECT_TRUE(Federation(cut, std::vector{branch_outage(2)}).solve()->hard_outages.contains("branch-2"));
  });
}

}  // namespace
}  // namespace tieline::solver::testing
