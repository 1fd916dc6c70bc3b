// Each condition of the closing check, against a proposal that meets all the others. tests/planted takes them away.

#include "solver/codec/path_code.hpp"
#include "solver/continuation/link.hpp"
#include "solver/continuation/plan.hpp"
#include "solver/continuation/tracer.hpp"
#include "solver/continuation/upper_branch.hpp"
#include "solver/load_ramp.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/narrow_ranges.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

/// A plant at bus 1, a short line to bus 2, and from there 0.1 pu to a load. The nose is at 500 MW.
SmallGrid feeder(double load_mw, const std::vector<int>& areas = {1, 1, 1}) {
  SmallGrid grid(3);
  grid.set_areas(areas);
  grid.unit(1, load_mw);
  grid.load(3, load_mw, 0);
  grid.line(1, 2, 1e-4);
  grid.line(2, 3, 0.1 - 1e-4);
  return grid;
}

const std::vector<std::vector<int>> cuts{{1, 1, 1}, {1, 2, 2}, {2, 1, 1}};

bool links(LoadRamp& ramp, const CheckedPoint& from, const CheckedPoint& to) {
  return ramp.run([&](Coordinator& each) { return are_linked(each, from, to); });
}

bool links_either_way(LoadRamp& ramp, double from, double to) {
  const CheckedPoint one = ramp.state_at(from);
  const CheckedPoint other = ramp.state_at(to);
  return links(ramp, one, other) || links(ramp, other, one);
}

TEST(ALink, JoinsStatesThatLieClose) {
  for (const auto& areas : cuts) {
    LoadRamp ramp(feeder(1000, areas));
    EXPECT_TRUE(links(ramp, ramp.start, ramp.state_at(0.1)));
    EXPECT_TRUE(links(ramp, ramp.state_at(0.48), ramp.state_at(0.485)));
  }
}

TEST(ALink, MissesByAHundredthOfAPuAtMost) {
  for (const auto& areas : cuts) {
    LoadRamp ramp(feeder(1000, areas));
    EXPECT_FALSE(links_either_way(ramp, 0.01, 0.22));
  }
}

TEST(ALink, MissesByHalfItsLengthAtMost) {
  for (const auto& areas : cuts) {
    LoadRamp ramp(feeder(1000, areas));
    EXPECT_FALSE(links_either_way(ramp, 0.4999, 0.49999));
  }
}

// The line's charging is all that is lost, and takes the only plant past QMAX by less than any tolerance. A capacitor
// makes the load's reactive power, so with no voltage held the curve turns back there.
TEST(ASlightOutage, IsNotConnectedIfItTakesTheLastPlantPastItsLimit) {
  for (const double charging_pu : {4e-7, 4e-6}) {
    for (const auto& areas : cuts) {
      SmallGrid grid = feeder(10, areas);
      grid.load(3, 10, 50);
      grid.buses[2].bs_mvar = 50;
      grid.line(2, 3, 1e9).b_pu = charging_pu;
      const double made_mvar = Federation(grid, {}).solve()->report().generators[0].power_mva.imag();
      grid.generators[0].qmax_mvar = made_mvar + 100 * charging_pu / 2;
      const std::vector<grid::Outage> outages{{.id = "slight", .branches = {2}}};
      const auto run = Federation(grid, outages).solve();
      EXPECT_FALSE(run->outage("slight").connected()) << charging_pu;
    }
  }
}

// The second unit's line is past the angle at which it delivers most. So the curve turns where the first reaches PMAX.
TEST(ALink, HasOneSignAtBothEnds) {
  SmallGrid grid(2);
  grid.set_areas({1, 1});
  grid.unit(1, 250, 300);
  grid.unit(2, 100, 200);
  grid.load(1, 250, 0);
  grid.line(1, 2, 0.01).r_pu = 0.2;
  LoadRamp ramp(grid);
  const CurveEnd turn = ramp.stretch_to(1).end;
  ASSERT_TRUE(turn.beyond);
  const double share = turn.share() - 1e-3;
  const CheckedPoint before = ramp.state_at(share - 1e-3);
  const CheckedPoint beyond = ramp.solved(turn.beyond, share);
  ASSERT_NE(beyond->sign, before->sign);
  EXPECT_TRUE(links(ramp, before, ramp.state_at(share)));
  EXPECT_FALSE(links(ramp, before, beyond));
}

