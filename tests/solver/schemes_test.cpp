// An outage with its schemes gives what a snapshot gives that states the same changes.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/check.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/outages.hpp"
#include "solver_support/federation.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// Hill, in area 1, feeds Vale and Mill over three ties. Farm hangs on Mill, with a standby feed from Vale B.
constexpr std::string_view network = R"(tieline model,1
base_mva,100
[bus]
name,base_kv,area,reference
Hill,220,1,1
Pass,220,1,
Vale A,220,2,
Vale B,220,2,
Mill,220,2,
Farm,220,2,
Spare,220,2,
Town,110,2,
[switch]
name,from_bus,to_bus,status
Coupler,Vale A,Vale B,0
Standby,Vale B,Farm,0
Bay,Mill,Spare,0
[branch]
name,from_bus,to_bus,r_pu,x_pu,status
Ridge 1,Hill,Pass,0.004,0.05,1
Ridge 2,Hill,Pass,0.004,0.05,1
North,Pass,Vale A,0.005,0.06,1
South,Hill,Vale B,0.01,0.12,1
East,Hill,Mill,0.01,0.15,1
Lane,Vale A,Mill,0.01,0.1,1
Road,Vale B,Mill,0.01,0.1,1
Track,Mill,Farm,0.02,0.1,1
Bypass,Vale A,Farm,0.02,0.2,0
T1,Vale A,Town,0,0.1,1
[gen]
name,bus,pg_mw,pmax_mw,vg_pu,qmin_mvar,qmax_mvar,status
Dam,Hill,250,900,1.03,-500,500,1
Wheel,Mill,40,120,1,-5,5,1
Diesel,Farm,15,20,1,-3,3,0
[load]
name,bus,p_mw,q_mvar,p_impedance
Works,Town,120,30,0.3
Homes,Vale B,60,15,0
Millrace,Mill,90,20,0
Barn,Farm,25,8,0
[shunt]
name,bus,b_mvar,status
Bank,Vale A,30,0
[tap]
name,branch,position
Changer,T1,0
[tap_step]
tap,position,ratio,x_factor
Changer,0,1,1
Changer,1,0.97,1.1
)";

struct Case {
  Case(std::string_view schemes, std::string_view actions, std::string_view list, bool is_cut = true)
      : grid(grid::read_named_text(
            std::string(network) + "[scheme]\nname,watched_bus,watched_branch,unit,low,high\n" + std::string(schemes) +
                "\n[action]\nscheme,table,element,field,value,operation\n" + std::string(actions) + "\n[end]\n",
            "case.csv", {})),
        outages(grid::read_outages("id,kind,element\n" + std::string(list) + "\n", "list.csv", grid)) {
    for (grid::Bus& bus : grid.buses) {
      bus.area = is_cut ? bus.area : 1;
    }
  }

  [[nodiscard]] std::unique_ptr<Solve> solve(bool settles, bool lanes = true) const {
    return Federation(grid, outages, {.physics = {.settles = settles}, .replicas = 2, .lanes = lanes}).solve();
  }

  void expect_state(const AreaReport& found, std::string_view readings) const {
    const grid::Snapshot snapshot = grid::read_snapshot("table,element,field,value\n" + std::string(readings) + "\n",
                                                        "1.csv", grid, grid::Coverage::study);
    const AreaReport expected = Federation(grid, outages).solve_base(snapshot)->report();
    ASSERT_EQ(found.buses.size(), expected.buses.size());
    for (std::size_t bus = 0; bus < found.buses.size(); ++bus) {
      EXPECT_NEAR(found.buses[bus].vm_pu, expected.buses[bus].vm_pu, 2e-5) << found.buses[bus].bus;
      EXPECT_NEAR(found.buses[bus].va_deg, expected.buses[bus].va_deg, 2e-3) << found.buses[bus].bus;
    }
  }

  grid::Grid grid;
  std::vector<grid::Outage> outages;
};

