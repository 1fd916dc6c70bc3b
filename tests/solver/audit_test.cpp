// The central continuation against curves known in closed form, and the audit against forged verdicts.

#include <gmock/gmock.h>

#include <numbers>

#include "solver/small_grids.hpp"
#include "solver_support/central_curve.hpp"

namespace tieline::solver::testing {
namespace {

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

/// For grids with one unit on a bus.
Curve curve_of(const grid::Grid& grid, const grid::Outage& outage) {
  const CentralState base = solve_centrally(grid, {}).value_or(CentralState{});
  const std::vector<Phasor> made = WholeNetwork(grid, {}, base.islands).generation(base.voltages());
  std::vector<Phasor> outputs(grid.generators.size());
  std::ranges::transform(grid.generators, outputs.begin(), [&](const grid::Generator& unit) { return made[unit.bus]; });
  return follow_outage(without(grid, outage), {}, base, outputs);
}

TEST(CentralCurve, EndsAtTheNose) {
  const Curve curve = curve_of(two_lines(300), branch_outage(1));
  EXPECT_NEAR(curve.share, (250.0 - 150) / 150, 2e-4);
  EXPECT_NEAR(curve.state.vm[1], std::sqrt(0.5), 0.01);
  EXPECT_FALSE(curve.lacks_headroom);
}

TEST(CentralCurve, StaysOnTheUpperBranchJustShortOfTheNose) {
  const Curve curve = curve_of(two_lines(249.9), branch_outage(1));
  ASSERT_TRUE(curve.is_solved());
  EXPECT_NEAR(curve.state.vm[1], std::sqrt(0.5 + std::sqrt(0.25 - 0.4998 * 0.4998)), 1e-6);
}

TEST(CentralCurve, EndsWhereTheLastPlantReachesItsLimit) {
  SmallGrid grid = two_lines(200);
  grid.generators[0].qmax_mvar = 60;
  // From 1 pu, a line that delivers p draws q with x (p^2 + q^2) = q. The lost line's q is withdrawn as p grows from 1.
  const auto drawn = [](double p) { return (1 - std::sqrt(1 - 0.16 * p * p)) / 0.4; };
  const Curve curve = curve_of(grid, branch_outage(1));
  EXPECT_NEAR(drawn(1 + curve.share) + (1 - curve.share) * drawn(1), 0.6, 2e-4);
}

TEST(CentralCurve, TellsAShortfallFromANose) {
  SmallGrid grid = two_lines(100, 110);
  grid.generators[0].pg_mw = 60;
  grid.unit(2, 40);
  EXPECT_TRUE(curve_of(grid, unit_outage(2)).is_solved());
  grid.generators[0].pmax_mw = 90;
  const Curve curve = curve_of(grid, unit_outage(2));
  EXPECT_TRUE(curve.is_complete());
  EXPECT_TRUE(curve.lacks_headroom);
}

TEST(CentralCurve, ResumesOnlyFromAStateThatHolds) {
  const SmallGrid grid = two_lines(300);
  const CentralState base = solve_centrally(grid, {}).value_or(CentralState{});
  const std::vector<Phasor> outputs{WholeNetwork(grid, {}, base.islands).generation(base.voltages())[0]};
  const auto end_from = [&](double vm_pu) {
    const std::vector<Phasor> voltages{1, std::polar(vm_pu, -std::numbers::pi / 4)};
    return resume_outage(without(grid, branch_outage(1)), {}, base, outputs, voltages, 0.66).value_or(Curve{}).share;
  };
  EXPECT_NEAR(end_from(0.71), 2.0 / 3, 2e-4);
  EXPECT_EQ(end_from(0.85), 0);
}

Audit survey_of_forged(const SmallGrid& grid, const grid::Outage& outage, peer::Reason reason, float margin = 0) {
  const std::vector outages{outage};
  const auto run = Federation(grid, outages).solve();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): nothing else may change a result.
  auto& result = const_cast<peer::OutageResult&>(run->outage(outage.id));
  result.set_no_solution(reason);
  result.set_margin(margin);
  return survey(*run, grid, outages, {});
}

Audit survey_of_forged(double load_mw, peer::Reason reason, float margin = 0) {
  return survey_of_forged(two_lines(load_mw), branch_outage(1), reason, margin);
}

TEST(Audit, HoldsACollapseToItsMargin) {
  EXPECT_THAT(survey_of_forged(300, peer::REASON_COLLAPSE, 0.7F).faults, IsEmpty());
  for (const float margin : {0.61F, 0.72F}) {
    EXPECT_THAT(survey_of_forged(300, peer::REASON_COLLAPSE, margin).faults, ElementsAre(HasSubstr("ends at 0.667")));
  }
}

TEST(Audit, CatchesAFalseCollapseOrShortfall) {
  for (const peer::Reason reason : {peer::REASON_COLLAPSE, peer::REASON_SHORTFALL}) {
    EXPECT_THAT(survey_of_forged(249, reason, 0.99F).faults, ElementsAre(HasSubstr("continuation solves it")));
  }
}

/// The two lines carry 500 MW at most, which is at 0.5 of the loss of the second unit. Neither PMAX covers all of it.
TEST(Audit, TellsACollapseFromAShortfallByWhichComesFirst) {
  const auto faults_of = [](double pmax_mw, peer::Reason reason) {
    SmallGrid grid = two_lines(700, pmax_mw);
    grid.generators[0].pg_mw = 300;
    grid.unit(2, 400);
    grid.bus(2).type = grid::BusType::pq;
    return survey_of_forged(grid, unit_outage(2), reason, 0.5F).faults;
  };
  EXPECT_THAT(faults_of(505, peer::REASON_COLLAPSE), IsEmpty());
  EXPECT_THAT(faults_of(505, peer::REASON_SHORTFALL), ElementsAre(HasSubstr("with headroom to spare")));
  EXPECT_THAT(faults_of(475, peer::REASON_SHORTFALL), IsEmpty());
  EXPECT_THAT(faults_of(475, peer::REASON_COLLAPSE), ElementsAre(HasSubstr("the headroom ends at 0.43")));
}

TEST(Audit, CountsAnUndeterminedOutageAndDemandsItIfItIsSolvable) {
  EXPECT_THAT(survey_of_forged(300, peer::REASON_UNDETERMINED).undetermined, ElementsAre("branch-1"));
  Audit found = survey_of_forged(200, peer::REASON_UNDETERMINED);
  EXPECT_THAT(found.missed, ElementsAre("branch-1"));
  EXPECT_THAT(found.faults, IsEmpty());
  found.demand_solutions();
  EXPECT_THAT(found.faults, ElementsAre(HasSubstr("undetermined")));
}

}  // namespace
}  // namespace tieline::solver::testing
