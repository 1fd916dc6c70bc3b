// A wrong draft changes no answer, only the count of iterations, so it is held against the exact evaluation here.

#include <gmock/gmock.h>

#include <random>

#include "solver/batch/overlay.hpp"
#include "solver/islands/settled_area.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr float largest_step = 0.05F;

/// By position, P and then Q, in the first lane. The buses take the same random step each time. With `drafts` and
/// `confirms`, the exact evaluation follows the draft with no further step.
std::vector<double> sides_of(const LaneArea& area, LaneCase& outage, bool drafts, bool confirms) {
  const Tables& tables = area.tables;
  const Kernels& kernels = kernels_for(fewest_lanes);
  EquationLanes equations = overlay(area, std::array{&outage});
  equations.seats.fill(0);
  const std::vector<double> boundary((2 * area.live_ties.size() + 1) * fewest_lanes);
  kernels.place(tables, area.live_ties, boundary.data(), equations);
  Voltages voltages(tables, fewest_lanes);
  LinearLanes linear(tables, fewest_lanes);
  linear.halfway.fill(0);
  std::mt19937 random(tables.bus_count);
  std::generate_n(linear.steps.data(), 2 * tables.bus_count * fewest_lanes,
                  [&] { return std::uniform_real_distribution(-largest_step, largest_step)(random); });
  std::vector<Excess> found;
  (drafts ? kernels.draft : kernels.evaluate)(tables, {1}, Origin::base, voltages, equations, linear, found);
  if (confirms) {
    kernels.evaluate(tables, {}, Origin::draft, voltages, equations, linear, found);
  }
  std::vector<double> sides;
  for (int row = 0; row < 2 * tables.node_count; ++row) {
    const int tie = row / 2 - tables.bus_count;
    sides.push_back(tie < 0 ? linear.halfway(row / 2, row % 2, 0) : equations.flows(tie, row % 2, 0));
  }
  return sides;
}

void expect_same_sides(const LaneArea& area, int open_line) {
  const Network& network = area.base->network;
  // The open line's admittance, however large, must add nothing to the rounding.
  std::vector<double> powers_pu(network.node_count(), 10);
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    if (const Line& line = network.lines[index]; line.live && index != open_line) {
      powers_pu[area.position_of(line.from)] += 3 * largest_step * std::abs(line.y_ft);
      powers_pu[area.position_of(line.to)] += 3 * largest_step * std::abs(line.y_tf);
    }
  }
  LaneCase outage(area, area.held, {}, {}, {});
  outage.cut_lines = {open_line};
  const std::vector<double> drafted = sides_of(area, outage, true, false);
  const std::vector<double> confirmed = sides_of(area, outage, true, true);
  const std::vector<double> at_once = sides_of(area, outage, false, false);
  for (std::size_t row = 0; row < drafted.size(); ++row) {
    EXPECT_NEAR(drafted[row], confirmed[row], 1e-6 * powers_pu[row / 2]) << row;
    EXPECT_NEAR(at_once[row], confirmed[row], 1e-6 * powers_pu[row / 2]) << row;
  }
}

TEST(Drafts, DifferFromExactEvaluationsByTheRoundingOfTheFlowsAlone) {
  int stiff_lines = 0;
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    grid::Grid grid = random_grid(40 + 10 * seed, seed);
    cut_at_random(grid, 2 + seed % 3, seed);
    const auto solve = Federation(grid, {}).solve_base();
    for (const auto& [id, center] : solve->centers()) {
      const auto* island = center.bases.empty() ? nullptr : dynamic_cast<const SettledArea&>(*center.bases[0]).find(0);
      for (int index = 0; island != nullptr && index < island->base->lanes()->base->network.branch_count; ++index) {
        const LaneArea& area = *island->base->lanes();
        if (const Line& line = area.base->network.lines[index]; line.live) {
          expect_same_sides(area, index);
          stiff_lines += std::abs(line.y_ft) > 1e3 ? 1 : 0;
        }
      }
    }
  }
  EXPECT_GT(stiff_lines, 10);
}

}  // namespace
}  // namespace tieline::solver::testing