struct Remedy {
  std::string lost;
  std::string actions;
  std::string readings;
  double lost_load_mw = 0;
};

const std::vector<Remedy>& remedies() {
  static const std::vector<Remedy> all{
      {"Lane", "S,switch,Coupler,status,1,", "switch,Coupler,status,1"},
      {"Track", "S,switch,Standby,status,1,", "switch,Standby,status,1"},
      {"Track", "S,branch,Bypass,status,1,", "branch,Bypass,status,1"},
      {"Lane", "S,branch,Bypass,status,1,", "branch,Bypass,status,1"},
      {"Lane", "S,branch,Road,status,0,", "branch,Road,status,0"},
      {"Lane", "S,branch,Track,status,0,", "branch,Track,status,0", 25},
      {"Lane", "S,load,Works,status,0,", "load,Works,status,0", 120},
      {"Lane", "S,load,Works,p,0.5,scale\nS,load,Works,q,-10,add", "load,Works,p,60\nload,Works,q,20", 60},
      {"Lane", "S,load,Works,p,-20,add\nS,load,Homes,p,20,add", "load,Works,p,100\nload,Homes,p,80"},
      {"Road", "S,gen,Wheel,pg,50,add", "gen,Wheel,pg,90"},
      {"Road", "S,gen,Wheel,pg,200,add", "gen,Wheel,pg,120"},
      {"Road", "S,gen,Wheel,pg,-80,add", "gen,Wheel,pg,0"},
      {"Lane", "S,load,Barn,p,-80,add", "load,Barn,p,0", 25},
      {"Lane", "S,load,Barn,q,-20,add", "load,Barn,q,-12"},
      {"Road", "S,gen,Wheel,status,0,\nS,gen,Diesel,status,1,", "gen,Wheel,status,0\ngen,Diesel,status,1"},
      {"Lane", "S,shunt,Bank,status,1,\nS,tap,Changer,position,1,", "shunt,Bank,status,1\ntap,Changer,position,1"}};
  return all;
}

TEST(Schemes, OneThatAnOutageListsIsPartOfItsInstantState) {
  for (const auto& [is_cut, lanes] : {std::pair(false, true), {true, true}, {true, false}}) {
    for (const auto& [lost, actions, readings, lost_load_mw] : remedies()) {
      SCOPED_TRACE(actions);
      const Case given("S,,,,,", actions, fmt::format("o,branch,{0}\no,scheme,S\nplain,branch,{0}", lost), is_cut);
      const auto run = given.solve(false, lanes);
      const bool is_hard =
          lost == "Track" || readings.starts_with("switch") || readings.starts_with("gen,Wheel,status");
      EXPECT_EQ(run->hard_outages.contains("o"), is_hard || !lanes);
      ASSERT_EQ(run->outage("o").no_solution(), peer::REASON_NONE);
      EXPECT_TRUE(run->outage("o").connected());
      EXPECT_EQ(run->outage("o").islanding(), readings == "branch,Track,status,0");
      given.expect_state(run->report("o"), fmt::format("branch,{},status,0\n{}", lost, readings));
      given.expect_state(run->report("plain"), "branch," + lost + ",status,0");
      EXPECT_NEAR(run->report("o").lost_load_mw, lost_load_mw, 1e-9);
    }
  }
}

TEST(Schemes, ATriggerFiresOneInAnotherCenterThanTheOutages) {
  for (const bool is_cut : {false, true}) {
    for (const std::string trigger : {"S,Vale A,,,0.985,", "S,,Lane,MW,0,"}) {
      for (const auto& [lost, actions, readings, lost_load_mw] : remedies()) {
        SCOPED_TRACE(fmt::format("{} {}", trigger, actions));
        const Case given(trigger, actions, "o,branch,Ridge 1\nslight,generator,Diesel", is_cut);
        const auto run = given.solve(true);
        ASSERT_EQ(run->settled("o").no_solution(), peer::REASON_NONE);
        EXPECT_EQ(run->settled("o").rounds(), 1);
        EXPECT_EQ(run->settled("slight").rounds(), 0);
        given.expect_state(run->report("o"), "branch,Ridge 1,status,0");
        given.expect_state(run->report(run->settled("o")), "branch,Ridge 1,status,0\n" + readings);
        EXPECT_NEAR(run->report(run->settled("o")).lost_load_mw, lost_load_mw, 1e-9);
      }
    }
  }
}

