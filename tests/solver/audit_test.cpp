// The oracle against curves known in closed form, and the audit against planted verdicts.

#include <gmock/gmock.h>

#include <numbers>

#include "solver/small_grids.hpp"
#include "solver_support/island_outage.hpp"
#include "solver_support/padding.hpp"
#include "solver_support/root_search.hpp"
#include "solver_support/verdicts.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::DoubleNear;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// Each of two lines delivers half the load and no reactive power. One alone carries 1 / (2 x) = 250 MW at most.
SmallGrid two_lines(double load_mw, double pmax_mw = 2000) {
  SmallGrid grid(2);
  grid.unit(1, load_mw, pmax_mw);
  grid.bus(2).pd_mw = load_mw;
  grid.line(1, 2, 0.2);
  grid.line(1, 2, 0.2);
  return grid;
}

/// The two voltages at which a line of `x_pu` delivers a load from 1 pu. `side` is 1 for the upper, and -1 for the
/// lower.
Phasor end_of_line(double load_mw, double side, double x_pu = 0.2) {
  const double drop = x_pu * load_mw / 100;
  return {0.5 + side * std::sqrt(0.25 - drop * drop), -drop};
}

/// Behind a series capacitor the plant at bus 2 lowers its voltage by making more. At the share `turn` of the loss of
/// units 3 and 4 it leaves QMAX, and the curve runs back until it is at QMIN. That raises bus 2 by 0.0005 pu for each
/// Mvar of the range. The line to bus 4 carries 250 MW at most.
SmallGrid switchback(double range_mvar, double far_load_mw, double turn) {
  SmallGrid grid(4);
  grid.unit(1, 10, 2000);
  grid.unit(2, 0, 0);
  grid.unit(3, 0, 0);
  grid.unit(4, far_load_mw, 0);
  grid.generators[1].qg_mvar = grid.generators[1].qmax_mvar = range_mvar / 2;
  grid.generators[1].qmin_mvar = -range_mvar / 2;
  grid.generators[2].qg_mvar = grid.bus(3).qd_mvar = 1.5 * range_mvar / turn;
  grid.bus(1).pd_mw = 10;
  grid.bus(2).qd_mvar = -range_mvar;
  grid.bus(3).type = grid.bus(4).type = grid::BusType::pq;
  grid.bus(4).pd_mw = far_load_mw;
  grid.line(1, 2, -0.05);
  grid.line(2, 3, 1e-4);
  grid.line(1, 4, 0.2);
  return grid;
}

/// An outage of a grid with one island and one unit on a bus, with no federation in it.
class Scene {
 public:
  Scene(const grid::Grid& whole, const grid::Outage& outage, std::optional<CentralState> start = {})
      : after_(without(whole, outage)),
        base_(reported(whole, start ? *start : solve_centrally(whole, {}).value())),
        network_(after_, {}, surviving_islands(after_, base_.state.islands)),
        island_(after_, {}, network_, network_.slacks.front()),
        start_(after_, network_, base_.state, base_.outputs) {}

  Scene(const Scene&) = delete;
  Scene& operator=(const Scene&) = delete;

  [[nodiscard]] IslandOutage curve(double waypoint = 0) const {
    return {island_, base_.state, start_, usual_step_pu, waypoint};
  }

  /// The root that Newton's method reaches from those voltages and limit states.
  [[nodiscard]] CentralState root(const std::vector<Phasor>& voltages, std::vector<int> limit = {}) const {
    CentralState state = start_.state;
    std::ranges::transform(voltages, state.vm.begin(), [](Phasor voltage) { return std::abs(voltage); });
    std::ranges::transform(voltages, state.va.begin(), [](Phasor voltage) { return std::arg(voltage); });
    limit.resize(voltages.size());
    state.limit = limit;
    return refine(after_, {}, state).value();
  }

  [[nodiscard]] Side side(const CentralState& state) const { return side_of(island_, state); }

  [[nodiscard]] Verdict solved(const CentralState& state, bool connected) const {
    return {.solved = reported(after_, state), .connected = connected};
  }

