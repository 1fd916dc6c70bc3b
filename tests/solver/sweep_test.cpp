// A sweep in single precision is held against the plain equations and thresholds, at random states of all sizes.

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "solver/batch/overlay.hpp"
#include "solver/islands/settled_area.hpp"
#include "solver/tight_limits.hpp"

namespace tieline::solver::testing {
namespace {

/// An area after some random steps, which are the same in all lanes.
struct Swept {
  Swept(const LaneArea& area, int seed, float fineness)
      : outage(area, area.held, {}, {}, {}),
        equations(overlay(area, std::array{&outage})),
        voltages(area.tables, fewest_lanes),
        linear(area.tables, fewest_lanes) {
    const Kernels& kernels = kernels_for(fewest_lanes);
    std::mt19937 random(seed);
    std::normal_distribution<float> normal;
    std::vector<double> boundary((2 * area.live_ties.size() + 1) * fewest_lanes);
    std::fill(boundary.end() - fewest_lanes, boundary.end(), 0.01 * normal(random));
    equations.x_nodes.fill(0);
    kernels.place(area.tables, area.live_ties, boundary.data(), {}, equations);
    equations.fineness[0] = fineness;
    float size = 1e-5F * std::pow(3.0F, static_cast<float>(seed % 8));
    float turn = 0.1F * normal(random);
    for (int step = 0; step <= seed % 3; ++step, size /= 30, turn = 0) {
      linear.clear(area.tables);
      for (int row = 0; row < 2 * area.tables.bus_count; ++row) {
        std::fill_n(&linear.steps(row / 2, row % 2, 0), fewest_lanes,
                    size * normal(random) + (row % 2 == 0 ? turn : 0));
      }
      std::ranges::fill(equations.was_disturbed, 0);
      kernels.evaluate(area.tables, {1}, voltages, equations, linear);
    }
  }

  LaneCase outage;
  EquationLanes equations;
  Voltages voltages;
  LinearLanes linear;
};

using Listed = std::set<std::pair<center::ViolationKind, int>>;

Listed plainly_listed(const LaneArea& area, const Voltages& voltages) {
  const BaseSolution& base = *area.base;
  State state = base.state;
  for (Node bus = 0; bus < area.tables.bus_count; ++bus) {
    const Complex ratio = voltages.ratio(area.tables.evaluation.arrival_of[bus], 0);
    state.vm[bus] *= std::abs(ratio);
    state.va[bus] += std::arg(ratio);
  }
  const center::OutageFindings findings = find_violations(base.network, state, phasors(state), base.thresholds);
  Listed listed;
  for (const center::Violation& violation : findings.violations()) {
    listed.emplace(violation.kind(), violation.index());
  }
  return listed;
}

Listed listed_in(const Tables& tables, const Swept& swept) {
  Listed listed;
  for (const Excess& excess : kernels_for(fewest_lanes).find_excesses(tables, swept.voltages, swept.equations).found) {
    if (excess.lane == 0 && excess.is_past()) {
      const bool is_flow = excess.kind == center::VIOLATION_KIND_FLOW;
      listed.emplace(excess.kind, is_flow ? excess.index : tables.solves.node_at[excess.index]);
    }
  }
  return listed;
}

TEST(Sweeps, RoundNoMismatchByMoreThanIsTakenOffTheTolerance) {
  int calm = 0;
  for (const Limit limit : {Limit::none, Limit::headroom, Limit::feeder}) {
    for_each_tight_area(limit, limit == Limit::none, [&](const LaneArea& area, std::mt19937& random) {
      for (int draw = 0; draw < 24; ++draw) {
        const int seed = static_cast<int>(random() % 1000);
        const Swept swept(area, seed, 1);
        const Swept exact(area, seed, 1e15F);
        for (int position = 0; position < area.tables.bus_count; ++position) {
          const Node bus = area.tables.solves.node_at[position];
          const double allowed_pu = batch::sweep_rounding_pu * area.tables.impedance.tolerated_share(bus);
          ASSERT_EQ(exact.equations.was_disturbed[position], 1);
          calm += 1 - swept.equations.was_disturbed[position];
          for (const int part : {0, 1}) {
            const auto expect_near = [&](double value, double truth) {
              EXPECT_NEAR(value, truth, allowed_pu + 5e-7 * std::abs(truth)) << seed << " " << bus;
            };
            expect_near(swept.linear.halfway(position, part, 0), exact.linear.halfway(position, part, 0));
            if (const int plant = area.tables.plant_at[position]; plant >= 0) {
              expect_near(swept.voltages.regulators(plant, part, 0), exact.voltages.regulators(plant, part, 0));
            }
          }
        }
      }
    });
  }
  EXPECT_GT(calm, 30'000);
}

TEST(Sweeps, MissNoViolationAtACalmBus) {
  std::size_t violations = 0;
  for (const Limit limit : {Limit::flow, Limit::low_voltage, Limit::high_voltage}) {
    for_each_tight_area(limit, false, [&](const LaneArea& area, std::mt19937& random) {
      for (int draw = 0; draw < 24; ++draw) {
        const Swept swept(area, static_cast<int>(random() % 1000), 1);
        const Listed expected = plainly_listed(area, swept.voltages);
        EXPECT_TRUE(std::ranges::includes(listed_in(area.tables, swept), expected));
        violations += expected.size();
      }
    });
  }
  EXPECT_GT(violations, 5000);
}

}  // namespace
}  // namespace tieline::solver::testing