/// Behind a series capacitor, a plant starts at QMAX. Its voltage rises to the setpoint, where the curve turns back
/// until the plant is at QMIN, and then goes on.
SmallGrid switchback(const std::vector<int>& areas) {
  SmallGrid grid = feeder(0, areas);
  grid.generators[0].pg_mw = grid.bus(1).pd_mw = 10;
  grid.branches[1].circuit.x_pu = -0.05;
  grid::Generator& plant = grid.unit(3, 0);
  plant.qmax_mvar = 2;
  plant.qmin_mvar = -2;
  plant.vg_pu = 1.005;
  grid.bus(3).qd_mvar = 30;
  return grid;
}

void start_bus_3_at_q_max(const grid::Grid& grid, State& state) {
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    state.modes[bus] = grid.buses[bus].number == 3 ? Mode::at_q_max : state.modes[bus];
  }
}

CheckedPoint root_past_switchback(LoadRamp& ramp) {
  const CurveEnd turn = ramp.stretch_to(1).end;
  EXPECT_TRUE(turn.beyond);
  const Stretch round = ramp.run([&](Coordinator& each) { return follow_round_turn(each, turn, outage_tolerance, 1); });
  EXPECT_TRUE(round.has_arrived);
  return round.end.last;
}

TEST(ALink, PassesNoLimitsThatAllowSeveralStates) {
  for (const auto& areas : cuts) {
    LoadRamp ramp(switchback(areas), start_bus_3_at_q_max);
    const CheckedPoint root = root_past_switchback(ramp);
    ASSERT_EQ(root->sign, ramp.start->sign);
    EXPECT_FALSE(links(ramp, ramp.start, root));
  }
}

// Bus 2 sinks until the plant at bus 3 reaches QMIN, and then rises again. The way's remainder shows none of that.
TEST(ALink, PassesNoDipBetweenItsEnds) {
  SmallGrid grid(3);
  grid.set_areas({1, 1, 1});
  grid.unit(1, 10);
  grid.load(1, 10, 0);
  grid.load(2, 0, 60);
  grid.load(3, 0, -120);
  grid.unit(3, 0).qmin_mvar = -45;
  grid.line(1, 2);
  grid.line(2, 3);
  LoadRamp ramp(grid);
  EXPECT_TRUE(links(ramp, ramp.state_at(0.4), ramp.state_at(0.6)));
  EXPECT_FALSE(links(ramp, ramp.start, ramp.state_at(0.75)));
}

/// Bus 2 sinks until the plant at bus 3 reaches QMIN, and then rises again. Bus 4 hangs on it, in that area.
SmallGrid dip(int area_of_bus_4, double depth = 1) {
  SmallGrid grid(5);
  grid.set_areas({1, 1, 1, area_of_bus_4, 1});
  grid.unit(1, 10);
  grid.load(1, 10, 0);
  grid.load(2, 0, 60 * depth);
  grid.load(5, 0, -120 * depth);
  grid.unit(3, 0).qmin_mvar = -45 * depth;
  grid.line(1, 2);
  grid.line(2, 3);
  grid.line(2, 4, 1e-3);
  grid.line(3, 5, 1e-3);
  return grid;
}

// A plant holds the voltage at both ends, so neither tangent leads away. In between, it would have to make 23 MVAr.
TEST(ALink, PassesNoPlantThatReachesALimitAndComesBack) {
  for (const double qmax_mvar : {5.0, 100.0}) {
    SmallGrid grid = dip(1);
    grid.unit(4, 0).qmax_mvar = qmax_mvar;
    LoadRamp ramp(grid);
    EXPECT_EQ(links(ramp, ramp.start, ramp.state_at(0.75)), qmax_mvar > 23);
  }
}

