// The bound is held against the plain equations in double precision, at the very edge of what it accepts.

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "solver/area/flow_sketch.hpp"
#include "solver/area/violations.hpp"
#include "solver/batch/constants.hpp"
#include "solver/batch/lane_area.hpp"
#include "solver/islands/settled_area.hpp"
#include "solver/tight_limits.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::DoubleNear;
using ::testing::Pointwise;

std::optional<LinearBound::Proved> prove(const LaneArea& area, const std::vector<double>& boundary, double tie_weight) {
  const int rows = static_cast<int>(boundary.size());
  LinearBound::Proved proved = area.linear_bound().prove(from_columns(rows, 1, std::array{boundary}, std::identity{}),
                                                         Matrix(rows - 1, 1), {0}, tie_weight);
  return proved.places.empty() ? std::nullopt : std::optional(std::move(proved));
}

/// The state of which the bound speaks.
State linear_state(const LaneArea& area, std::span<const double> boundary) {
  const BaseSolution& base = *area.base;
  State state = base.state;
  state.slack += boundary.back();
  std::vector<Pair> step(base.network.node_count());
  for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
    step[bus].p = -base.p_by_slack[bus] * boundary.back();
  }
  base.factors.forward(step);
  const double past = past_zero(state.slack, base.state.slack);
  std::ranges::transform(step, base.kink.halfway, step.begin(),
                         [past](Pair side, Pair kink) { return Pair{side.p - past * kink.p, side.q - past * kink.q}; });
  std::fill(step.begin() + base.network.bus_count(), step.end(), Pair{});
  for (std::size_t place = 0; place < area.live_ties.size(); ++place) {
    const Node node = base.network.bus_count() + area.live_ties[place];
    step[node] = {boundary[2 * place], state.vm[node] * std::log1p(boundary[2 * place + 1] / state.vm[node])};
  }
  base.factors.backward(step);
  for (Node node = 0; node < base.network.node_count(); ++node) {
    if (base.network.energised[node] != 0) {
      state.va[node] += step[node].p;
      state.vm[node] *= std::exp(step[node].q / state.vm[node]);
    }
  }
  return state;
}

/// Gives the largest mismatch.
double expect_solved(const LaneArea& area, const std::vector<double>& boundary, const LinearBound::Proved& proved,
                     double tie_weight) {
  const BaseSolution& base = *area.base;
  const auto problem = area.settled->pose({}, nullptr);
  problem->start = linear_state(area, boundary);
  problem->tolerance_pu = 1e-8;
  Interior interior(problem);
  interior.evaluate();
  double mismatch_pu = 0;
  for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
    const Pair residual = interior.residuals()[bus];
    mismatch_pu =
        std::max(mismatch_pu, std::hypot(residual.p, residual.q) / area.tables.impedance.tolerated_share(bus));
  }
  EXPECT_LT(mismatch_pu, interior_tolerance_pu);
  EXPECT_EQ(find_violations(base.network, interior.state(), interior.voltages(), base.thresholds).violations_size(), 0);
  for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
    const Plant& plant = base.network.buses[bus].plant;
    const double above_pu = interior.measured_vm(bus) - plant.set_point;
    if (const Mode mode = base.state.modes[bus]; mode == Mode::holding) {
      EXPECT_LT(std::abs(above_pu), set_point_tolerance_pu);
      EXPECT_GT(interior.reactive(bus), plant.q_min - interior_tolerance_pu);
      EXPECT_LT(interior.reactive(bus), plant.q_max + interior_tolerance_pu);
    } else if (mode != Mode::scheduled && plant.q_min < plant.q_max) {
      EXPECT_LT(mode == Mode::at_q_max ? above_pu : -above_pu, set_point_tolerance_pu);
    }
  }
  const std::span flows(proved.flow_changes_pu[0], proved.flow_changes_pu.rows());
  const std::vector<double> true_flows = flow_changes_of(base.network, interior.state(), base);
  EXPECT_THAT(true_flows, Pointwise(DoubleNear(2e-7), flows));
  if (base.reference) {
    EXPECT_NEAR(proved.reference_turns_rad[0], interior.state().va[*base.reference] - base.state.va[*base.reference],
                1e-7);
  }
  EXPECT_TRUE(interior.converge());
  EXPECT_THAT(flow_changes_of(base.network, interior.state(), base),
              Pointwise(DoubleNear(batch::pending_flow_pu / tie_weight), true_flows));
  return mismatch_pu;
}

