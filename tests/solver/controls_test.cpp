// Remote and shared regulation, compensators and loads that depend on their voltage, against a central solver.

#include <gmock/gmock.h>

#include <fmt/format.h>
#include "grid/formats/named_text.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/snapshot.hpp"
#include "solver_support/controlled_flow.hpp"
#include "solver_support/random_controls.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::IsEmpty;

class RandomControls : public ::testing::TestWithParam<std::tuple<int, bool>> {};

TEST_P(RandomControls, EveryOutageEndsWhereACentralSolverDoes) {
  const auto [areas, lanes] = GetParam();
  ControlAudit found;
  for (int seed = 0; seed < 40; ++seed) {
    RandomStudy study = controlled_study(seed, areas, true);
    study.conditions.lanes = lanes;
    const auto run = Federation(study.grid, study.outages, study.conditions).solve();
    found += audit_controls(*run, grid::with_snapshot(study.grid, {}), study.outages, study.conditions.physics,
                            "seed " + std::to_string(seed) + ", ");
  }
  EXPECT_THAT(found.faults, IsEmpty());
  EXPECT_THAT(found.missed, IsEmpty());
  EXPECT_THAT(found.other_states, IsEmpty());
  EXPECT_GT(found.solved, 2000);
  EXPECT_GT(std::min({found.holding, found.limited, found.partly_limited}), 500);
  EXPECT_TRUE(lanes ? found.hard < found.solved / 4 : found.hard > found.solved * 7 / 8) << found.hard;
}

INSTANTIATE_TEST_SUITE_P(, RandomControls, ::testing::Combine(::testing::Values(1, 2, 5), ::testing::Bool()));

// Each has a compensator with a slope in an area with a link of no impedance.
TEST(Controls, ASlopeIsSolvedAndReadBesideStiffLinks) {
  for (const int seed : {144, 188, 193, 428}) {
    const RandomStudy study = controlled_study(seed, 1 + seed % 5, false);
    const auto run = Federation(study.grid, study.outages, study.conditions).solve();
    const ControlAudit found =
        audit_controls(*run, grid::with_snapshot(study.grid, {}), study.outages, study.conditions.physics);
    EXPECT_THAT(found.faults, IsEmpty()) << seed;
    EXPECT_THAT(found.missed, IsEmpty()) << seed;
    EXPECT_GT(found.solved, 10) << seed;
  }
}

// In the tame ones a member of a group reaches its own limit, and the other one moves the regulated voltage the wrong
// way. In the last, a group behind a series capacitor in another area leaves its limit only halfway along the curve.
TEST(Controls, ACurveThatTurnsInsideAGroupIsNotConnected) {
  for (const auto& [seed, id, is_tame] :
       {std::tuple(95, "branch-61", true), {360, "branch-68", true}, {32, "branch-46", false}}) {
    for (const bool lanes : {true, false}) {
      RandomStudy study = controlled_study(seed, 1 + seed % 5, is_tame);
      std::erase_if(study.outages, [id = id](const grid::Outage& each) { return each.id != id; });
      study.conditions.lanes = lanes;
      const auto run = Federation(study.grid, study.outages, study.conditions).solve();
      EXPECT_EQ(run->outage(id).no_solution(), peer::REASON_NONE) << seed;
      EXPECT_FALSE(run->outage(id).connected()) << seed << (lanes ? " in the lanes" : "");
    }
  }
}

// A series capacitor lies between buses that groups regulate, and their transformers hide it from the plants.
TEST(Controls, TheBaseStateOfOpposedGroupsIsTheSameInEveryCut) {
  for (const int seed : {74, 746, 811, 1169, 1311, 1447}) {
    std::map<std::int64_t, double> uncut_pu;
    for (int areas = 1; areas <= 4; ++areas) {
      const RandomStudy study = controlled_study(seed, areas, false);
      for (const BusReport& bus : Federation(study.grid, {}, study.conditions).solve()->report().buses) {
        ASSERT_NEAR(bus.vm_pu, uncut_pu.try_emplace(bus.bus, bus.vm_pu).first->second, 1e-5) << seed << " in " << areas;
      }
    }
  }
}