/// What the grid's first area would tell an owner of the way from the start to that share. The step from there goes
/// `back` so far.
peer::LinkAnswer told_of_link(const SmallGrid& grid, double share, double back) {
  LoadRamp ramp(grid);
  const CheckedPoint to = ramp.state_at(share);
  peer::LinkQuestion question;
  for (const std::vector<double>& step : {ramp.start->boundary_step(share), to->boundary_step(-back)}) {
    peer::LinkEnd& end = *question.add_ends();
    *end.mutable_step() = round_to(-30, step);
    *end.mutable_miss() = round_to(-30, std::vector<double>(step.size()));
  }
  return answer_link(ramp.start->at.area.value(), to->at.area.value(), question);
}

// As above, with a fiftieth of the depth. Only the owner can tell whether that takes some bus to its nose.
TEST(ALink, TellsOfAShallowDipThatNeitherTangentsVoltagesShow) {
  for (const double qmax_mvar : {0.2, 100.0}) {
    SmallGrid grid = dip(1, 0.02);
    grid.unit(4, 0).qmax_mvar = qmax_mvar;
    grid.buses.push_back({.number = 6, .area = 2, .base_kv = 380});
    grid.line(4, 6, 0.01);
    const peer::LinkAnswer answer = told_of_link(grid, 0.75, 0.75);
    EXPECT_FALSE(answer.ends(0).plants().is_singular());
    EXPECT_EQ(answer.dip() > 0, qmax_mvar < 0.46);
  }
}

// Halfway the plant would have to absorb 5.6 MVAr, and then the line's losses take them. A span's short step back from
// the end does not reach that stretch.
TEST(ALink, RulesOutNoDetourByAStepBackThatStopsShort) {
  for (const double qmin_mvar : {-4.0, -100.0}) {
    SmallGrid grid(3);
    grid.set_areas({1, 1, 1});
    grid.unit(1, 150).qmin_mvar = qmin_mvar;
    grid.unit(3, 0);
    grid.line(1, 3);
    grid.load(1, 0, -22.5);
    grid.load(2, 150, 0);
    grid.line(1, 2);
    for (const double back : {1.0, 0.1}) {
      EXPECT_EQ(told_of_link(grid, 1, back).ends(0).plants().is_singular(), qmin_mvar > -5.6) << back;
    }
  }
}

// One plant reaches QMAX, and the curve turns back with no voltage held until another leaves QMIN.
TEST(ALink, PassesNoTurnBetweenTheLastPlantAndTheNext) {
  const RandomStudy study = narrow_range_study(720'001'973);
  const peer::OutageResult result = Federation(study.grid, std::vector{branch_outage(7)}).solve()->outage("branch-7");
  EXPECT_EQ(result.no_solution(), peer::REASON_NONE);
  EXPECT_FALSE(result.connected());
}

// Two plants face each other across a capacitor, and either may hold its voltage. The curve frees the one that both
// tangents leave just short of its setpoint, and the plan ends with the other.
TEST(ALink, CountsAPlantThatOnlySomeOrdersOfSwitchingReach) {
  const RandomStudy study = random_study(710'013'682);
  const std::vector outages{branch_outage(29)};
  const auto run = Federation(study.grid, outages, study.conditions).solve();
  EXPECT_TRUE(run->outage("branch-29").connected());
  EXPECT_THAT(survey(*run, study.grid, outages, study.conditions).faults, ::testing::IsEmpty());
}

// No voltage is held at the start, and the curve runs down, away from the setpoint.
TEST(ALink, DoesNotStandForALeapFromAVerticalStart) {
  const RandomStudy study = narrow_range_study(720'002'968);
  EXPECT_FALSE(Federation(study.grid, std::vector{unit_outage(2)}).solve()->outage("unit-2").connected());
}

bool spans(LoadRamp& ramp, std::vector<CurvePoint> waypoints, const CheckedPoint& to) {
  Span span(*ramp.coordinator().parties(), ramp.start, std::move(waypoints),
            [](const auto&, const auto&) { return CurvePoint(); });
  return ramp.run([&](Coordinator& each) { return span.leads_to(each, to); });
}