  /// With the last state on the curve.
  [[nodiscard]] Verdict collapse(double margin, double last_share) const {
    return {.no_solution = peer::REASON_COLLAPSE,
            .margin = margin,
            .last_share = last_share,
            .last_state = curve(last_share).at_waypoint};
  }

  [[nodiscard]] Audit judge(const Verdict& verdict) const {
    try {
      return judge_verdict("case", verdict, base_, after_, {});
    } catch (const std::runtime_error& fault) {
      return {.faults = {fault.what()}};
    }
  }

  [[nodiscard]] std::string fault(const Verdict& verdict) const {
    const Audit found = judge(verdict);
    return found.faults.empty() ? "" : found.faults.front();
  }

  static Reported reported(const grid::Grid& grid, const CentralState& state) {
    const std::vector<Phasor> made = WholeNetwork(grid, {}, state.islands).generation(state.voltages());
    Reported report{.state = state, .limit_by_output = state.limit};
    for (const grid::Generator& unit : grid.generators) {
      report.outputs.push_back(made[unit.bus]);
    }
    return report;
  }

 private:
  grid::Grid after_;
  Reported base_;
  WholeNetwork network_;
  Island island_;
  OutageStart start_;
};

TEST(ExactCurve, TurnsAtTheNose) {
  const Scene scene(two_lines(300), branch_outage(1));
  const IslandOutage curve = scene.curve();
  EXPECT_EQ(curve.end, Tracer::End::turned);
  EXPECT_NEAR(curve.share, (250.0 - 150) / 150, 1e-5);
  EXPECT_NEAR(curve.state.vm[1], std::sqrt(0.5), 1e-3);
  EXPECT_FALSE(curve.headroom_end);
}

TEST(ExactCurve, StaysOnTheUpperBranchJustShortOfTheNose) {
  const Scene scene(two_lines(249.9), branch_outage(1));
  const IslandOutage curve = scene.curve();
  ASSERT_TRUE(curve.is_complete());
  EXPECT_NEAR(curve.state.vm[1], std::abs(end_of_line(249.9, 1)), 1e-7);
}

TEST(ExactCurve, TurnsExactlyWhereTheLastPlantReachesItsLimit) {
  SmallGrid grid = two_lines(200);
  grid.generators[0].qmax_mvar = 60;
  // From 1 pu, a line that delivers p draws q with x (p^2 + q^2) = q. The lost line's q is withdrawn as p grows from 1.
  const Scene scene(grid, branch_outage(1));
  const IslandOutage curve = scene.curve();
  const Phasor far = curve.state.voltages()[1];
  const double lost_q = (1 - end_of_line(100, 1).real()) / 0.2;
  EXPECT_NEAR((1 - far.real()) / 0.2 + (1 - curve.share) * lost_q, 0.6, 1e-7);
  EXPECT_NEAR(std::abs(far - end_of_line(100 * (1 + curve.share), 1)), 0, 1e-7);
}

TEST(ExactCurve, FindsTheEndOfTheHeadroom) {
  SmallGrid grid = two_lines(100, 110);
  grid.generators[0].pg_mw = 60;
  grid.unit(2, 40);
  EXPECT_FALSE(Scene(grid, unit_outage(2)).curve().headroom_end);
  grid.generators[0].pmax_mw = 90;
  EXPECT_NEAR(Scene(grid, unit_outage(2)).curve().headroom_end.value_or(0), 0.75, 1e-7);
}

TEST(UpperBranch, IsTheRootThatUnloadsToFlatVoltages) {
  for (const double load_mw : {20.0, 200.0, 249.0}) {
    const Scene scene(two_lines(load_mw), branch_outage(1));
    EXPECT_EQ(scene.side(scene.root({1, end_of_line(load_mw, 1)})), Side::upper) << load_mw;
    if (load_mw > 100) {
      EXPECT_EQ(scene.side(scene.root({1, end_of_line(load_mw, -1)})), Side::lower) << load_mw;
    }
  }
}