TEST(Controls, OutagesOfALargerNetworkStayOnTheFastPath) {
  const synth::Study study = synth::make_study({.areas = 4, .buses = 800, .ties = 16, .contingencies = 10, .seed = 1});
  const grid::Grid grid = with_random_controls(study.grid, 1).grid;
  std::vector<grid::Outage> outages = grid::all_single_outages(grid);
  // What is left are the units, and their paths.
  std::erase_if(outages, [&](const grid::Outage& each) {
    return !each.branches.empty() && each.branches[0] < std::ssize(study.grid.branches);
  });
  const ControlAudit found =
      audit_controls(*Federation(grid, outages).solve(), grid::with_snapshot(grid, {}), outages, {});
  EXPECT_THAT(found.faults, IsEmpty());
  EXPECT_THAT(found.missed, IsEmpty());
  EXPECT_GT(found.solved, 100);
  EXPECT_LT(found.hard, found.solved / 20);
}

// These plants are meshed, so the loss of a line leaves them with a weak hold on their buses.
TEST(Controls, PlantsThatLoseTheirDirectPathsStayOnTheFastPath) {
  const grid::Grid grid =
      synth::make_study({.areas = 4, .buses = 3000, .ties = 40, .contingencies = 10, .seed = 5, .controls = true}).grid;
  std::vector<grid::Outage> outages = grid::all_single_outages(grid);
  const grid::Grid merged = grid::with_snapshot(grid, {});
  std::erase_if(outages, [&](const grid::Outage& each) {
    return each.branches.empty() || std::ranges::none_of(merged.generators, [&](const grid::Generator& unit) {
             const grid::Branch& branch = merged.branches[each.branches[0]];
             return std::minmax(branch.from, branch.to) == std::minmax(unit.bus, unit.control.regulated_bus);
           });
  });
  const auto run = Federation(grid, outages).solve();
  std::vector<grid::Outage> unconnected = outages;
  std::erase_if(unconnected, [&](const grid::Outage& each) { return run->outage(each.id).connected(); });
  EXPECT_THAT(unconnected, ::testing::Not(IsEmpty()));
  const auto general = Federation(grid, unconnected, {.lanes = false}).solve();
  for (const grid::Outage& outage : unconnected) {
    EXPECT_EQ(general->outage(outage.id).no_solution(), peer::REASON_NONE) << outage.id;
    EXPECT_TRUE(run->hard_outages.contains(outage.id)) << outage.id;
  }
  const ControlAudit found = audit_controls(*run, merged, outages, {});
  EXPECT_THAT(found.faults, IsEmpty());
  EXPECT_THAT(found.missed, IsEmpty());
  EXPECT_GT(found.solved, 30);
  EXPECT_LE(found.hard, found.solved / 10) << found.solved;
}

/// Units 2 and 3 stand behind transformers at two sections of a busbar, which a distant source feeds.
class Station : public ::testing::TestWithParam<bool> {
 protected:
  enum Bus : std::uint8_t { source = 1, west, east, west_unit, east_unit };

  /// Each unit has `qmin_mvar,qmax_mvar,vg_pu,regulated_bus,key,slope_pu,compensator,regulates`.
  void solve(std::string_view west_unit_row, std::string_view east_unit_row, std::string_view outage_rows = "",
             std::string_view readings = "") {
    const grid::Grid grid = grid::read_named_text(fmt::format(R"(tieline model,1
base_mva,100
[bus]
name,base_kv,reference,area
Source,400,1,1
West,400,,2
East,400,,2
West unit,20,,2
East unit,20,,2
[switch]
name,from_bus,to_bus
Coupler,West,East
[branch]
name,from_bus,to_bus,x_pu
West line,Source,West,0.1
East line,Source,East,0.1
West step-up,West unit,West,0.05
East step-up,East unit,East,0.05
[gen]
name,bus,pg_mw,qg_mvar,pmax_mw,qmin_mvar,qmax_mvar,vg_pu,regulated_bus,key,slope_pu,compensator,regulates
Grid,Source,100,0,900,,,1,,,,,
G2,West unit,0,7,0,{}
G3,East unit,0,9,0,{}
[load]
name,bus,p_mw,q_mvar
Far town,Source,100,0
Town,West,0,20
[end]
)",
                                                              west_unit_row, east_unit_row),
                                                  "station.csv", {});
    const auto outages =
        grid::read_outages(fmt::format("id,kind,element\nidle,branch,West line\n{}", outage_rows), "list", grid);
    run_ = Federation(grid, outages, {.lanes = GetParam()})
               .solve(grid::read_snapshot(fmt::format("table,element,field,value\n{}", readings), "snapshot", grid,
                                          grid::Coverage::study, {}));
  }

  [[nodiscard]] AreaReport state(const std::string& outage) const {
    return outage.empty() ? run_->report() : run_->report(outage);
  }
  [[nodiscard]] double vm(Bus bus, const std::string& outage = "") const {
    const AreaReport report = state(outage);
    return std::ranges::find(report.buses, std::int64_t{bus}, &BusReport::bus)->vm_pu;
  }
  [[nodiscard]] double mvar(int unit, const std::string& outage = "") const {
    const AreaReport report = state(outage);
    return std::ranges::find(report.generators, unit, &GeneratorReport::element)->power_mva.imag();
  }

  std::unique_ptr<Solve> run_;
};