bool spans_as_planned(LoadRamp& ramp, double share, int steps = 3) {
  const std::vector<CurvePoint> waypoints = plan_curve(ramp.start.point, share, share / steps).waypoints;
  EXPECT_EQ(waypoints.back()->at.parameter, share);
  return spans(ramp, waypoints, ramp.state_at(share));
}

TEST(ASpan, JoinsDistantStatesIfAllTheOwnersLinksHold) {
  LoadRamp ramp(feeder(1000, {2, 1, 1}));
  ASSERT_FALSE(links(ramp, ramp.start, ramp.state_at(0.4)));
  EXPECT_TRUE(spans_as_planned(ramp, 0.4));
  EXPECT_FALSE(spans(ramp, {plan_curve(ramp.start.point, 0.4, 1).waypoints.back()}, ramp.state_at(0.4)));
}

TEST(ASpan, TakesOnlyWaypointsOnTheCurve) {
  LoadRamp ramp(feeder(1000, {2, 1, 1}));
  const CurvePoint end = plan_curve(ramp.start.point, 0.1, 1).waypoints.back();
  EXPECT_TRUE(spans(ramp, {point_after({ramp.start.point, 0.02}, 1, 0), end}, ramp.state_at(0.1)));
  EXPECT_FALSE(spans(ramp, {point_after({ramp.start.point, 0.09}, 1, 0), end}, ramp.state_at(0.1)));
}

// The X-node lies beside the plant, and shows nothing of what happens behind it.
TEST(ASpan, IsOneStraightLinkInEveryOtherArea) {
  SmallGrid grid = feeder(1000, {1, 2, 2});
  grid.branches[0].circuit.x_pu = 1e-6;
  LoadRamp ramp(grid);
  EXPECT_TRUE(spans_as_planned(ramp, 0.1));
  EXPECT_FALSE(spans_as_planned(ramp, 0.3));
}

// Half of the long line is in the plant's area, whose equivalent leaves out its reactive losses.
TEST(ASpan, NeedsEquivalentsThatHaveProvedRight) {
  SmallGrid grid = feeder(1000, {2, 1, 1});
  std::swap(grid.branches[0].circuit, grid.branches[1].circuit);
  LoadRamp ramp(grid);
  EXPECT_TRUE(spans_as_planned(ramp, 0.03));
  EXPECT_FALSE(spans_as_planned(ramp, 0.15));
  LoadRamp from_the_plant(feeder(1000, {1, 1, 2}));
  EXPECT_TRUE(spans_as_planned(from_the_plant, 0.03));
  EXPECT_FALSE(spans_as_planned(from_the_plant, 0.11));
}

TEST(ASpan, PassesNoLimitsThatAllowSeveralStates) {
  for (const auto& areas : cuts) {
    LoadRamp ramp(switchback(areas), start_bus_3_at_q_max);
    const CheckedPoint root = root_past_switchback(ramp);
    Position expected = root->at;
    expected.condition = ramp.start->at.condition;
    EXPECT_FALSE(spans(ramp, {linearise(expected, 0)}, root));
  }
}

// This dip is too shallow for the neighbour to object.
TEST(ASpan, TakesNoXNodeOutOfTheRangeOfItsEnds) {
  LoadRamp ramp(dip(2, 0.2));
  EXPECT_TRUE(spans_as_planned(ramp, 0.3));
  EXPECT_FALSE(spans_as_planned(ramp, 0.75, 15));
}

// The neighbour's plant holds the X-node still.
TEST(ASpan, DrawsNoMoreReactivePowerThanItsEnds) {
  SmallGrid grid = dip(2);
  grid.unit(4, 0);
  LoadRamp ramp(grid);
  EXPECT_TRUE(spans_as_planned(ramp, 0.3));
  EXPECT_FALSE(spans_as_planned(ramp, 0.75, 15));
}