// Two feeders on their lower branches give the determinant the sign of the upper one.
TEST(UpperBranch, IsNotFooledByTwoLowFeedersOrASeriesCapacitor) {
  for (const double x_pu : {0.2, -0.2}) {
    SmallGrid grid(3);
    grid.unit(1, 400, 2000);
    grid.bus(2).pd_mw = grid.bus(3).pd_mw = 200;
    grid.line(1, 2, 0.2);
    grid.line(1, 2, 0.2);
    grid.line(1, 3, x_pu);
    const Scene scene(grid, branch_outage(1));
    for (const double second : {1, -1}) {
      for (const double third : {1, -1}) {
        EXPECT_EQ(scene.side(scene.root({1, end_of_line(200, second), end_of_line(200, third, x_pu)})),
                  second > 0 && third > 0 ? Side::upper : Side::lower);
      }
    }
  }
}

// With its only plant at a limit, a network is on the upper branch only if a higher voltage takes more reactive power.
TEST(UpperBranch, NeedsAReactorWhereNoVoltageIsHeld) {
  for (const double reactor_mvar : {0.0, 100.0}) {
    SmallGrid grid = two_lines(100);
    grid.bus(1).bs_mvar = -reactor_mvar;
    const Scene scene(grid, branch_outage(1));
    CentralState state = scene.root({1, end_of_line(100, 1)});
    state.limit[0] = 1;
    EXPECT_EQ(scene.side(state), reactor_mvar > 0 ? Side::upper : Side::lower);
  }
}

TEST(Audit, HoldsAConnectedStateToTheCurvesEnd) {
  const Scene scene(two_lines(200), branch_outage(1));
  CentralState state = scene.root({1, end_of_line(200, 1)});
  state.vm[1] += 0.9e-4;
  EXPECT_EQ(scene.fault(scene.solved(state, true)), "");
  state.vm[1] += 0.2e-4;
  EXPECT_THAT(scene.fault(scene.solved(state, true)), HasSubstr("1.1e-04 pu from the curve's end"));
  EXPECT_THAT(scene.fault(scene.solved(scene.root({1, end_of_line(200, -1)}), true)),
              HasSubstr("from the curve's end"));
}

TEST(Audit, FaultsAnUnconnectedStateIfTheCurveIsUnbroken) {
  const Scene scene(two_lines(200), branch_outage(1));
  EXPECT_THAT(scene.fault(scene.solved(scene.root({1, end_of_line(200, 1)}), false)), HasSubstr("leads unbroken"));
  EXPECT_THAT(scene.fault(scene.solved(scene.root({1, end_of_line(200, -1)}), false)), HasSubstr("the curve ends"));
}

TEST(Audit, FaultsTheLowerBranchThoughTheCurveRunsAlongIt) {
  const SmallGrid grid = two_lines(240);
  CentralState low = solve_centrally(grid, {}).value();
  low.vm[1] = std::abs(end_of_line(240, -1, 0.1));
  low.va[1] = std::arg(end_of_line(240, -1, 0.1));
  const Scene scene(grid, branch_outage(1), low);
  const CentralState end = scene.root({1, end_of_line(240, -1)});
  EXPECT_THAT(scene.fault(scene.solved(end, true)), HasSubstr("on the lower branch"));
  EXPECT_THAT(scene.fault(scene.solved(end, false)), HasSubstr("on the lower branch"));
  EXPECT_EQ(scene.fault(scene.solved(scene.root({1, end_of_line(240, 1)}), false)), "");

  const Reported base = Scene::reported(grid, low);
  EXPECT_THAT([&] { judge_base_island("base", &base, peer::REASON_NONE, grid, {}, low.islands); },
              ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("on the lower branch")));
}

// The condenser makes nothing, so its loss moves no voltage. But it alone held bus 2 on the upper branch.
TEST(Audit, FaultsTheLowerBranchThoughNoVoltageMoves) {
  SmallGrid grid = two_lines(400);
  const Phasor low = end_of_line(400, -1, 0.1);
  grid.unit(2, 0, 0).vg_pu = grid.bus(2).vm_pu = std::abs(low);
  grid.bus(2).va_deg = std::arg(low) * 180 / std::numbers::pi;
  const Scene scene(grid, unit_outage(2));
  EXPECT_THAT(scene.fault(scene.solved(scene.root({1, low}), true)), HasSubstr("on the lower branch"));
  EXPECT_EQ(scene.fault(scene.solved(scene.root({1, end_of_line(400, 1, 0.1)}), false)), "");
}

