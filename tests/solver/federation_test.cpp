// What follows from several centers, replicas and snapshots.

#include "grid/split/split.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;

TEST(Ties, AnOpenHalfNeedsNoPartner) {
  auto models = grid::split(one_line(), {});
  models[CenterId{1}].grid.ties.push_back(
      {.id = TieId{9}, .element = 9, .peer = CenterId{2}, .circuit = {.x_pu = 0.1, .in_service = false}});
  expect_one_line_result(Federation(models).solve()->report());
}

TEST(Ties, OneThatIsOpenAtOneEndKeepsTheWholeLinesCharging) {
  SmallGrid grid = one_line();
  grid.line(1, 2).b_pu = 0.2;
  auto models = grid::split(grid, {});
  models[CenterId{2}].grid.ties[1].circuit.in_service = false;
  // The far 0.1 pu stands behind 0.1 pu of reactance.
  EXPECT_NEAR(Federation(models).solve()->base().ties(1).q_from_mvar(), -10 - 10 / 0.99, 1e-4);
}

TEST(Ties, OwnersWhoDifferOnTheImpedanceAreRefused) {
  for (double grid::Circuit::* value : {&grid::Circuit::r_pu, &grid::Circuit::x_pu, &grid::Circuit::b_pu}) {
    auto models = grid::split(one_line(), {});
    models[CenterId{2}].grid.ties[0].circuit.*value += 0.001;
    const auto run = Federation(models).solve();
    EXPECT_EQ(run->base().refusal(), peer::REASON_TIE_DISAGREEMENT);
    EXPECT_THAT(run->base().disputed_ties(), ::testing::ElementsAre(1));
  }
}

TEST(Ties, OwnersMayUseDifferentBases) {
  auto models = grid::split(one_line(), {});
  models[CenterId{2}].grid.base_mva = 1000;
  models[CenterId{2}].grid.ties[0].circuit.x_pu = 1;
  expect_one_line_result(Federation(models).solve()->report());
}

TEST(Ties, OwnHalvesAreTwoLinesThatMeetAtTheXNode) {
  const grid::Circuit first{.r_pu = 0.004, .x_pu = 0.03, .b_pu = 0.1};
  const grid::Circuit second{.r_pu = 0.01, .x_pu = 0.08, .b_pu = 0.3};
  for (const bool closed : {true, false}) {
    SmallGrid cut = one_line();
    cut.line(1, 2);
    auto models = grid::split(cut, {});
    grid::HalfTie& near = models[CenterId{1}].grid.ties[1];
    grid::HalfTie& far = models[CenterId{2}].grid.ties[1];
    near.circuit = first;
    far.circuit = second;
    far.circuit.in_service = closed;
    near.own_half = true;
    EXPECT_EQ(Federation(models).solve()->base().refusal(), peer::REASON_TIE_DISAGREEMENT);
    far.own_half = true;

    SmallGrid whole = one_line(100, 4);
    whole.line(1, 3) = first;
    whole.line(3, closed ? 2 : 4) = second;
    whole.set_areas({1, 1, 1, 1});
    const AreaReport expected = solve(whole)->report();
    const AreaReport found = Federation(models).solve()->report();
    expect_voltage(found, 2, bus_of(expected, 2).vm_pu, bus_of(expected, 2).va_deg);
    EXPECT_NEAR(std::abs(output_of(found, 1) - output_of(expected, 1)), 0, 1e-3);
  }
}

TEST(Ties, TheLowerRatingAppliesAtBothEnds) {
  SmallGrid grid = one_line();
  grid.line(1, 2);
  auto models = grid::split(grid, std::vector{branch_outage(2)});
  models[CenterId{1}].grid.ties[0].circuit.ratings.a_mva = 500;
  models[CenterId{2}].grid.ties[0].circuit.ratings.a_mva = 80;
  const auto run = Federation(models).solve();
  EXPECT_THAT(run->outage("branch-2").overloaded_ties(), ::testing::ElementsAre(1));
  const auto violations = run->report().violations;
  ASSERT_EQ(violations.size(), 2);
  for (const ViolationReport& violation : violations) {
    EXPECT_EQ(violation.limit, 80);
    EXPECT_NEAR(violation.base_value, 50, 0.2);
    EXPECT_NEAR(violation.value, 100, 0.6);
  }
}