// The X-node stands still. While bus 4 dips its shunt draws less, so the slack, which moves the neighbours' units too,
// leaves its value at both ends.
TEST(ASpan, TakesTheSlackNoFurtherThanTheOtherAreasHaveLooked) {
  for (const double shunt_mw : {0.0, 100.0}) {
    SmallGrid grid = dip(1);
    grid.buses.push_back({.number = 6, .area = 2});
    grid.line(1, 6);
    grid.unit(4, shunt_mw).qmax_mvar = 5;
    grid.bus(4).gs_mw = shunt_mw;
    LoadRamp ramp(grid);
    EXPECT_EQ(spans_as_planned(ramp, 0.75, 15), shunt_mw == 0);
  }
}

/// Never finds a state, so that no link is halved.
Task<std::vector<CheckedPoint>> find_none(Coordinator& /*coordinator*/, CheckedPoint /*from*/, CheckedPoint /*to*/,
                                          bool /*was_cut*/) {
  co_return std::vector<CheckedPoint>();
}

bool offer(LoadRamp& ramp, ClosingCheck& check, const std::vector<CheckedPoint>& states) {
  return ramp.run([&](Coordinator& each) { return check.chain().extend(each, states, find_none, 0); });
}

TEST(AChain, TakesSeveralStatesIntoAWayThatHasFailedTwice) {
  LoadRamp ramp(feeder(1000));
  std::map<int, CheckedPoint> by_eighths;
  constexpr double last_share = 0.36;
  for (int eighths = 1; eighths <= 8; ++eighths) {
    by_eighths[eighths] = ramp.state_at(last_share * eighths / 8);
  }
  int finds = 0;
  const StateFinder find = [&](Coordinator&, CheckedPoint from, CheckedPoint /*to*/,
                               bool was_cut) -> Task<std::vector<CheckedPoint>> {
    ++finds;
    const int first = from.point == ramp.start.point ? 0 : 4;
    std::vector<CheckedPoint> states;
    for (int eighths = was_cut ? first + 1 : 4; eighths <= (was_cut ? first + 3 : 4); ++eighths) {
      states.push_back(by_eighths.at(eighths));
    }
    co_return states;
  };
  Chain chain(ramp.start);
  EXPECT_TRUE(ramp.run([&](Coordinator& each) { return chain.extend(each, {by_eighths.at(8)}, find, 3); }));
  EXPECT_EQ(chain.states().size(), 9);
  EXPECT_EQ(finds, 3);
}

CurveEnd follow(LoadRamp& ramp, ClosingCheck& check) {
  return ramp.run([&](Coordinator& each) { return follow_outage_curve(each, check.chain()); });
}

Verdict decide(LoadRamp& ramp, ClosingCheck& check, const CurveEnd& end, const CheckedPoint& root = {}) {
  const Candidate other = root ? candidate_at_root(root) : Candidate{};
  return ramp.run([&](Coordinator& each) { return check.decide(each, end, other); });
}

TEST(AChain, TakesOnlyStatesOnTheCurve) {
  LoadRamp ramp(feeder(100));
  ClosingCheck check(ramp.start);
  EXPECT_FALSE(offer(ramp, check, {ramp.step(ramp.start, 0.5, {})})) << "the voltages have not moved";
  EXPECT_TRUE(offer(ramp, check, {ramp.state_at(0.5)}));
}

// The owner sees only the X-node's error, which the neighbour's load magnifies.
TEST(AChain, TakesOnlyStatesOnTheCurveInEveryArea) {
  SmallGrid grid = feeder(1000, {1, 2, 2});
  grid.branches[0].circuit.x_pu = 0.02;
  grid.branches[1].circuit.x_pu = 0.08;
  for (const double error_pu : {1e-4, 1e-3}) {
    LoadRamp ramp(grid);
    ClosingCheck check(ramp.state_at(0.48));
    Position beside = ramp.state_at(0.487)->at;
    beside.boundary[1] += error_pu;
    ASSERT_TRUE(evaluate(beside));
    ASSERT_TRUE(beside.area->converge());
    const CheckedPoint state = ramp.run(
        [&](Coordinator& each) { return each.check_before_nose(std::make_shared<const Linearisation>(beside)); });
    ASSERT_TRUE(is_on_curve(state));
    EXPECT_EQ(offer(ramp, check, {state}), error_pu < 1e-3);
  }
}

