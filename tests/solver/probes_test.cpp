// Small cases of the kinds that power-flow programs get wrong.

#include "grid/split/split.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::ElementsAre;

/// Each runs with outages on the fast path and on the general one.
class Probe : public ::testing::TestWithParam<bool> {
 protected:
  Conditions shared_slack{.lanes = GetParam()};
  Conditions reference_slack{.physics = {.slack = SlackRule::reference}, .lanes = GetParam()};
};

TEST_P(Probe, NoStateLeaksBetweenOutages) {
  SmallGrid grid = one_line(100, 3);
  grid.line(1, 2);
  grid.line(2, 3);
  grid.bus(3).pd_mw = 10;
  grid.set_areas({1, 2, 2});
  const std::vector forwards{branch_outage(1), branch_outage(2), branch_outage(3)};
  const auto first = solve(grid, forwards, shared_slack);
  shared_slack.threads = 3;
  const auto second = solve(grid, {forwards.rbegin(), forwards.rend()}, shared_slack);
  for (const grid::Outage& outage : forwards) {
    const BusReport alone = bus_of(solve(grid, {outage}, shared_slack)->report(outage.id), 2);
    for (const Solve* run : {first.get(), second.get()}) {
      EXPECT_NEAR(bus_of(run->report(outage.id), 2).vm_pu, alone.vm_pu, 1e-6);
      EXPECT_NEAR(bus_of(run->report(outage.id), 2).va_deg, alone.va_deg, 1e-4);
    }
  }
}

TEST_P(Probe, CollapseIsNotShownAsData) {
  SmallGrid grid = one_line(600);
  grid.line(1, 2);
  const auto run = solve(grid, {branch_outage(1)}, shared_slack);
  EXPECT_NEAR(bus_of(run->report(), 2).vm_pu, 0.948683, 1e-6);
  EXPECT_EQ(run->outage("branch-1").no_solution(), peer::REASON_COLLAPSE);
  EXPECT_EQ(run->outage("branch-1").max_tie_mismatch_pu(), 0);
}

TEST_P(Probe, AnOutageJustShortOfCollapseLandsOnTheHighRoot) {
  SmallGrid grid = one_line(499);
  grid.line(1, 2);
  const double high_root_pu = std::sqrt(0.5 + std::sqrt(0.25 - 0.499 * 0.499));
  EXPECT_NEAR(bus_of(solve(grid, {branch_outage(1)}, shared_slack)->report("branch-1"), 2).vm_pu, high_root_pu, 1e-4);
}

TEST_P(Probe, ADarkBusWithALowStoredVoltageIsNoCollapse) {
  SmallGrid grid = one_line(100, 3);
  grid.line(1, 2);
  grid.bus(3).vm_pu = 0.2;
  grid.set_areas({1, 2, 2});
  const auto run = solve(grid, {branch_outage(2)}, shared_slack);
  ASSERT_EQ(run->base().refusal(), peer::REASON_NONE);
  EXPECT_LT(run->base_case.exchanges, 8);
  expect_one_line_result(run->report("branch-2"));
}

TEST_P(Probe, OpeningAShifterMatchesARebuild) {
  SmallGrid grid = one_line();
  grid.line(1, 2).shift_deg = 10;
  expect_one_line_result(solve(grid, {branch_outage(2)}, shared_slack)->report("branch-2"));
}

TEST_P(Probe, TheLargestUnitReplacesALostReference) {
  SmallGrid grid(3);
  grid.unit(1, 50);
  grid.unit(2, 50, 200);
  grid.bus(3).pd_mw = 100;
  grid.line(1, 2);
  grid.line(2, 3);
  for (const std::vector<int>& areas : {std::vector{1, 2, 3}, {1, 1, 2}, {1, 2, 2}, {1, 1, 1}, {2, 1, 2}}) {
    grid.set_areas(areas);
    for (const Conditions& conditions : {shared_slack, reference_slack}) {
      const AreaReport report = solve(grid, {branch_outage(1)}, conditions)->report("branch-1");
      EXPECT_NEAR(output_of(report, 2).real(), 100, 0.01);
      expect_one_line_result(report, 3);
    }
  }
}

TEST_P(Probe, LosingNeededCapacityIsAShortfall) {
  SmallGrid grid = one_line();
  grid.generators.clear();
  grid.unit(1, 50, 60);
  grid.unit(1, 50, 60);
  EXPECT_EQ(solve(grid, {unit_outage(1)}, shared_slack)->outage("unit-1").no_solution(), peer::REASON_SHORTFALL);
}

TEST_P(Probe, ALinkOfNoImpedanceCarriesItsLoad) {
  for (const double x_pu : {0.0, 1e-8}) {
    for (const std::vector<int>& areas : {std::vector{1, 2, 2}, {1, 1, 2}}) {
      SmallGrid grid = one_line(100, 3);
      std::swap(grid.bus(2).pd_mw, grid.bus(3).pd_mw);
      grid.line(2, 3, x_pu);
      grid.set_areas(areas);
      const Federation federation(grid, {}, shared_slack);
      for (int times = 0; times < 2; ++times) {
        const AreaReport report = federation.solve()->report();
        expect_one_line_result(report, 2);
        expect_one_line_result(report, 3);
        const auto flow_mva = areas[1] == areas[2] ? report.branches.at(0).from_mva : report.ties.at(0).power_mva;
        EXPECT_NEAR(flow_mva.real(), 100, 1e-3);
      }
    }
  }
}