TEST(Islands, TheOneWithTheMostLoadStaysLitWhoeverHoldsIt) {
  SmallGrid grid = one_line(100, 4);
  grid.line(2, 3);
  grid.line(3, 4);
  grid.unit(3, 150);
  grid.bus(4).pd_mw = 150;
  for (const std::vector<int>& areas : {std::vector{1, 2, 3, 4}, {1, 1, 1, 2}, {1, 2, 2, 2}, {1, 2, 1, 2}}) {
    grid.set_areas(areas);
    const auto run = solve(grid, {branch_outage(2)});
    EXPECT_DOUBLE_EQ(run->report("branch-2").lost_load_mw, 100);
    EXPECT_TRUE(bus_of(run->report("branch-2"), 4).energised);
  }
}

TEST(Islands, ANeighboursNegativeLoadCountsByItsSize) {
  SmallGrid grid = one_line(100, 4);
  grid.line(2, 3);
  grid.line(2, 4);
  grid.bus(3).pd_mw = 160;
  grid.unit(3, 110);
  grid.bus(4).pd_mw = -70;
  grid.set_areas({1, 1, 1, 2});
  EXPECT_TRUE(bus_of(solve(grid, {branch_outage(2)})->report("branch-2"), 1).energised);
}

TEST(Islands, OneWithNoUnitIsDarkAndWithNoneAtAllThereIsAShortfall) {
  SmallGrid grid = one_line();
  grid.branches[0].circuit.in_service = false;
  EXPECT_EQ(solve(grid)->report().lost_load_mw, 100);
  grid.generators[0].in_service = false;
  EXPECT_EQ(solve(grid)->base().refusal(), peer::REASON_SHORTFALL);
}

TEST(Slack, ABaseCaseBeyondAllHeadroomIsAShortfall) {
  SmallGrid grid = one_line();
  grid.generators[0].pmax_mw = 100;
  expect_one_line_result(solve(grid)->report());
  grid.bus(2).pd_mw = 100.01;
  EXPECT_EQ(solve(grid)->base().refusal(), peer::REASON_SHORTFALL);
}

TEST(Slack, AUnitWithNoMaximumSharesAsOneOfTenGigawatts) {
  SmallGrid grid = one_line();
  grid.generators[0].pmax_mw = std::numeric_limits<double>::infinity();
  grid.unit(2, 10, 1000);
  grid.bus(2).pd_mw = 132;
  EXPECT_NEAR(output_of(solve(grid)->report(), 1).real(), 120, 1e-3);
}

TEST(Slack, TheFirstOfSeveralReferenceBusesWinsHoweverTheCaseIsCut) {
  SmallGrid grid = one_line(100, 3);
  grid.line(2, 3);
  grid.bus(3).type = grid::BusType::reference;
  grid.bus(3).va_deg = 20;
  grid.unit(3, 10, 5000);
  for (const std::vector<int>& areas : {std::vector{1, 1, 1}, {1, 2, 3}, {3, 2, 1}, {2, 2, 1}}) {
    grid.set_areas(areas);
    const AreaReport report = Federation(grid, {}, {.physics = {SlackRule::reference}}).solve()->report();
    EXPECT_NEAR(bus_of(report, 1).va_deg, 0, 1e-6);
    EXPECT_NEAR(output_of(report, 1).real(), 90, 1e-3);
  }
}

TEST(Slack, AnIslandKeepsItsOwnReferenceBus) {
  SmallGrid grid = one_line(10, 4);
  grid.line(3, 4);
  grid.bus(3).type = grid::BusType::reference;
  grid.unit(3, 0);
  grid.unit(4, 50, 5000);
  grid.bus(4).pd_mw = 150;
  EXPECT_NEAR(output_of(solve(grid, {}, {.physics = {SlackRule::reference}})->report(), 2).real(), 100, 1e-3);
}

TEST(Injections, ADispatchableLoadKeepsItsScheduleAndTakesNoSlack) {
  SmallGrid grid = one_line(0);
  grid.generators[0].pg_mw = 60;
  grid::Generator& load = grid.unit(2, -100, 0);
  load.pmin_mw = -200;
  load.qmax_mvar = load.qmin_mvar = 0;
  const auto run = solve(grid, {unit_outage(2)});
  expect_one_line_result(run->report());
  EXPECT_NEAR(output_of(run->report(), 2).real(), -100, 1e-6);
  EXPECT_NEAR(output_of(run->report("unit-2"), 1).real(), 0, 1e-2);
}