TEST(AChain, EndsBeforeTheFirstLinkThatFails) {
  LoadRamp ramp(feeder(1000));
  ClosingCheck check(ramp.start);
  EXPECT_FALSE(offer(ramp, check, {ramp.state_at(0.1), ramp.state_at(0.48), ramp.state_at(0.485)}));
  EXPECT_EQ(check.chain().share(), 0.1);
}

TEST(TheClosingCheck, CallsARootConnectedOnlyAtTheEndOfAChain) {
  for (const auto& areas : cuts) {
    LoadRamp ramp(feeder(400, areas));
    ClosingCheck chained(ramp.start);
    const CurveEnd end = follow(ramp, chained);
    EXPECT_TRUE(decide(ramp, chained, end).is_connected());
    ClosingCheck bare(ramp.start);
    const Verdict verdict = decide(ramp, bare, end, end.last);
    EXPECT_EQ(verdict.reason(), peer::REASON_NONE);
    EXPECT_FALSE(verdict.is_connected());
  }
}

TEST(TheClosingCheck, TakesNoPointForARootThatIsNone) {
  LoadRamp ramp(feeder(400));
  ClosingCheck check(ramp.start);
  const CheckedPoint unsolved = ramp.step(ramp.state_at(0.9), 1, {});
  EXPECT_EQ(decide(ramp, check, {unsolved}, unsolved).reason(), peer::REASON_UNDETERMINED);
}

/// The load's bus starts near the lower root of 480 MW, which is at 0.6 pu.
void start_low(const grid::Grid& /*grid*/, State& state) {
  state.vm[2] = 0.55;
  state.va[2] = -0.98;
}

TEST(TheClosingCheck, PublishesNoRootOfTheLowerBranch) {
  LoadRamp ramp(feeder(480), start_low);
  ClosingCheck chained(ramp.start);
  const CurveEnd end = follow(ramp, chained);
  ASSERT_EQ(chained.chain().share(), 1);
  ASSERT_NEAR(end.last->at.area->state().vm[2], 0.6, 1e-3);
  EXPECT_EQ(decide(ramp, chained, end).reason(), peer::REASON_UNDETERMINED);
  ClosingCheck bare(ramp.start);
  EXPECT_EQ(decide(ramp, bare, end, end.last).reason(), peer::REASON_UNDETERMINED);
}

/// Beside the feeder of 480 MW, bus 4 has a second. It hangs on bus 1 or 2, whichever is in its area.
SmallGrid two_feeders(double second_mw, const std::vector<int>& areas) {
  SmallGrid grid(4);
  grid.set_areas(areas);
  grid.unit(1, 480 + second_mw);
  grid.load(3, 480, 0);
  grid.load(4, second_mw, 0);
  grid.line(1, 2, 1e-4);
  grid.line(2, 3);
  grid.line(areas[3], 4);
  return grid;
}

void start_every_load_low(const grid::Grid& grid, State& state) {
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    if (const double load_mw = grid.buses[bus].pd_mw; load_mw > 0) {
      state.vm[bus] = std::sqrt(0.5 - std::sqrt(0.25 - std::pow(load_mw / 1000, 2)));
      state.va[bus] = -std::acos(state.vm[bus]);
    }
  }
}

bool is_upper_at(LoadRamp& ramp, const CheckedPoint& state) {
  return ramp.run([&](Coordinator& each) { return is_upper(each, state); });
}

TEST(TwoLowFeeders, ChangeTheSignBetweenNoLoadAndFullLoad) {
  LoadRamp ramp(two_feeders(499.9, {1, 1, 1, 1}), start_every_load_low);
  EXPECT_FALSE(is_upper_at(ramp, ramp.start));
}

// Like feeders pass their noses at the same weight, so all the signs agree.
TEST(TwoLowFeeders, DoNotHideEachOtherWhereverTheyLie) {
  for (const std::vector<int>& areas : {std::vector{1, 1, 1, 1}, {1, 2, 2, 2}, {1, 2, 2, 1}}) {
    LoadRamp high(two_feeders(480, areas));
    EXPECT_TRUE(is_upper_at(high, high.state_at(1)));
    LoadRamp low(two_feeders(480, areas), start_every_load_low);
    EXPECT_FALSE(is_upper_at(low, low.state_at(1)));
  }
}

