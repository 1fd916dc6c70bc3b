// Switches and limits at the ends of lines, from a named model to the reported violations.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

#include "grid/formats/named_text.hpp"
#include "grid/model/schema.hpp"
#include "grid/model/topology.hpp"
#include "solver_support/federation.hpp"
#include "solver_support/random_controls.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

using grid::FlowUnit;

synth::Study study_of(int seed) {
  return synth::make_study(
      {.areas = 4, .buses = 800, .ties = 16, .contingencies = 150, .seed = static_cast<std::uint64_t>(seed)});
}

/// Gives the from end of each branch a bay, with a switch to its bus.
void add_bays(grid::Draft& draft) {
  grid::Grid& grid = draft.grid;
  std::vector<grid::Switch>& switches = draft.equipment->switches;
  for (grid::Branch& branch : grid.branches) {
    const grid::Bus bus = grid.buses[branch.from];
    const auto bay = static_cast<grid::BusIndex>(grid.buses.size());
    grid.buses.push_back(
        {.number = 1'000'000 + bay, .area = bus.area, .base_kv = bus.base_kv, .vmax_pu = 0, .vmin_pu = 0});
    switches.push_back({static_cast<std::int32_t>(switches.size() + 1), std::exchange(branch.from, bay), bay});
  }
  draft.equipment->nodes.resize(grid.buses.size());
}

void expect_same_voltages(const AreaReport& expected, const AreaReport& found, double tolerance_pu) {
  std::map<std::int64_t, BusReport> by_number;
  for (const BusReport& bus : found.buses) {
    by_number[bus.bus] = bus;
  }
  for (const BusReport& bus : expected.buses) {
    ASSERT_EQ(by_number.at(bus.bus).energised, bus.energised) << bus.bus;
    ASSERT_NEAR(by_number.at(bus.bus).vm_pu, bus.vm_pu, tolerance_pu) << bus.bus;
  }
}

TEST(Switches, ASnapshotsTopologyGivesWhatAModelOfThoseBusesGives) {
  synth::Study study = study_of(1);
  grid::Draft draft = named(study.grid);
  add_bays(draft);
  // In the model itself every third switch is open, and the snapshot closes them.
  grid::Snapshot closing;
  for (std::int32_t index = 0; index < std::ssize(draft.equipment->switches); index += 3) {
    draft.equipment->switches[index].closed = false;
    closing.readings.push_back({grid::Field::switch_status, index, 1});
  }
  const auto plain = Federation(study.grid, study.outages).solve();
  const auto switched = Federation(draft.grid, study.outages, {.replicas = 2}).solve(closing);
  expect_same_voltages(plain->report(), switched->report(), 1e-6);
  EXPECT_EQ(plain->report().violations.size(), switched->report().violations.size());
  for (std::size_t index = 0; index < study.outages.size(); index += 10) {
    const std::string& id = study.outages[index].id;
    ASSERT_EQ(plain->outage(id).no_solution(), switched->outage(id).no_solution());
    if (plain->outage(id).no_solution() == peer::REASON_NONE) {
      expect_same_voltages(plain->report(id), switched->report(id), 1e-4);
    }
  }
}

TEST(Switches, AnOutageThatOpensOneGivesWhatASnapshotThatOpensItGives) {
  const synth::Study study = study_of(2);
  grid::Draft draft = named(study.grid);
  add_bays(draft);
  std::vector<grid::Outage> outages;
  for (const int branch : std::span(study.spare_branches).first(6)) {
    outages.push_back({.id = std::to_string(branch), .further = {{grid::Table::switchgear, branch}}});
  }
  const auto run = Federation(draft.grid, outages, {.physics = {.q_limits = false}}).solve();
  const Federation without_outages(draft.grid, {}, {.physics = {.q_limits = false}});
  for (const grid::Outage& outage : outages) {
    const grid::Snapshot opening{{{grid::Field::switch_status, outage.further[0].position, 0}}};
    expect_same_voltages(without_outages.solve(opening)->report(), run->report(outage.id), 1e-4);
  }
}