TEST_P(Probe, ABusLeavesItsLimitAgain) {
  SmallGrid grid(3);
  grid.unit(1, 0);
  grid.unit(2, 0).vg_pu = 1.05;
  grid.generators.back().qmax_mvar = 20;
  grid.unit(3, 0).qmin_mvar = -30;
  grid.line(1, 2);
  grid.line(2, 3);
  const AreaReport report = solve(grid, {}, reference_slack)->report();
  EXPECT_NEAR(bus_of(report, 2).vm_pu, 1.009902, 1e-6);
  EXPECT_NEAR(output_of(report, 2).imag(), 20, 1e-4);
  EXPECT_NEAR(bus_of(report, 3).vm_pu, 1, 1e-9);
  EXPECT_NEAR(output_of(report, 3).imag(), -9.90, 0.005);
}

TEST_P(Probe, UnitsOnOneBusShareWithinTheirLimits) {
  for (const double wide_mvar : {100.0, std::numeric_limits<double>::infinity()}) {
    SmallGrid grid = one_line(0);
    grid.bus(2).qd_mvar = 60;
    for (const double limit_mvar : {10.0, wide_mvar}) {
      grid.unit(2, 0).qmax_mvar = limit_mvar;
      grid.generators.back().qmin_mvar = -limit_mvar;
    }
    const AreaReport report = solve(grid, {}, reference_slack)->report();
    EXPECT_NEAR((output_of(report, 2) + output_of(report, 3)).imag(), 60, 1e-4);
    EXPECT_LE(std::abs(output_of(report, 2).imag()), 10);
  }
}

TEST_P(Probe, AnUnloadedSpurGoesDark) {
  for (const std::vector<int>& areas : {std::vector{1, 2, 2}, {1, 2, 3}, {1, 2, 1}}) {
    SmallGrid grid = one_line(100, 3);
    grid.line(2, 3);
    grid.set_areas(areas);
    const auto run = solve(grid, {branch_outage(2)}, shared_slack);
    expect_one_line_result(run->report("branch-2"));
    EXPECT_FALSE(bus_of(run->report("branch-2"), 3).energised);
    EXPECT_TRUE(run->outage("branch-2").islanding());
  }
}

TEST_P(Probe, ABusWithNoRunningUnitHoldsNoVoltage) {
  SmallGrid grid = one_line();
  grid.unit(2, 0).vg_pu = 1.05;
  grid.generators.back().in_service = false;
  expect_one_line_result(solve(grid, {}, shared_slack)->report());
}

TEST_P(Probe, AShiftOnATieTurnsTheFarEnd) {
  SmallGrid grid = one_line();
  grid.branches[0].circuit.shift_deg = 10;
  expect_one_line_result(solve(grid, {}, shared_slack)->report(), 2, 10);
}

TEST_P(Probe, ATieOpenAtOneEndCarriesNothing) {
  SmallGrid grid = one_line();
  grid.line(1, 2);
  auto models = grid::split(grid, std::vector{branch_outage(1), branch_outage(2)});
  models[CenterId{2}].grid.ties[1].circuit.in_service = false;
  const auto run = Federation(models, shared_slack).solve();
  expect_one_line_result(run->report());
  expect_one_line_result(run->report("branch-2"));
  const peer::TieFlow& tie = run->base().ties(1);
  EXPECT_TRUE(tie.from_closed() && !tie.to_closed() && tie.energised());
  EXPECT_NEAR(std::hypot(tie.p_from_mw(), tie.q_from_mvar()), 0, 1e-4);
  EXPECT_EQ(run->report("branch-1").lost_load_mw, 100);
}

TEST_P(Probe, OwnersWhoDifferOnATieAreRefused) {
  const std::vector<std::function<void(grid::Grid&)>> differences{
      [](grid::Grid& part) { part.ties[0].base_kv = 400; }, [](grid::Grid& part) { part.base_mva = 1000; },
      [](grid::Grid& part) { part.ties[0].from_end = true; }, [](grid::Grid& part) { part.ties.clear(); }};
  for (const auto& differ : differences) {
    auto models = grid::split(one_line(), {});
    differ(models[CenterId{2}].grid);
    const auto run = Federation(models, shared_slack).solve();
    EXPECT_EQ(run->base().refusal(), peer::REASON_TIE_DISAGREEMENT);
    EXPECT_THAT(run->base().disputed_ties(), ElementsAre(1));
  }
}

TEST_P(Probe, AStandingOverloadIsNotBlamedOnAnOutage) {
  SmallGrid grid = one_line(100, 3);
  grid.branches[0].circuit.ratings.c_mva = 40;
  grid.line(1, 2).ratings.c_mva = 40;
  grid.line(2, 3);
  grid.set_areas({1, 1, 2});
  const AreaReport report = solve(grid, {branch_outage(3)}, shared_slack)->report();
  ASSERT_EQ(report.violations.size(), 2);
  for (const ViolationReport& violation : report.violations) {
    EXPECT_FALSE(violation.outage.has_value());
    EXPECT_EQ(violation.limit, 40);
  }
}

INSTANTIATE_TEST_SUITE_P(Lanes, Probe, ::testing::Bool());

}  // namespace
}  // namespace tieline::solver::testing