TEST(Schemes, TheSlackGoesToTheLargestUnitThatTheyLeaveRunning) {
  const Conditions conditions{.physics = {.slack = SlackRule::reference, .settles = true}};
  for (const auto& [trigger, list] :
       {std::pair("S,,,,,", "o,branch,Lane\no,scheme,S"), {"S,Vale A,,,0.985,", "o,branch,Ridge 1"}}) {
    for (const bool starts : {true, false}) {
      SCOPED_TRACE(fmt::format("{} {}", trigger, starts));
      Case given(trigger, fmt::format("S,gen,Diesel,status,{:d},", starts), list);
      given.grid.buses[0].type = grid::BusType::pv;
      given.grid.buses[1].type = grid::BusType::reference;
      given.grid.generators[2].pmax_mw = 2000;
      given.grid.generators[2].in_service = !starts;
      const auto run = Federation(given.grid, given.outages, conditions).solve();
      ASSERT_EQ(run->settled("o").no_solution(), peer::REASON_NONE);
      for (const GeneratorReport& unit : run->report(run->settled("o")).generators) {
        const double schedule_mw = starts || unit.element != 3 ? given.grid.generators[unit.element - 1].pg_mw : 0;
        EXPECT_EQ(std::abs(unit.power_mva.real() - schedule_mw) > 0.1, unit.element == (starts ? 3 : 1));
      }
    }
  }
}

TEST(Schemes, ATriggerThatOutagesListIsArmedForThoseAlone) {
  const Case given("S,Farm,,,0.5,", "S,switch,Standby,status,1,",
                   "armed,branch,Track\narmed,scheme,S\nplain,branch,Track");
  const auto run = given.solve(true);
  EXPECT_TRUE(run->outage("armed").islanding());
  EXPECT_FALSE(run->settled("armed").islanding());
  EXPECT_TRUE(run->settled("plain").islanding());
  given.expect_state(run->report(run->settled("armed")), "branch,Track,status,0\nswitch,Standby,status,1");
}

TEST(Schemes, ATriggerOnAnIdleLineNeedsMoreThanATrickle) {
  for (const auto& [mw, rounds] : {std::pair("0.01", 0), {"1", 1}}) {
    Case given("S,,,,,\nIdle,,Track,MW,,-5", fmt::format("S,load,Barn,p,{},\nIdle,load,Works,status,0,", mw),
               "o,branch,Lane\no,scheme,S");
    const auto equipment = std::make_shared<grid::Equipment>(*given.grid.equipment);
    equipment->loads.back().p_mw = equipment->loads.back().q_mvar = 0;
    given.grid.equipment = equipment;
    EXPECT_EQ(given.solve(true)->settled("o").rounds(), rounds);
  }
}

TEST(Schemes, OneTriggersTheNext) {
  const Case given("First,Vale A,,,0.985,\nSecond,Farm,,,0.5,",
                   "First,branch,Track,status,0,\nSecond,switch,Standby,status,1,", "o,branch,Ridge 1");
  const auto run = given.solve(true);
  EXPECT_EQ(run->settled("o").rounds(), 2);
  given.expect_state(run->report(run->settled("o")),
                     "branch,Ridge 1,status,0\nbranch,Track,status,0\nswitch,Standby,status,1");
}

