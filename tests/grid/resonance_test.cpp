#include "grid/model/resonance.hpp"

#include <gmock/gmock.h>

#include "base/check.hpp"
#include "grid/split/split.hpp"

namespace tieline::grid {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// Buses 1 and 2 are joined by two lines, and by two capacitors in series. Together the lines have 0.1 pu.
Grid with_capacitors(double x_pu) {
  Grid grid;
  for (int number = 1; number <= 4; ++number) {
    grid.buses.push_back({.number = number, .area = 1});
  }
  grid.branches = {{1, 0, 1, {.r_pu = 0.002, .x_pu = 0.2}},
                   {2, 0, 1, {.r_pu = 0.002, .x_pu = 0.2}},
                   {3, 0, 2, {.x_pu = 0.4 * x_pu}},
                   {4, 2, 1, {.x_pu = 0.6 * x_pu}},
                   {5, 1, 3, {.x_pu = -0.1}}};
  return grid;
}

TEST(ALoopWhoseReactancesCancel, IsRefusedByItsBranches) {
  for (const double x_pu : {-0.1, -0.095, -0.105}) {
    EXPECT_THAT([&] { refuse_resonant_loops(with_capacitors(x_pu), "case.m"); },
                ThrowsMessage<InputError>(HasSubstr("case.m: the reactances of branches 1, 2, 3, 4 cancel")));
  }
}

TEST(TheSearchForLoops, SendsNoPhaseThatCountsTheRowsBeforeACapacitor) {
  const auto injection = [](int spurs) {
    Grid grid;
    grid.buses.resize(spurs + 2);
    for (int spur = 0; spur <= spurs; ++spur) {
      grid.branches.push_back({spur + 1, 0, spur + 1, {.x_pu = spur < spurs ? 0.1 : -0.08}});
    }
    grid.ties = {{.bus = 0, .circuit = {.x_pu = 0.03}}, {.bus = spurs + 1, .circuit = {.x_pu = 0.03}}};
    return LoopIteration(grid, LoopIteration::Ties::held).after(0, {}).injections.front();
  };
  for (const int spurs : {1, 137, 411}) {
    EXPECT_GT(std::abs(std::arg(injection(spurs) / injection(0) / std::polar(1.0, 1.0 * spurs))), 1e-3) << spurs;
  }
}

TEST(ALoopWhoseReactancesCancel, IsNoneIfItIsDetunedDampedOrOpen) {
  for (const double x_pu : {-0.07, -0.15, 0.1}) {
    EXPECT_NO_THROW(refuse_resonant_loops(with_capacitors(x_pu), "case.m")) << x_pu;
  }
  Grid grid = with_capacitors(-0.1);
  grid.branches[2].circuit.r_pu = 0.02;
  EXPECT_NO_THROW(refuse_resonant_loops(grid, "case.m"));
  grid.branches[2].circuit = {.x_pu = -0.04, .in_service = false};
  EXPECT_NO_THROW(refuse_resonant_loops(grid, "case.m"));
}

TEST(ALoopWhoseReactancesCancel, IsRefusedInACentersModelUnlessANeighbourMayDetuneIt) {
  Grid grid = with_capacitors(-0.1);
  grid.buses[3].area = 2;
  EXPECT_THROW(refuse_resonant_loops(split(grid, {}).at(CenterId{1}).grid, "model.m"), InputError);
  grid.branches.push_back({6, 0, 3, {.x_pu = 0.2}});
  EXPECT_NO_THROW(refuse_resonant_loops(split(grid, {}).at(CenterId{1}).grid, "model.m"));
}

}  // namespace
}  // namespace tieline::grid
