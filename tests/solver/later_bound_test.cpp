// What is proved from an anchor is held against a close solve of the same question, at the very edge of the proof.

#include <gmock/gmock.h>

#include <random>

#include "solver/batch/group.hpp"
#include "solver/controls/reactive_limits.hpp"
#include "solver/small_grids.hpp"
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

/// In double precision, with the plants in the case's modes whatever their limits say. `near` has voltages.
Interior solved_exactly(const LaneArea& area, const LaneCase& asked, const LaneCase& near) {
  const BaseSolution& base = *area.base;
  const auto problem = area.settled->pose({}, nullptr);
  problem->tolerance_pu = 1e-9;
  State& start = problem->start = base.state;
  start.slack += asked.boundary.back();
  for (std::size_t place = 0; place < area.live_ties.size(); ++place) {
    start.va[base.network.bus_count() + area.live_ties[place]] += asked.boundary[2 * place];
    start.vm[base.network.bus_count() + area.live_ties[place]] += asked.boundary[2 * place + 1];
  }
  near.write_state(area, start);
  for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
    start.va[bus] += asked.boundary.front() - near.boundary.front();
  }
  for (const Correction::Switch& change : asked.correction.switches()) {
    start.modes[area.tables.regulators[change.plant].bus] = change.mode;
  }
  Interior interior(problem);
  interior.evaluate();
  EXPECT_TRUE(interior.converge());
  return interior;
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

void expect_solved(const LaneArea& area, const LaneCase& later, const LaneCase& near, double tie_weight, Tally& tally) {
  const BaseSolution& base = *area.base;
  const Interior interior = solved_exactly(area, later, near);
  const State& exact = interior.state();
  const auto errors_of = [&](const LaneCase& asked, const State& state) {
    std::vector<double> errors = flow_changes_of(base.network, state, base);
    std::ranges::transform(errors, asked.flow_changes_pu, errors.begin(), [tie_weight](double flow, double answered) {
      return std::abs(flow - answered) * tie_weight / batch::pending_flow_pu;
    });
    return std::ranges::max(errors);
  };
  // An evaluation finds its pending flow by the base factors, which know nothing of a switched group.
  const bool inherits = !near.correction.empty() && !base.network.groups.empty();
  const double inherited = inherits ? errors_of(near, solved_exactly(area, near, near).state()) : 0;
  EXPECT_LT(inherited, 4);
  EXPECT_LT(errors_of(later, exact), 1 + inherited);
  tally.worst_flow = std::max(tally.worst_flow, errors_of(later, exact));
  for (const Tables::Regulator& regulator : area.tables.regulators) {
    const Bus& bus = base.network.buses[regulator.bus];
    const double above =
        (interior.measured_vm(regulator.bus) - regulator.set_point) * interior_tolerance_pu / set_point_tolerance_pu;
    const double reactive = interior.reactive(regulator.bus);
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

void expect_edge_solved(const LaneArea& area, const BoundaryGrid& grid, const std::vector<double>& boundary,
                        const std::vector<double>& direction, Tally& tally) {
  LaneCase first = asked_at(area, boundary);
  LaneCase near = asked_at(area, boundary);
  near.keeps_voltages = true;
  solve_in_lanes(area, area.held, grid, std::array{&first, &near});
  if (!first.anchor) {
    return;
  }
  const auto prove = [&](const auto& step) { return proved_from(area, first, step, grid.largest_weight()); };
  const LaneCase later = prove(edge_along(direction, [&](const auto& step) { return prove(step).anchor != nullptr; }));
  if (later.residual_pu) {
    expect_solved(area, later, near, grid.largest_weight(), tally);
  }
}

TEST(LaterBound, KeepsNoAnchorWhereAWholeAreaIsPastItsLimits) {
  constexpr int buses = 1000;
  for (const int violated : {10, buses - 2}) {
    SmallGrid grid(buses);
    grid.unit(1, 10);
    for (int bus = 2; bus <= buses; ++bus) {
      grid.line(bus == 2 ? 1 : 2, bus);
      grid.load(bus, 0.01, 0);
      grid.buses[bus - 1].area = 2;
      grid.buses[bus - 1].vmin_pu = bus > buses - violated ? 0.999 : 0.9;
    }
    grid.buses[0].area = 1;
    const auto run = Federation(grid, {}).solve_base();
    const LaneArea& area =
        *dynamic_cast<const SettledArea&>(*run->centers().at(CenterId{2}).bases[0]).find(0)->base->lanes();
    LaneCase asked = asked_at(area, {0, -0.002, 0});
    solve_in_lanes(area, area.held, BoundaryGrid(std::string(1, 40)), std::array{&asked});
    ASSERT_TRUE(asked.residual_pu);
    EXPECT_EQ(asked.anchor != nullptr, violated == 10);
  }
}

TEST(LaterBound, AllowsForAMemberOfAGroupThatHasReachedItsOwnLimit) {
  SmallGrid grid(4);
  grid.set_areas({1, 2, 2, 2});
  grid.unit(1, 50);
  grid.load(2, 90, 0);
  grid.line(1, 2);
  grid.line(1, 3);
  for (const int bus : {3, 4}) {
    grid.line(bus, 2);
    grid::Generator& unit = grid.unit(bus, 20);
    unit.control.regulated_bus = 1;
    unit.control.key = 50;
    unit.qmax_mvar = bus == 3 ? 3 : 100;
  }
  const auto run = Federation(named(grid).grid, {}).solve_base();
  const LaneArea& area =
      *dynamic_cast<const SettledArea&>(*run->centers().at(CenterId{2}).bases[0]).find(0)->base->lanes();
  Tally tally;
  constexpr int sags = 20;
  for (int sag = 1; sag <= sags; ++sag) {
    const double change_pu = -2e-4 * sag;
    expect_edge_solved(area, BoundaryGrid(std::string(2, 40)), {0, change_pu, 0, change_pu, 0}, {0, -1e-3, 0, 0, 0},
                       tally);
  }
  EXPECT_EQ(tally.edges, sags);
}

class LaterBounds : public ::testing::TestWithParam<std::tuple<Limit, bool>> {};

TEST_P(LaterBounds, WhatIsProvedFromAnAnchorHoldsInTheExactSolution) {
  const auto [limit, has_controls] = GetParam();
  Tally tally;
  for_each_tight_area(limit, has_controls, [&](const LaneArea& area, std::mt19937& random) {
    for (int draw = 0; draw < 48; ++draw) {
      const std::string flow_bits(area.live_ties.size(), static_cast<char>(draw % 4 == 0 ? 4 : 0));
      const BoundaryGrid grid(std::string(flow_bits.size(), 40), flow_bits);
      std::vector<double> boundary = random_direction(area, random);
      std::ranges::for_each(boundary, [&](double& value) { value *= std::pow(0.2, 1 + draw % 3); });
      expect_edge_solved(area, grid, boundary, random_direction(area, random), tally);
    }
  });
  EXPECT_GT(tally.edges, 1000);
  EXPECT_GT(tally.switched, limit == Limit::reactive ? 50 : 10);
  EXPECT_GT(tally.violations, 10);
  EXPECT_GT(tally.worst_flow, 0.3) << "the bound is not far too cautious";
}

INSTANTIATE_TEST_SUITE_P(Close, LaterBounds,
                         ::testing::Combine(::testing::Values(Limit::none, Limit::flow, Limit::low_voltage,
                                                              Limit::high_voltage, Limit::reactive, Limit::headroom,
                                                              Limit::feeder),
                                            ::testing::Bool()));

}  // namespace
}  // namespace tieline::solver::testing