/// At the edge of the faint questions, the true flows are within the slip of the prediction. Gives their share of it.
double expect_faint(const LaneArea& area, const std::vector<double>& direction, double tie_weight) {
  const double slip_pu = 5e-6 / tie_weight;
  const auto column_of = [](const std::vector<double>& boundary) {
    return from_columns(static_cast<int>(boundary.size()), 1, std::array{boundary}, std::identity{});
  };
  const auto is_faint = [&](const std::vector<double>& boundary) {
    return !area.linear_bound().prove_faint(column_of(boundary), std::array{0}, tie_weight, slip_pu).places.empty();
  };
  const std::vector<double> edge = edge_along(direction, is_faint);
  if (!is_faint(edge)) {
    return 0;
  }
  EXPECT_TRUE(prove(area, edge, tie_weight));
  Matrix predicted(static_cast<int>(edge.size()) - 1, 1);
  area.prediction.add_to(predicted, column_of(edge));
  double worst_pu = 0;
  for (int row = 0; const double flow : flow_changes_of(area.base->network, linear_state(area, edge), *area.base)) {
    worst_pu = std::max(worst_pu, std::abs(flow - predicted[row++][0]));
  }
  EXPECT_LT(worst_pu, slip_pu);
  return worst_pu / slip_pu;
}

class LinearBounds : public ::testing::TestWithParam<std::tuple<Limit, bool>> {};

TEST_P(LinearBounds, WhatIsProvedHoldsInTheTrueEquations) {
  const auto [limit, has_controls] = GetParam();
  int edges = 0;
  double worst_pu = 0;
  double worst_slip = 0;
  for_each_tight_area(limit, has_controls, [&](const LaneArea& area, std::mt19937& random) {
    for (int draw = 0; draw < 16; ++draw) {
      const double tie_weight = std::array{1, 1, 4, 256}.at(draw % 4);
      const std::vector<double> direction = random_direction(area, random);
      worst_slip = std::max(worst_slip, expect_faint(area, direction, tie_weight));
      const std::vector<double> edge =
          edge_along(direction, [&](const auto& each) { return prove(area, each, tie_weight).has_value(); });
      if (const auto proved = prove(area, edge, tie_weight)) {
        worst_pu = std::max(worst_pu, expect_solved(area, edge, *proved, tie_weight));
        ++edges;
      }
    }
  });
  EXPECT_GT(edges, 750);
  EXPECT_GT(worst_slip, 0.3) << "nor is that on the slip";
  EXPECT_GT(worst_pu, interior_tolerance_pu / 2) << "the bound is not far too cautious";
}

TEST(LinearBound, AWeakFeederDoesNotKeepItsAreaFromProving) {
  grid::Grid grid = random_grid(80, 3);
  cut_at_random(grid, 4, 3);
  add_feeders(grid);
  const Federation federation(grid, single_and_busbar_outages(grid));
  const auto run = federation.solve_base();
  int proving_areas = 0;
  for (const auto& [id, center] : run->centers()) {
    const LaneArea& area = *dynamic_cast<const SettledArea&>(*center.bases.at(0)).find(0)->base->lanes();
    int proofs = 0;
    const Tap tap = [&, asked = id](CenterId to, const peer::Question& question, const peer::Answer&) {
      if (to == asked && question.has_batch() && !question.batch().has_after()) {
        proofs += answer_batch(area, question.batch(), AnswerId{1}).detail->bare_states_size();
      }
    };
    std::ignore = Federation(grid, single_and_busbar_outages(grid), {.tap = &tap}).solve();
    proving_areas += area.tables.impedance.is_high() && proofs > 0 ? 1 : 0;
  }
  EXPECT_GT(proving_areas, 1);
}

TEST(LinearBound, AnAnswersLastBitsDoNotShowWhetherItWasProved) {
  grid::Grid grid = random_grid(80, 3);
  cut_at_random(grid, 4, 3);
  int turns = 0;
  const Tap tap = [&](CenterId, const peer::Question&, const peer::Answer& answer) {
    for (const double turn_rad : answer.batch().reference_turns_rad()) {
      EXPECT_EQ(std::fmod(turn_rad, 0x1p-24), 0);
      turns += turn_rad != 0 ? 1 : 0;
    }
  };
  ASSERT_EQ(Federation(grid, single_and_busbar_outages(grid), {.tap = &tap}).solve()->base().refusal(),
            peer::REASON_NONE);
  EXPECT_GT(turns, 20);
}

INSTANTIATE_TEST_SUITE_P(Close, LinearBounds,
                         ::testing::Combine(::testing::Values(Limit::none, Limit::flow, Limit::low_voltage,
                                                              Limit::high_voltage, Limit::reactive, Limit::headroom,
                                                              Limit::feeder),
                                            ::testing::Bool()));

}  // namespace
}  // namespace tieline::solver::testing
