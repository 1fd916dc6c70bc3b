// A transformer's vector group only turns the angles behind it, whether or not the model's angles know of that.

#include <gmock/gmock.h>

#include <array>

#include "solver_support/dice.hpp"
#include "solver_support/federation.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

void add_phase_shifters(grid::Grid& grid, Dice& dice) {
  for (grid::Branch& branch : grid.branches) {
    if (branch.circuit.x_pu > 0.01 && dice.chance(0.04)) {
      branch.circuit.shift_deg = dice.between(-25, 25);
      branch.circuit.r_pu = 0;
      branch.circuit.x_pu = 0.012;
    }
  }
}

void add_vector_groups(grid::Grid& grid, Dice& dice) {
  std::vector<int> hours(grid.buses.size());
  for (int& hour : hours) {
    hour = dice.chance(0.2) ? std::array{1, 5, 5, 6, 11}.at(dice.below(5)) : 0;
  }
  for (grid::Branch& branch : grid.branches) {
    branch.circuit.shift_deg += 30 * (hours[branch.to] - hours[branch.from]);
  }
}

// In these networks the curve from no load fails.
TEST(VectorGroups, ChangeNoMagnitudeOfAFlatModelWithPhaseShifters) {
  for (const int seed : {95, 163, 212, 236, 325}) {
    RandomStudy study = random_study(seed, 0);
    Dice dice(seed);
    add_phase_shifters(study.grid, dice);
    const auto unturned = Federation(study.grid, {}, study.conditions).solve();
    ASSERT_EQ(unturned->base().refusal(), peer::REASON_NONE) << seed;
    const AreaReport plain = unturned->report();
    add_vector_groups(study.grid, dice);
    const auto turned = Federation(study.grid, {}, study.conditions).solve();
    ASSERT_EQ(turned->base().refusal(), peer::REASON_NONE) << seed;
    const auto is_same = [](const BusReport& one, const BusReport& other) {
      return !(std::abs(one.vm_pu - other.vm_pu) > 0.03);
    };
    EXPECT_TRUE(std::ranges::equal(plain.buses, turned->report().buses, is_same)) << seed;
  }
}

}  // namespace
}  // namespace tieline::solver::testing