TEST(Audit, FaultsABaseCaseThatIsRefusedOrInexact) {
  const SmallGrid grid = two_lines(200);
  Reported base = Scene::reported(grid, solve_centrally(grid, {}).value());
  const auto judge = [&](const Reported* ours, peer::Reason refusal) {
    return judge_base_island("base", ours, refusal, grid, {}, base.state.islands);
  };
  EXPECT_EQ(judge(&base, peer::REASON_NONE).both_solved, 1);
  EXPECT_THROW(judge(nullptr, peer::REASON_DIVERGED), std::runtime_error);
  EXPECT_THAT(judge(nullptr, peer::REASON_UNDETERMINED).missed, ElementsAre("base"));
  base.state.vm[1] += 2e-5;
  EXPECT_THROW(judge(&base, peer::REASON_NONE), std::runtime_error);
}

Scene switchback_scene(double range_mvar, double far_load_mw = 10, double turn = 0.5) {
  const SmallGrid grid = switchback(range_mvar, far_load_mw, turn);
  CentralState base = start_of(grid, WholeNetwork(grid, {}, base_islands(grid)), nullptr);
  base.limit[1] = 1;
  return {grid, {.id = "both", .generators = {2, 3}}, refine(grid, {}, base)};
}

CentralState past_switchback(const Scene& scene) {
  return scene.root({1, 1, 1, 1}, {0, -1});
}

TEST(ExactCurve, GoesRoundASwitchback) {
  const Scene scene = switchback_scene(10);
  const IslandOutage curve = scene.curve();
  EXPECT_TRUE(curve.is_complete());
  EXPECT_THAT(curve.turns, ElementsAre(DoubleNear(0.5, 1e-4)));
  EXPECT_NEAR(curve.turn_width_pu, 0.005, 1e-4);
}

TEST(Audit, LetsAConnectedStatePassOnlyANarrowTurn) {
  for (const double range_mvar : {19, 21}) {
    const Scene scene = switchback_scene(range_mvar);
    EXPECT_EQ(scene.fault(scene.solved(past_switchback(scene), false)), "");
    EXPECT_EQ(scene.fault(scene.solved(past_switchback(scene), true)).empty(), range_mvar < 20);
  }
}

// The line to bus 4 gives way at 0.833.
TEST(Audit, LetsAMarginPassOnlyANarrowTurn) {
  const Scene narrow = switchback_scene(4, 300, 0.025);
  EXPECT_EQ(narrow.fault(narrow.collapse(0.025, 0.015)), "");
  EXPECT_EQ(narrow.fault(narrow.collapse(0.83, 0.82)), "");
  const Scene wide = switchback_scene(30, 300);
  EXPECT_EQ(wide.fault(wide.collapse(0.5, 0.49)), "");
  EXPECT_THAT(wide.fault(wide.collapse(0.83, 0.82)), HasSubstr("the curve turns at 0.500"));
}

TEST(Audit, HoldsAnUnconnectedStateToAnExactRoot) {
  const Scene scene = switchback_scene(30);
  CentralState state = past_switchback(scene);
  state.vm[3] += 2e-4;
  EXPECT_THAT(scene.fault(scene.solved(state, false)), HasSubstr("from an exact solution"));
}

TEST(Audit, DemandsTheStateBeyondATurn) {
  const Scene near = switchback_scene(30);
  EXPECT_THAT(near.fault(near.collapse(0.5, 0.49)), HasSubstr("short jumps solves it"));
  EXPECT_THAT(near.judge({.no_solution = peer::REASON_UNDETERMINED}).missed, ElementsAre("case"));
  const Scene far = switchback_scene(100);
  const Audit found = far.judge(far.collapse(0.5, 0.49));
  EXPECT_THAT(found.faults, IsEmpty());
  EXPECT_THAT(found.roots_round_turns, ElementsAre("case"));
}

TEST(Audit, DemandsEveryRootOfPlainNewtonThatIsNotListed) {
  Audit found{.roots_beyond_a_nose = {"listed", "other"}, .below_another_state = {"sunk"}, .stalls = {"stalled"}};
  found.demand_solutions(std::vector<std::string>{"listed"});
  EXPECT_THAT(found.faults, ElementsAre("stalled", "sunk", HasSubstr("other: its curve ends")));
}