TEST(Injections, ADcLineBetweenCentersIsScheduledAtBothEnds) {
  SmallGrid grid = one_line(140);
  grid.dc_terminals = {{.element = 1, .bus = 0, .p_mw = -40}, {.element = 1, .bus = 1, .p_mw = 40}};
  const AreaReport report = solve(grid)->report();
  expect_one_line_result(report);
  EXPECT_NEAR(output_of(report, 1).real(), 140, 1e-3);
}

TEST(Snapshots, BusesGoDarkAndReturn) {
  SmallGrid grid = one_line(100, 4);
  grid.line(2, 3).shift_deg = 30;
  grid.line(3, 4);
  grid.bus(4).pd_mw = 20;
  grid.set_areas({1, 2, 2, 3});
  const std::vector outages{branch_outage(3)};
  const Federation federation(grid, outages);
  for (const int open : {1, -1, 2, 1, -1}) {
    grid::Snapshot snapshot;
    if (open >= 0) {
      snapshot.readings.push_back({Field::branch_status, open, 0});
    }
    const auto run = federation.solve(snapshot);
    EXPECT_THAT(audit(*run, grid::with_snapshot(grid, snapshot), outages, {}).faults, ::testing::IsEmpty());
    EXPECT_EQ(bus_of(run->report(), 4).energised, open < 0);
  }
}

TEST(Snapshots, AnEarlierOneAtTheNoseDoesNotLeadToTheLowRoot) {
  const Federation federation(one_line(), {});
  for (const double load_mw : {499.9, 100.0, 499.9, 450.0, 510.0, 100.0}) {
    const auto run = federation.solve({{{Field::bus_pd, 1, load_mw}}});
    ASSERT_EQ(run->base().refusal(), load_mw < 500 ? peer::REASON_NONE : peer::REASON_DIVERGED);
    if (load_mw < 500) {
      const double drop = load_mw / 1000;
      EXPECT_NEAR(bus_of(run->report(), 2).vm_pu, std::sqrt(0.5 + std::sqrt(0.25 - drop * drop)), 1e-5);
    }
  }
}

TEST(Snapshots, StoredVoltagesOnTheLowRootAreLeft) {
  SmallGrid grid = one_line(300);
  grid.bus(2).vm_pu = 0.316228;
  grid.bus(2).va_deg = -71.565;
  EXPECT_NEAR(bus_of(Federation(grid, {}).solve()->report(), 2).vm_pu, 0.948683, 1e-6);
}

TEST(Snapshots, CentersMayStoreTheirAnglesAgainstDifferentReferences) {
  SmallGrid grid = one_line();
  for (const double offset_deg : {60, 180, 360, -170}) {
    grid.bus(2).va_deg = offset_deg;
    const BusReport bus = bus_of(Federation(grid, {}).solve()->report(), 2);
    EXPECT_NEAR(bus.vm_pu, 0.994936, 1e-6);
    EXPECT_NEAR(std::remainder(bus.va_deg, 360), -5.7685, 1e-4);
  }
}

/// With more replicas than exchanges, none has ever seen the path that it is asked about.
TEST(Replicas, AStrangerToThePathGivesTheSameAnswer) {
  grid::Grid grid = random_grid(30, 3);
  cut_at_random(grid, 4, 3);
  const auto outages = single_and_busbar_outages(grid);
  const auto one = Federation(grid, outages, {.lanes = false}).solve();
  const auto many = Federation(grid, outages, {.replicas = 50, .lanes = false}).solve();
  ASSERT_EQ(one->base().refusal(), peer::REASON_NONE);
  for (const grid::Outage& outage : outages) {
    EXPECT_EQ(one->outage(outage.id).SerializeAsString(), many->outage(outage.id).SerializeAsString()) << outage.id;
  }
}

TEST(Audit, CatchesAResultOfAnotherNetwork) {
  SmallGrid grid = one_line();
  const auto run = solve(grid);
  grid.branches[0].circuit.x_pu = 0.1001;
  EXPECT_THAT(audit(*run, grid, {}, {}).faults, ::testing::SizeIs(1));
}

}  // namespace
}  // namespace tieline::solver::testing