TEST_P(Station, PlantsShareByTheirKeysOrElseByTheirRangesOrElseAlike) {
  for (const auto& [first, second, ratio] : {std::tuple("-100,100,1.02,West,75,,,", "-200,200,1.05,East,25,,,", 3.0),
                                             {"-100,100,1.02,West,75,,,", "-200,200,1.05,East,,,,", 0.5},
                                             {"-9999,9999,1.02,West,,,,", "-200,200,1.05,East,,,,", 1.0}}) {
    solve(first, second, "first,generator,G2\n");
    EXPECT_NEAR(vm(west), 1.02, 1e-6);
    EXPECT_NEAR(mvar(2) / mvar(3), ratio, 1e-5);
    EXPECT_NEAR(vm(west, "first"), 1.05, 1e-6) << "the setpoint is the first running unit's";
  }
}

TEST_P(Station, AGroupIsOneAcrossAClosedCouplerAndTwoOnceItOpens) {
  solve("-100,100,1.02,West,75,,,", "-200,200,1.05,East,25,,,", "split,switch,Coupler\n");
  EXPECT_NEAR(vm(east), 1.02, 1e-4);
  EXPECT_NEAR(mvar(2) / mvar(3), 3, 1e-5);
  EXPECT_NEAR(vm(west, "split"), 1.02, 1e-6);
  EXPECT_NEAR(vm(east, "split"), 1.05, 1e-6);
}

TEST_P(Station, APlantWhoseBusIsRegulatedByAnotherJoinsIt) {
  solve("-100,100,1.06,West,,,,", "-100,100,1.02,West unit,,,,", "other,generator,G3\n");
  EXPECT_NEAR(vm(west_unit), 1.02, 1e-6);
  EXPECT_NEAR(mvar(2), mvar(3), 1e-4);
  EXPECT_NEAR(mvar(2, "other"), 100, 1e-3) << "it regulates the busbar again, and cannot reach 1.06 pu";
}

TEST_P(Station, AUnitKeepsItsScheduleWhileItsRegulatedBusIsDark) {
  solve("-100,100,1.02,East unit,,,,", "0,0,1,,,,,0", "dark,branch,East step-up\n");
  EXPECT_NEAR(vm(east_unit), 1.02, 1e-6);
  EXPECT_NEAR(mvar(2, "dark"), 7, 1e-9);
  const double after_outage = vm(west_unit, "dark");
  solve("-100,100,1.02,East unit,,,,", "0,0,1,,,,,0", "", "branch,East step-up,status,0\n");
  EXPECT_NEAR(mvar(2), 7, 1e-9);
  EXPECT_NEAR(vm(west_unit), after_outage, 1e-5);
}

TEST_P(Station, AUnitWhosePathLeadsThroughAnotherCentersPlantGoesToItsLimit) {
  solve("-30,80,1.02,East,,,,", "0,0,1,,,,,0", "split,switch,Coupler\n");
  EXPECT_NEAR(vm(east), 1.02, 1e-6);
  EXPECT_NEAR(mvar(2, "split"), 80, 1e-3);
  solve("-30,80,1.02,East,,,,", "0,0,1,,,,,0", "", "switch,Coupler,status,0\n");
  EXPECT_NEAR(mvar(2), 80, 1e-3);
}