// A capacitor bank lifts the end of one line to 1 / (1 - x b) = 1.67 pu.
TEST(Audit, LetsOnlyAConnectedStateBeUnusual) {
  SmallGrid grid = two_lines(1);
  grid.bus(2).bs_mvar = 200;
  const Scene scene(grid, branch_outage(1));
  EXPECT_EQ(scene.fault(scene.solved(scene.root({1, 1.67}), true)), "");
  EXPECT_THAT(scene.fault(scene.solved(scene.root({1, 1.67}), false)), HasSubstr("no ordinary state"));
}

TEST(Audit, HoldsACollapseToItsMargin) {
  const Scene scene(two_lines(300), branch_outage(1));
  EXPECT_EQ(scene.fault(scene.collapse(0.7, 0.66)), "");
  EXPECT_THAT(scene.fault(scene.collapse(0.61, 0.6)), HasSubstr("turns at 0.667"));
  EXPECT_THAT(scene.fault(scene.collapse(0.72, 0.66)), HasSubstr("turns at 0.667"));
}

TEST(Audit, HoldsACollapseToItsLastState) {
  const Scene scene(two_lines(300), branch_outage(1));
  EXPECT_THAT(scene.fault(scene.collapse(0.69, 0.68)), HasSubstr("its last state at 0.680"));
  EXPECT_THAT(scene.fault(scene.collapse(0.67, 0.55)), HasSubstr("its last state is at 0.550"));
  Verdict verdict = scene.collapse(0.67, 0.66);
  verdict.last_state.vm[1] += 0.03;
  EXPECT_THAT(scene.fault(verdict), HasSubstr("not on the curve"));
}

TEST(Audit, CatchesAFalseCollapseOrShortfall) {
  const Scene scene(two_lines(249), branch_outage(1));
  EXPECT_THAT(scene.fault(scene.collapse(0.99, 0.98)), HasSubstr("the curve solves it"));
  EXPECT_THAT(scene.fault({.no_solution = peer::REASON_SHORTFALL}), HasSubstr("the curve solves it"));
  EXPECT_THAT(scene.fault({.no_solution = peer::REASON_DIVERGED}), HasSubstr("no verdict"));
}

// The nose is at 1.004 of the outage.
TEST(Audit, ExcusesANoseAtTheWholeOutage) {
  const Scene scene(two_lines(249.5), branch_outage(1));
  EXPECT_EQ(scene.fault(scene.collapse(0.99, 0.98)), "");
  EXPECT_THAT(scene.fault(scene.collapse(0.9, 0.89)), HasSubstr("the curve ends at 1.000"));
}

/// The two lines carry 500 MW at most, which is at 0.5 of the loss of the second unit. Neither PMAX covers all of it.
TEST(Audit, TellsACollapseFromAShortfallByWhichComesFirst) {
  const auto fault_of = [](double pmax_mw, peer::Reason reason) {
    SmallGrid grid = two_lines(700, pmax_mw);
    grid.generators[0].pg_mw = 300;
    grid.unit(2, 400);
    grid.bus(2).type = grid::BusType::pq;
    const Scene scene(grid, unit_outage(2));
    return scene.fault(reason == peer::REASON_COLLAPSE ? scene.collapse(0.5, 0.49) : Verdict{.no_solution = reason});
  };
  EXPECT_EQ(fault_of(505, peer::REASON_COLLAPSE), "");
  EXPECT_THAT(fault_of(505, peer::REASON_SHORTFALL), HasSubstr("headroom to spare"));
  EXPECT_EQ(fault_of(475, peer::REASON_SHORTFALL), "");
  EXPECT_THAT(fault_of(475, peer::REASON_COLLAPSE), HasSubstr("the headroom ends at 0.43"));
  EXPECT_THAT(fault_of(494, peer::REASON_COLLAPSE), HasSubstr("the headroom ends at 0.48"));
  // Within 0.01 of the turn, either is right.
  for (const double pmax_mw : {497, 503}) {
    EXPECT_EQ(fault_of(pmax_mw, peer::REASON_COLLAPSE), "");
    EXPECT_EQ(fault_of(pmax_mw, peer::REASON_SHORTFALL), "");
  }
}