/// A town at the end of two feeders, each of which passes through that many closed switches.
grid::Grid feeders_through(int switches, double load_mw) {
  std::string buses = "[bus]\nname,base_kv,reference\nHill,400,1\nTown,400,\n";
  std::string links = "[switch]\nfrom_bus,to_bus\n";
  for (const char feeder : {'N', 'S'}) {
    for (int node = 0; node < switches; ++node) {
      buses += fmt::format("{}{},400,\n", feeder, node);
      links += fmt::format("{}{},{}\n", feeder, node, node + 1 < switches ? feeder + std::to_string(node + 1) : "Town");
    }
  }
  return grid::read_named_text(
      fmt::format("tieline model,1\nbase_mva,100\n{0}{1}[branch]\nfrom_bus,to_bus,x_pu\nHill,N0,0.03\nHill,S0,0.03\n"
                  "[gen]\nbus,pg_mw,pmax_mw\nHill,{2},9000\n[load]\nbus,p_mw,q_mvar\nTown,{2},400\n[end]\n",
                  buses, links, load_mw),
      "case.csv", {});
}

/// The greater load is at the end of a feeder, beside a plant with those columns.
grid::Grid feeder_with(std::string_view plant) {
  return grid::read_named_text(
      fmt::format(
          "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,reference\nHill,110,1\nFarm,110,\n"
          "[branch]\nfrom_bus,to_bus,x_pu\nHill,Farm,0.05\n[load]\nbus,p_mw\nHill,20\nFarm,60\n"
          "[gen]\nbus,pg_mw,pmin_mw,pmax_mw,regulates,qmin_mvar,qmax_mvar\nHill,75,0,200,1,-99,99\nFarm,{}\n[end]\n",
          plant),
      "case.csv", {});
}

TEST(Plants, OneThatHoldsNoVoltageAndSharesNoSlackCarriesNoIsland) {
  const std::vector<grid::Outage> feeder{{.id = "feeder", .branches = {0}}};
  for (const auto& [plant, load_mw, generation_mw] : {std::tuple("5,0,0,0,-9,9", 60, 5),
                                                      {"5,5,5,1,0,0", 60, 5},
                                                      {"0,0,8,0,-9,9", 60, 0},
                                                      {"-5,-8,8,0,-9,9", 65, 0}}) {
    SCOPED_TRACE(plant);
    const auto run = Federation(feeder_with(plant), feeder).solve();
    ASSERT_EQ(run->outage("feeder").no_solution(), peer::REASON_NONE);
    const AreaReport report = run->report("feeder");
    EXPECT_TRUE(report.buses[0].energised);
    EXPECT_NEAR(report.lost_load_mw, load_mw, 1e-9);
    EXPECT_NEAR(report.lost_generation_mw, generation_mw, 1e-9);
  }
  EXPECT_FALSE(Federation(feeder_with("5,0,90,1,-50,50"), feeder).solve()->report("feeder").buses[0].energised);
}

TEST(Plants, AnIslandWhoseOnlyOneWatchesAnotherIslandIsDarkAndRefusesNothing) {
  const grid::Grid grid = grid::read_named_text(
      "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,reference\nHill,110,1\nVale,110,\nFarm,110,\n"
      "[branch]\nfrom_bus,to_bus,x_pu\nHill,Vale,0.05\n[load]\nbus,p_mw\nVale,50\nFarm,10\n"
      "[gen]\nbus,pg_mw,pmax_mw,qmin_mvar,qmax_mvar,regulated_bus\nHill,50,200,-99,99,\nFarm,0,0,-9,9,Vale\n[end]\n",
      "case.csv", {});
  const auto run = Federation(grid, {}).solve();
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
  EXPECT_TRUE(run->report().buses[1].energised);
  EXPECT_FALSE(run->report().buses[2].unsolved);
  EXPECT_EQ(run->report().lost_load_mw, 10);
  EXPECT_TRUE(grid::with_snapshot(grid, {}, Rules::of_0_9).generators[1].regulates);
}