TEST_P(Station, AUnitHoldsABusThatItReachesOnlyThroughAnotherCenter) {
  const std::string weak_source = "gen,Grid,regulates,0\nbus,Source,bs,-60\n";
  solve("-300,300,1.02,East,,,,", "0,0,1,,,,,0", "split,switch,Coupler\n", weak_source);
  EXPECT_NEAR(vm(east, "split"), 1.02, 1e-5);
  const double after_outage = mvar(2, "split");
  solve("-300,300,1.02,East,,,,", "0,0,1,,,,,0", "town,load,Town\n", weak_source + "switch,Coupler,status,0\n");
  EXPECT_NEAR(vm(east), 1.02, 1e-6);
  EXPECT_NEAR(mvar(2), after_outage, 0.01);
  EXPECT_NEAR(vm(east, "town"), 1.02, 1e-5);
  EXPECT_NEAR(mvar(2, "town"), after_outage - 21, 1);
}

TEST_P(Station, ACompensatorFollowsItsSlopeAndEndsAsAShunt) {
  solve("-30,30,1.02,,,0.04,1,", "0,0,1,,,,,0", "lighter,load,Town\n");
  EXPECT_NEAR(vm(west_unit, "lighter") + 0.04 * mvar(2, "lighter") / 100, 1.02, 1e-6);
  solve("-30,10,1.02,,,0.04,1,", "0,0,1,,,,,0", "weaker,generator,G3\nweaker,branch,East line\n");
  EXPECT_LT(vm(west_unit, "weaker"), 0.996);
  EXPECT_NEAR(mvar(2, "weaker"), 10 * std::pow(vm(west_unit, "weaker"), 2), 1e-4);
}

TEST_P(Station, ACompensatorKeepsNoIslandAlive) {
  const std::string most_load = "load,Town,p,150\ngen,G3,status,0\n";
  solve("-30,30,1.02,,,,1,", "0,0,1,,,,,0", "apart,branch,West line\napart,branch,East line\n", most_load);
  ASSERT_EQ(run_->outage("apart").no_solution(), peer::REASON_NONE);
  EXPECT_TRUE(run_->outage("apart").islanding());
  EXPECT_NEAR(vm(source, "apart"), 1, 1e-6);
  EXPECT_EQ(vm(west, "apart"), 0);
  solve("-30,30,1.02,,,,1,", "0,0,1,,,,,0", "", most_load + "branch,West line,status,0\nbranch,East line,status,0\n");
  ASSERT_EQ(run_->base().refusal(), peer::REASON_NONE);
  EXPECT_NEAR(vm(source), 1, 1e-6);
  EXPECT_EQ(vm(west), 0);
}

TEST_P(Station, UnitsThatSwitchesJoinAreOnePlantWhateverTheOutagesOpen) {
  const grid::Grid grid = grid::read_named_text(R"(tieline model,1
base_mva,100
[bus]
name,base_kv,reference,area
Source,400,1,1
West,400,,2
East,400,,2
Bay,400,,2
[switch]
name,from_bus,to_bus
Coupler,West,East
Breaker,Bay,East
[branch]
name,from_bus,to_bus,x_pu
West line,Source,West,0.1
East line,Source,East,0.1
[gen]
name,bus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,vg_pu
Grid,Source,100,900,,,1
G2,West,0,0,-50,50,1.03
G3,Bay,0,0,-100,100,1.01
G4,East,0,0,-200,200,1
[load]
bus,p_mw
East,100
[end]
)",
                                                "station.csv", {});
  const auto outages = grid::read_outages(
      "id,kind,element\nsplit,switch,Coupler\nbay,switch,Breaker\nline,branch,West line\n", "list", grid);
  run_ = Federation(grid, outages, {.lanes = GetParam()}).solve();
  for (const char* outage : {"", "bay", "line"}) {
    EXPECT_NEAR(vm(west, outage), 1.03, 2e-5) << outage;
    EXPECT_NEAR(mvar(4, outage), 4 * mvar(2, outage), 0.01) << outage;
  }
  EXPECT_NEAR(vm(west, "split"), 1.03, 2e-5);
  EXPECT_NEAR(vm(east, "split"), 1.01, 2e-5);
  EXPECT_EQ(run_->hard_outages.contains("bay"), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(, Station, ::testing::Bool());

}  // namespace
}  // namespace tieline::solver::testing