TEST(TheClosingCheck, PublishesARootThatIsNotOrdinaryOnlyIfItIsConnected) {
  SmallGrid grid = feeder(10);
  grid.bus(3).qd_mvar = -1000;
  LoadRamp ramp(grid);
  ClosingCheck chained(ramp.start);
  const CurveEnd end = follow(ramp, chained);
  ASSERT_GT(end.last->at.area->state().vm[2], continuation::highest_plausible_vm_pu);
  EXPECT_TRUE(decide(ramp, chained, end).is_connected());
  ClosingCheck bare(ramp.start);
  EXPECT_EQ(decide(ramp, bare, end, end.last).reason(), peer::REASON_UNDETERMINED);
}

/// The unit makes nothing of itself, so the slack reaches its PMAX at that load.
SmallGrid short_of_headroom(double load_mw, double pmax_mw) {
  SmallGrid grid = feeder(load_mw);
  grid.generators[0].pg_mw = 0;
  grid.generators[0].pmax_mw = pmax_mw;
  return grid;
}

TEST(TheClosingCheck, CallsARootWithoutHeadroomAShortfall) {
  LoadRamp ramp(short_of_headroom(400, 300));
  ClosingCheck chained(ramp.start);
  const CurveEnd end = follow(ramp, chained);
  EXPECT_EQ(decide(ramp, chained, end).reason(), peer::REASON_SHORTFALL);
  ClosingCheck bare(ramp.start);
  EXPECT_EQ(decide(ramp, bare, end, end.last).reason(), peer::REASON_SHORTFALL);
}

TEST(TheClosingCheck, GivesNoMarginPastTheHeadroom) {
  LoadRamp ramp(short_of_headroom(1000, 300));
  ClosingCheck check(ramp.start);
  const CurveEnd end = follow(ramp, check);
  ASSERT_TRUE(end.beyond);
  EXPECT_EQ(decide(ramp, check, end).reason(), peer::REASON_SHORTFALL);
}

// Past the headroom all units share the slack, and that turns the curve of these equations at once.
TEST(TheClosingCheck, GivesNoMarginWhereTheHeadroomEnds) {
  const RandomStudy study = random_study(421'171'542);
  const auto run = Federation(study.grid, std::vector{branch_outage(13)}, study.conditions).solve();
  EXPECT_EQ(run->outage("branch-13").no_solution(), peer::REASON_SHORTFALL);
}

class ACollapse : public ::testing::Test {
 protected:
  peer::Reason reason_at(const CurveEnd& turn) { return decide(ramp_, check_, turn).reason(); }

  LoadRamp ramp_{feeder(1000)};
  ClosingCheck check_{ramp_.start};
  CurveEnd turn_ = follow(ramp_, check_);
};

TEST_F(ACollapse, HasAChainAndATurn) {
  const Verdict verdict = decide(ramp_, check_, turn_);
  EXPECT_EQ(verdict.reason(), peer::REASON_COLLAPSE);
  EXPECT_NEAR(verdict.margin(), 0.5, 1e-3);
}

TEST_F(ACollapse, NeedsAChainThatEndsNearTheTurn) {
  check_.chain().cut_at(0.44);
  EXPECT_EQ(reason_at(turn_), peer::REASON_UNDETERMINED);
}

// Operators read that state, so its ties must balance more closely than a waypoint's.
TEST_F(ACollapse, NeedsALastStateThatHolds) {
  LoadRamp ramp(feeder(1000, {1, 2, 2}));
  ClosingCheck check(ramp.start);
  const CurveEnd turn = follow(ramp, check);
  ASSERT_EQ(decide(ramp, check, turn).reason(), peer::REASON_COLLAPSE);
  Position beside = check.chain().end()->at;
  beside.boundary[1] += 1e-6;
  ASSERT_TRUE(evaluate(beside));
  ASSERT_TRUE(beside.area->converge());
  ASSERT_TRUE(offer(ramp, check, {ramp.run([&](Coordinator& each) {
                      return each.check_before_nose(std::make_shared<const Linearisation>(beside));
                    })}));
  EXPECT_EQ(decide(ramp, check, turn).reason(), peer::REASON_UNDETERMINED);
}

