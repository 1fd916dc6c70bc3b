#include <gmock/gmock.h>

#include "base/check.hpp"
#include "grid/model/resonance.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr int ring_buses = 4;
constexpr int cuts = 27;

/// A ring of two lines of 0.1 pu in all, and two capacitors. `cut` has a digit for the area of each bus but the first.
grid::Grid ring(double x_pu, int cut) {
  grid::Grid grid;
  for (int number = 1, digits = 3 * cut; number <= ring_buses; ++number, digits /= 3) {
    grid.buses.push_back({.number = number, .area = 1 + digits % 3});
    grid.buses.back().base_kv = 220;
  }
  grid.buses[0].type = grid::BusType::reference;
  grid.buses[1].pd_mw = 1;
  grid::Generator& unit = grid.generators.emplace_back();
  unit.element = 1;
  unit.pmax_mw = unit.qmax_mvar = 100;
  unit.qmin_mvar = -100;
  grid.branches = {{1, 0, 1, {.r_pu = 0.001, .x_pu = 0.03}},
                   {2, 1, 2, {.r_pu = 0.001, .x_pu = 0.07}},
                   {3, 2, 3, {.x_pu = 0.4 * x_pu}},
                   {4, 3, 0, {.x_pu = 0.6 * x_pu}}};
  return grid;
}

TEST(AResonantLoop, IsRefusedWhereverTheBordersRun) {
  for (int cut = 0; cut < cuts; ++cut) {
    for (const double x_pu : {-0.1, -0.092, -0.108}) {
      const auto run = Federation(ring(x_pu, cut), {}).solve();
      EXPECT_EQ(run->base().refusal(), peer::REASON_DIVERGED) << cut << ' ' << x_pu;
      EXPECT_GT(run->base().suspect_centers_size(), 0);
    }
  }
}

TEST(ADetunedLoop, IsSolvedWhereverTheBordersRun) {
  for (int cut = 0; cut < cuts; ++cut) {
    for (const double x_pu : {-0.05, -0.088, -0.113, -0.2}) {
      EXPECT_EQ(Federation(ring(x_pu, cut), {}).solve()->base().refusal(), peer::REASON_NONE) << cut << ' ' << x_pu;
    }
  }
}

// Two capacitors stand against three parallel paths, in two areas, and three roots are all on the upper branch.
TEST(AResonantLoop, IsFoundInAMesh) {
  const auto [grid, outages, conditions] = random_study(198'014'168);
  EXPECT_EQ(Federation(grid, {}, conditions).solve()->base().refusal(), peer::REASON_DIVERGED);
}

TEST(AResonantLoop, IsFoundInEveryKeptCaseThatHasOne) {
  const auto files = kept_case_files(TIELINE_SOURCE_DIR "/tests/solver/networks/resonant-loops");
  for (const auto& file : files) {
    const RandomStudy kept = read_kept_case(file).study;
    EXPECT_THROW(grid::refuse_resonant_loops(kept.grid, "the case"), InputError) << file;
    EXPECT_EQ(Federation(kept.grid, {}, kept.conditions).solve()->base().refusal(), peer::REASON_DIVERGED) << file;
  }
  EXPECT_GE(files.size(), 5);
}

}  // namespace
}  // namespace tieline::solver::testing
