// What is proved from an anchor is held against a close solve of the same question, at the very edge of the proof.

#include <gmock/gmock.h>

#include <random>

#include "solver/batch/group.hpp"
#include "solver/controls/reactive_limits.hpp"
#include "solver/tight_limits.hpp"

namespace tieline::solver::testing {
namespace {

LaneCase asked_at(const LaneArea& area, std::vector<double> boundary) {
  LaneCase asked(area, area.held, {}, {}, {});
  asked.boundary = std::move(boundary);
  return asked;
}

LaneCase proved_from(const LaneArea& area, const LaneCase& first, std::vector<double> step, double tie_weight) {
  std::ranges::transform(step, first.boundary, step.begin(), std::plus{});
  LaneCase later = asked_at(area, std::move(step));
  later.anchor = first.anchor;
  area.later_bound().prove(std::array{&later}, tie_weight);
  return later;
}

/// In double precision, with the plants in the case's modes whatever their limits say.
State solved_exactly(const LaneArea& area, const LaneCase& asked) {
  const BaseSolution& base = *area.base;
  const auto problem = area.settled->pose({}, nullptr);
  problem->tolerance_pu = 1e-9;
  State& start = problem->start = base.state;
  start.slack += asked.boundary.back();
  for (std::size_t place = 0; place < area.live_ties.size(); ++place) {
    start.va[base.network.bus_count() + area.live_ties[place]] += asked.boundary[2 * place];
    start.vm[base.network.bus_count() + area.live_ties[place]] += asked.boundary[2 * place + 1];
  }
  for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
    start.va[bus] += asked.boundary.front();
  }
  for (const Correction::Switch& change : asked.correction.switches()) {
    start.modes[area.tables.regulators[change.plant].bus] = change.mode;
  }
  Interior interior(problem);
  interior.evaluate();
  EXPECT_TRUE(interior.converge());
  return interior.state();
}

struct Tally {
  int edges = 0;
  int switched = 0;
  int violations = 0;
  double worst_flow = 0;  ///< Over its tolerance.
};

/// The exact solution may lie beyond the state by what the tolerance of the mismatches allows.
void expect_same_violations(const BaseSolution& base, const State& exact, const LaneCase& later, Tally& tally) {
  const auto listed_within = [&](double sign) {
    Thresholds moved = base.thresholds;
    std::ranges::for_each(moved.flow_pu, [&](double& flow) { flow += sign * 3e-5; });
    std::ranges::for_each(moved.vm_high, [&](double& vm) { vm += sign * 3e-6; });
    std::ranges::for_each(moved.vm_low, [&](double& vm) { vm -= sign * 3e-6; });
    return find_violations(base.network, exact, phasors(exact), moved).violations_size();
  };
  EXPECT_GE(later.violations.violations_size(), listed_within(1));
  EXPECT_LE(later.violations.violations_size(), listed_within(-1));
  tally.violations += later.violations.violations_size();
}

void expect_solved(const LaneArea& area, const LaneCase& later, double tie_weight, Tally& tally) {
  const BaseSolution& base = *area.base;
  const State exact = solved_exactly(area, later);
  for (int row = 0; const double flow : flow_changes_of(base.network, exact, base)) {
    const double error = std::abs(flow - later.flow_changes_pu[row++]) * tie_weight / batch::pending_flow_pu;
    EXPECT_LT(error, 1);
    tally.worst_flow = std::max(tally.worst_flow, error);
  }
  const std::vector<Complex> powers = node_powers(base.network, phasors(exact));
  for (const Tables::Regulator& regulator : area.tables.regulators) {
    const Bus& bus = base.network.buses[regulator.bus];
    const double above =
        (exact.vm[regulator.bus] - regulator.set_point) * interior_tolerance_pu / set_point_tolerance_pu;
    const double reactive = (powers[regulator.bus] + bus.load).imag();
    EXPECT_LT(wish_of(exact.modes[regulator.bus], above, reactive, bus.plant.q_min, bus.plant.q_max).size,
              2 * interior_tolerance_pu);
  }
  if (base.reference) {
    EXPECT_NEAR(later.reference_turn_rad, exact.va[*base.reference] - base.state.va[*base.reference], 1e-5);
  }
  expect_same_violations(base, exact, later, tally);
  ++tally.edges;
  tally.switched += later.correction.empty() ? 0 : 1;
}

class LaterBounds : public ::testing::TestWithParam<Limit> {};

TEST_P(LaterBounds, WhatIsProvedFromAnAnchorHoldsInTheExactSolution) {
  Tally tally;
  for_each_tight_area(GetParam(), false, [&](const LaneArea& area, std::mt19937& random) {
    for (int draw = 0; draw < 48; ++draw) {
      const std::string flow_bits(area.live_ties.size(), static_cast<char>(draw % 4 == 0 ? 4 : 0));
      const BoundaryGrid grid(std::string(flow_bits.size(), 40), flow_bits);
      LaneCase first = asked_at(area, random_direction(area, random));
      std::ranges::for_each(first.boundary, [&](double& value) { value *= std::pow(0.2, 1 + draw % 3); });
      solve_in_lanes(area, area.held, grid, std::array{&first});
      if (!first.anchor) {
        continue;
      }
      const auto prove = [&](const auto& step) { return proved_from(area, first, step, grid.largest_weight()); };
      const LaneCase later = prove(
          edge_along(random_direction(area, random), [&](const auto& step) { return prove(step).anchor != nullptr; }));
      if (later.residual_pu) {
        expect_solved(area, later, grid.largest_weight(), tally);
      }
    }
  });
  EXPECT_GT(tally.edges, 1000);
  EXPECT_GT(tally.switched, GetParam() == Limit::reactive ? 50 : 10);
  EXPECT_GT(tally.violations, 10);
  EXPECT_GT(tally.worst_flow, 0.3) << "the bound is not far too cautious";
}

INSTANTIATE_TEST_SUITE_P(Close, LaterBounds,
                         ::testing::Values(Limit::none, Limit::flow, Limit::low_voltage, Limit::high_voltage,
                                           Limit::reactive, Limit::headroom, Limit::feeder));

}  // namespace
}  // namespace tieline::solver::testing