Audit survey_of_forged(double load_mw, const std::function<void(peer::OutageResult&)>& forge) {
  const SmallGrid grid = two_lines(load_mw);
  const std::vector outages{branch_outage(1)};
  const auto run = Federation(grid, outages).solve();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): nothing else may change a result.
  forge(const_cast<peer::OutageResult&>(run->outage("branch-1")));
  return survey(*run, grid, outages, {});
}

TEST(Audit, ReadsTheVerdictFromTheFederation) {
  EXPECT_THAT(survey_of_forged(200, [](auto&) {}).faults, IsEmpty());
  EXPECT_THAT(survey_of_forged(300, [](auto&) {}).faults, IsEmpty());
  EXPECT_THAT(survey_of_forged(200, [](auto& result) { result.set_connected(false); }).faults,
              ElementsAre(HasSubstr("leads unbroken")));
  EXPECT_THAT(survey_of_forged(200, [](auto& result) { result.clear_connected(); }).faults,
              ElementsAre(HasSubstr("does not say")));
  EXPECT_THAT(survey_of_forged(300, [](auto& result) { result.set_margin(0.72F); }).faults,
              ElementsAre(HasSubstr("turns at 0.667")));
}

TEST(Audit, CountsAnUndeterminedOutageAndDemandsItIfItIsSolvable) {
  const auto give_up = [](peer::OutageResult& result) { result.set_no_solution(peer::REASON_UNDETERMINED); };
  EXPECT_THAT(survey_of_forged(300, give_up).undetermined, ElementsAre("branch-1"));
  Audit found = survey_of_forged(200, give_up);
  EXPECT_THAT(found.missed, ElementsAre("branch-1"));
  EXPECT_THAT(found.faults, IsEmpty());
  found.demand_solutions();
  EXPECT_THAT(found.faults, ElementsAre(HasSubstr("undetermined")));
}

TEST(Padding, HasItsSizesAndLeavesTheOracleACoreWithTheSameVerdicts) {
  const PaddedGrid grid(two_lines(300), {.plants = 3, .loaded_buses = 4, .idle_buses = 5, .ties = 7, .centers = 3});
  // Each of the two buses is an area, and only the first has a unit.
  EXPECT_EQ(grid.whole().generators.size(), 1 + 3);
  EXPECT_EQ(grid.whole().buses.size(), 2 * (1 + 1 + 4 + 5) + 3 + 3);
  EXPECT_EQ(grid.core().buses.size(), 2 * (1 + 1) + 1 + 3);
  const std::vector outages{branch_outage(1)};
  const Conditions conditions{.reduce_report = std::bind_front(&PaddedGrid::reduce_to_core, &grid)};
  const auto run = Federation(grid.whole(), outages, conditions).solve();
  EXPECT_EQ(run->base().ties_size(), 2 + 1 + 7);
  const Audit found = survey(*run, grid.core(), outages, conditions);
  EXPECT_THAT(found.faults, IsEmpty());
  EXPECT_EQ(found.collapses, 1);
}

TEST(Padding, FaultsARowThatTheOracleDoesNotSee) {
  const PaddedGrid grid(two_lines(100), {.plants = 2, .loaded_buses = 2});
  const AreaReport report = Federation(grid.whole(), {}).solve()->report();
  const auto reduce = [&](const std::function<void(AreaReport&)>& forge) {
    AreaReport forged = report;
    forge(forged);
    grid.reduce_to_core(forged);
  };
  EXPECT_NO_THROW(reduce([](auto&) {}));
  EXPECT_THROW(reduce([](auto& each) { each.buses.pop_back(); }), std::runtime_error);
  EXPECT_THROW(reduce([](auto& each) { each.buses.back().vm_pu += 2e-4; }), std::runtime_error);
  EXPECT_THROW(reduce([](auto& each) { each.generators.back().power_mva = 1e-3; }), std::runtime_error);
}

}  // namespace
}  // namespace tieline::solver::testing