TEST(Plants, AnOldSolutionKeepsTheIslandOfOneWithAFixedOutput) {
  const grid::Grid stated = feeder_with("5,0,0,0,-9,9");
  EXPECT_TRUE(grid::bus_branch_grid(stated, grid::topology_of(stated)).generators[1].keeps_output);
  EXPECT_FALSE(grid::bus_branch_grid(stated, grid::topology_of(stated), Rules::of_0_8).generators[1].keeps_output);
}

TEST(Boundaries, OneThatDeliversPowerFeedsAPocketAtItsStoredVoltage) {
  const auto fed_with = [](double drawn_mw) {
    return grid::read_named_text(
        fmt::format("tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,reference,vm_pu\nHill,110,1,1\nFarm,110,,1.04\n"
                    "[tie]\nbus,base_kv,boundary,x_pu,tap,p_mw,q_mvar\nFarm,110,X,0.1,1.05,{},-23.7\n"
                    "[load]\nbus,p_mw,q_mvar\nHill,70,0\nFarm,60,19.6\n[gen]\nbus,pg_mw,pmax_mw\nHill,70,200\n[end]\n",
                    drawn_mw),
        "case.csv", {});
  };
  const grid::Grid fed = fed_with(-60);
  EXPECT_TRUE(grid::with_snapshot(fed, {}).generators.at(1).in_service);
  EXPECT_FALSE(grid::with_snapshot(fed_with(60), {}).generators.at(1).in_service);
  EXPECT_EQ(grid::bus_branch_grid(fed, grid::topology_of(fed), Rules::of_0_8).generators.size(), 1);
  const grid::Generator outsider = grid::with_snapshot(fed, {}).generators.at(1);
  EXPECT_NEAR(outsider.vg_pu, std::abs(std::complex(1.04 / 1.05 + 0.0196 * 1.05 / 1.04, 0.06 * 1.05 / 1.04)), 1e-4);
}

TEST(Boundaries, AnOldSolutionKeepsTheFlowIntoAnIslandWhoseUnitIsSmall) {
  const grid::Grid model = grid::read_named_text(
      "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv\nFarm,110\n"
      "[tie]\nbus,base_kv,boundary,x_pu,p_mw,vm_pu\nFarm,110,X,0.1,-50,1.02\n"
      "[load]\nbus,p_mw\nFarm,60\n[gen]\nbus,pg_mw,pmax_mw\nFarm,10,20\n[end]\n",
      "case.csv", {});
  EXPECT_TRUE(grid::with_snapshot(model, {}).generators.at(1).in_service);
  EXPECT_EQ(grid::with_snapshot(model, {}, Rules::of_0_9).generators.size(), 1);
}

TEST(Boundaries, AnOldSolutionKeepsOneWithoutARangeUnbounded) {
  const grid::Grid model = grid::read_named_text(
      "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv\nFarm,110\n"
      "[tie]\nbus,base_kv,boundary,x_pu,p_mw\nFarm,110,X,0.1,-50\n[load]\nbus,p_mw\nFarm,50\n[end]\n",
      "case.csv", {});
  EXPECT_EQ(grid::with_snapshot(model, {}).generators.at(0).most_mw, 125);
  const grid::Generator then = grid::with_snapshot(model, {}, Rules::of_0_9).generators.at(0);
  EXPECT_TRUE(std::isinf(then.most_mw) && std::isinf(then.pmax_mw));
}

TEST(Bays, AnOldSolutionKeepsWhatTheyHadSwitchedOff) {
  const grid::Grid model = grid::read_named_text(
      "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,bay\nHill,110,0\nTied,110,1\nOpen,110,1\n"
      "[tie]\nbus,base_kv,id,peer,x_pu\nTied,110,1,2,0.1\n[load]\nbus,p_mw\nTied,60\n"
      "[dc_terminal]\nnumber,bus,p_mw,from_end,vm_pu,qmax_mvar\n1,Hill,-9,1,1,50\n1,Open,9,0,1,50\n[end]\n",
      "case.csv", {});
  const grid::Grid now = grid::with_snapshot(model, {});
  const grid::Grid then = grid::with_snapshot(model, {}, Rules::of_0_9);
  EXPECT_EQ(now.buses[1].pd_mw, 60);
  EXPECT_EQ(then.buses[1].pd_mw, 0);
  EXPECT_EQ(now.dc_terminals[1].bus, 2);
  EXPECT_EQ(then.dc_terminals[1].bus, 0);
}