TEST_F(ACollapse, NeedsAPointOfTheOtherSign) {
  EXPECT_EQ(reason_at({turn_.last}), peer::REASON_UNDETERMINED);
  EXPECT_EQ(reason_at({turn_.last, turn_.last}), peer::REASON_UNDETERMINED);
  EXPECT_EQ(reason_at({.last = turn_.last, .has_no_voltage_left = true}), peer::REASON_UNDETERMINED);
}

// Nearly every state has a twin on the lower branch.
TEST_F(ACollapse, NeedsBothSidesOfTheTurnCloseTogether) {
  const CheckedPoint last = check_.chain().end();
  const Stretch down =
      ramp_.run([&](Coordinator& each) { return follow_round_turn(each, turn_, outage_tolerance, 1); });
  for (const double share : {last->at.parameter + 1e-3, turn_.share() - 2e-3}) {
    const CheckedPoint twin = ramp_.solved(down.end.last, share);
    ASSERT_NE(twin->sign, last->sign);
    EXPECT_EQ(reason_at({ramp_.state_at(share), twin}), peer::REASON_UNDETERMINED) << share;
  }
}

// A switchback's second turn has the same two signs as its first.
TEST_F(ACollapse, NeedsATurnAtWhichTheShareIsGreatest) {
  ASSERT_FALSE(turn_.is_at_limit);
  auto reversed = std::make_shared<Linearisation>(*turn_.last.point);
  std::vector<double>& tangent = reversed->tangent.coordinates;
  std::ranges::transform(tangent, tangent.begin(), std::negate{});
  EXPECT_EQ(reason_at({{reversed, turn_.last.own}, turn_.beyond}), peer::REASON_UNDETERMINED);
}

TEST_F(ACollapse, NeedsATurnThatLiesOnTheCurve) {
  LoadRamp ramp(switchback({1, 1, 1}), start_bus_3_at_q_max);
  ClosingCheck check(ramp.start);
  const CurveEnd turn = follow(ramp, check);
  ASSERT_EQ(decide(ramp, check, turn).reason(), peer::REASON_COLLAPSE);
  // The plant holds its voltage, but where that is still short of the setpoint.
  peer::NewtonStep release;
  release.set_releases(true);
  const CheckedPoint last = ramp.state_at(check.chain().share() - 0.015);
  ClosingCheck sooner(ramp.start);
  ASSERT_TRUE(offer(ramp, sooner, {last}));
  const CheckedPoint held = ramp.step(last, last->at.parameter, release);
  ASSERT_NE(held->sign, last->sign);
  CurveEnd early{ramp.state_at(last->at.parameter + 1e-3), held};
  for (const bool is_at_limit : {false, true}) {
    early.is_at_limit = is_at_limit;
    EXPECT_EQ(decide(ramp, sooner, early).reason(), peer::REASON_UNDETERMINED);
  }
}

TEST_F(ACollapse, IsNotShownByATurnAtTheWholeOutage) {
  LoadRamp ramp(feeder(500.02));
  ClosingCheck check(ramp.start);
  const CurveEnd turn = follow(ramp, check);
  ASSERT_TRUE(turn.beyond);
  EXPECT_EQ(decide(ramp, check, turn).reason(), peer::REASON_UNDETERMINED);
}

TEST_F(ACollapse, IsUndeterminedOnceASearchHasBeenCutShort) {
  const auto cancellation = std::make_shared<std::atomic<CancellationLevel>>(CancellationLevel::ends_hard_outages);
  ramp_.coordinator().heed(cancellation, CancellationLevel::ends_hard_outages, CancellationLevel::ends_searches);
  ASSERT_FALSE(ramp_.coordinator().has_budget());
  EXPECT_EQ(reason_at(turn_), peer::REASON_UNDETERMINED);
}

}  // namespace
}  // namespace tieline::solver::testing