TEST(Schemes, OneThatOnlyTheLastRoundTriggersIsHunting) {
  const auto settled_with = [](double trigger_pu) {
    Case given("S,,,,,\nLate,Pass,,," + std::to_string(trigger_pu) + ",",
               "S,load,Works,q,80,add\nLate,gen,Dam,pg,10,add", "o,branch,Road\no,scheme,S");
    const auto equipment = std::make_shared<grid::Equipment>(*given.grid.equipment);
    grid::TapChanger& tap = equipment->taps.front();
    tap.regulates = true;
    tap.regulated_bus = given.grid.branches[tap.branch].to;
    tap.low = tap.high = 1;
    equipment->tap_steps.clear();
    for (int position = 0; position < 40; ++position) {
      equipment->tap_steps.push_back(
          {.tap = 0, .position = position, .ratio = 1 - 0.003 * position, .x_factor = 1 + 0.02 * position});
    }
    given.grid.equipment = equipment;
    const auto run = given.solve(true);
    const peer::OutageResult& result = run->settled("o");
    EXPECT_EQ(result.rounds(), 30);
    const auto& center = run->centers().begin()->second;
    return report_outage(*center.solver, center.snapshot, center.record.results, result,
                         center.states_after(OutageKey{result.key()}));
  };
  const AreaReport untriggered = settled_with(0.5);
  EXPECT_TRUE(untriggered.moved.empty());
  const AreaReport late = settled_with(untriggered.buses[1].vm_pu + 2e-5);
  ASSERT_EQ(late.moved.size(), 1);
  EXPECT_TRUE(late.moved.front().is_hunting);
}

TEST(Schemes, ARoundWithNoSolutionGivesTheSettledStageItsOwnVerdict) {
  const auto run = Case("S,Vale A,,,0.985,", "S,load,Barn,q,400,", "o,branch,Ridge 1").solve(true);
  EXPECT_EQ(run->outage("o").no_solution(), peer::REASON_NONE);
  EXPECT_EQ(run->settled("o").no_solution(), peer::REASON_COLLAPSE);
  EXPECT_EQ(run->report(run->settled("o")).buses.size(), 8);
}

TEST(Schemes, OneThatWouldLightADarkBusLeavesItsStageUndetermined) {
  const auto listed = Case("S,,,,,", "S,switch,Bay,status,1,", "o,branch,Lane\no,scheme,S").solve(false);
  EXPECT_EQ(listed->outage("o").no_solution(), peer::REASON_UNDETERMINED);
  const auto triggered = Case("S,Vale A,,,0.985,", "S,switch,Bay,status,1,", "o,branch,Ridge 1").solve(true);
  EXPECT_EQ(triggered->outage("o").no_solution(), peer::REASON_NONE);
  EXPECT_EQ(triggered->settled("o").no_solution(), peer::REASON_UNDETERMINED);
}

TEST(Schemes, WhatCannotBeDoneIsRefusedByName) {
  for (const auto& each : std::vector<std::array<std::string, 3>>{
           {"S,,,,,", "S,gen,Wheel,vg,1.02,", "a scheme cannot change the vg of a gen"},
           {"S,,,,,", "S,tap,Changer,position,7,", "tap 1 (Changer) has no position 7"},
           {"S,,,,,", "S,load,Works,status,1,add", "only a power can be added to or scaled"},
           {"S,,,,,\nIdle,,,,,", "S,load,Works,status,0,", "(Idle): it has no action"},
           {"S,Mill,,,,", "S,load,Works,status,0,", "(S): a trigger needs"},
           {"S,Mill,Lane,,1,", "S,load,Works,status,0,", "(S): it watches both"},
           {"S,Hill,,,1,", "S,load,Works,status,0,", "(S) watches or works equipment of another area"},
           {"S,,,,,", "S,branch,North,status,0,", "(S) watches or works equipment of another area"}}) {
    EXPECT_THAT([&] { std::ignore = Case(each[0], each[1], "o,branch,Lane").solve(false); },
                ThrowsMessage<InputError>(HasSubstr(each[2])));
  }
}

}  // namespace
}  // namespace tieline::solver::testing