TEST(Switches, ListingOneKeepsTheOrderOfEqualReferences) {
  const grid::Grid grid = grid::read_named_text(
      "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,reference,va_deg\nHill,400,0,0\nVale,400,1,5\nBay,400,1,9\n"
      "[switch]\nfrom_bus,to_bus\nHill,Bay\n[branch]\nfrom_bus,to_bus,x_pu\nHill,Vale,0.05\n"
      "[gen]\nbus,pg_mw,pmax_mw\nHill,50,200\n[load]\nbus,p_mw\nVale,50\n[end]\n",
      "case.csv", {});
  const grid::Outage opening{.id = "Bay", .further = {{grid::Table::switchgear, 0}}};
  for (const std::vector<grid::Outage>& outages : {std::vector<grid::Outage>(), {opening}}) {
    const PerCenter<grid::Model> models{{CenterId{1}, {grid, outages}}};
    EXPECT_NEAR(Federation(models).solve()->report().buses.front().va_deg, 9, 1e-4) << outages.size();
  }
}

TEST(Switches, ListingThemAsOutagesChangesNoOtherState) {
  for (const auto& [switches, load_mw] : {std::pair(6, 1150.0), {30, 900}}) {
    const grid::Grid grid = feeders_through(switches, load_mw);
    std::vector<grid::Outage> outages = {{.id = "North", .branches = {0}}};
    const auto plain = Federation(grid, outages).solve();
    for (int each = 0; each < 2 * switches; ++each) {
      outages.push_back({.id = std::to_string(each), .further = {{grid::Table::switchgear, each}}});
    }
    outages.push_back({.id = "Town", .further = {{grid::Table::load, 0}}});
    const auto listed = Federation(grid, outages).solve();
    expect_same_voltages(plain->report(), listed->report(), 1e-4);
    expect_same_voltages(plain->report("North"), listed->report("North"), 1e-4);
  }
}

/// By the branch's number, whether it is the to end, and the unit.
using Gauge = std::tuple<std::int64_t, bool, FlowUnit>;

/// From the reported voltages and the circuits alone. A center calls its own end of a tie the from end.
std::map<Gauge, double> measure(const grid::Grid& grid, const AreaReport& report, const grid::Outage& outage = {}) {
  std::map<std::int64_t, std::complex<double>> voltages;
  for (const BusReport& bus : report.buses) {
    voltages[bus.bus] = std::polar(bus.vm_pu, bus.va_deg * std::numbers::pi / 180);
  }
  std::map<Gauge, double> values;
  for (const auto& [element, from, to, circuit] : grid.branches) {
    const auto near =
        voltages.at(grid.buses[from].number) / std::polar(circuit.tap, circuit.shift_deg * std::numbers::pi / 180);
    const auto far = voltages.at(grid.buses[to].number);
    const bool is_live =
        circuit.in_service && std::ranges::count(outage.branches, element - 1) == 0 && std::abs(near * far) > 0;
    const auto series = (near - far) / std::complex(circuit.r_pu, circuit.x_pu);
    for (const bool at_to : {false, true}) {
      const auto voltage = at_to ? far : near;
      const auto mva =
          grid.base_mva * voltage * std::conj((at_to ? -series : series) + circuit.shunt_pu(!at_to) * voltage);
      const grid::Bus& bus = grid.buses[at_to ? to : from];
      const double kv = std::abs(voltages.at(bus.number)) * bus.base_kv;
      values[{element, at_to, FlowUnit::mva}] = is_live ? std::abs(mva) : 0;
      values[{element, at_to, FlowUnit::mw}] = is_live ? std::abs(mva.real()) : 0;
      values[{element, at_to, FlowUnit::ampere}] = is_live ? 1000 * std::abs(mva) / (std::numbers::sqrt3 * kv) : 0;
    }
  }
  return values;
}

class EndLimits : public ::testing::TestWithParam<std::tuple<int, bool>> {};

// Each line has one limit, just above its flow, so that distant areas must prove or evaluate each of them.
TEST_P(EndLimits, AreListedExactlyWhereTheStateAfterAnOutagePassesThem) {
  const auto [seed, lanes] = GetParam();
  synth::Study study = study_of(seed);
  const std::map<Gauge, double> before = measure(study.grid, Federation(study.grid, {}).solve()->report());
  grid::Draft draft = named(study.grid);
  std::mt19937 random(seed);
  std::map<Gauge, double> thresholds;
  for (grid::Branch& branch : draft.grid.branches) {
    branch.circuit.ratings = {};
    const bool is_tie = study.grid.buses[branch.from].area != study.grid.buses[branch.to].area;
    const bool at_to_end = !is_tie && random() % 2 == 0;
    const auto unit = static_cast<FlowUnit>(random() % 3);
    const Gauge gauge{branch.element, at_to_end, unit};
    if (before.at({branch.element, at_to_end, FlowUnit::mw}) < 20 || random() % 8 != 0) {
      continue;
    }
    const double flow = before.at(gauge);
    const double limit = flow * (random() % 10 == 0 ? 0.9 : 1.003 + 0.001 * static_cast<double>(random() % 60));
    thresholds[gauge] = flow > limit ? flow + 0.02 * limit : limit;
    for (const auto& [share, duration_s] : {std::pair(0.8, HUGE_VAL), {1, 600}, {1.2, 599}}) {
      std::vector<grid::FlowLimit>& limits = draft.grid.limits;
      limits.push_back({static_cast<std::int32_t>(limits.size() + 1), branch.element - 1, at_to_end, unit,
                        share * limit, duration_s});
    }
  }
  const auto run = Federation(draft.grid, study.outages, {.lanes = lanes}).solve();
  std::map<std::optional<OutageKey>, std::map<Gauge, ViolationReport>> listed;
  for (const ViolationReport& found : run->report().violations) {
    if (found.kind == center::VIOLATION_KIND_FLOW) {
      const PassedLimit passed = found.passed.value();
      listed[found.outage][{found.element, passed.at_to_end, passed.unit}] = found;
      EXPECT_EQ(passed.duration_s, found.outage ? 600 : HUGE_VAL);
      const double lasting = found.outage ? found.limit : found.limit / 0.8;
      EXPECT_EQ(passed.allowed_s, found.value <= lasting ? 600 : found.value <= 1.2 * lasting ? 599 : 0);
    }
  }
  EXPECT_EQ(listed[std::nullopt].size(), thresholds.size());
  std::array<int, 3> by_unit{};
  for (const grid::Outage& outage : study.outages) {
    if (run->outage(outage.id).no_solution() != peer::REASON_NONE) {
      continue;
    }
    const std::map<Gauge, double> after = measure(study.grid, run->report(outage.id), outage);
    const std::map<Gauge, ViolationReport>& found = listed[run->key(outage.id)];
    for (const auto& [gauge, threshold] : thresholds) {
      // Ties close to 0.01 MW, which is this share of the least flow that has a limit.
      const double doubt = 5e-4 * threshold;
      if (found.contains(gauge)) {
        ASSERT_NEAR(found.at(gauge).value, after.at(gauge), 2 * doubt) << outage.id;
        ASSERT_GT(after.at(gauge), threshold - doubt) << outage.id;
        ++by_unit[raw(std::get<FlowUnit>(gauge))];
      } else {
        ASSERT_LT(after.at(gauge), threshold + doubt) << outage.id << " misses branch " << std::get<0>(gauge);
      }
    }
  }
  EXPECT_THAT(by_unit, ::testing::Each(::testing::Gt(10)));
}

INSTANTIATE_TEST_SUITE_P(, EndLimits,
                         ::testing::Values(std::tuple(1, true), std::tuple(2, true), std::tuple(3, true),
                                           std::tuple(1, false)));

}  // namespace
}  // namespace tieline::solver::testing
