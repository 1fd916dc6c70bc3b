// What the angles across lines show of a root, and what they do not.

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "grid/formats/study.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr int ring_buses = 12;

/// The parameter is a number of idle buses, which make the network small, modest or large.
class AnglesOfAnyNetwork : public ::testing::TestWithParam<int> {
 protected:
  static grid::Grid enlarged(grid::Grid grid) {
    enlarge(grid, 0, GetParam());
    return grid;
  }

  /// Every bus holds 1 pu. The first sends 200 MW to the last, which is also its neighbour, by the last line.
  static SmallGrid ring(const std::string& cut) {
    SmallGrid grid(ring_buses);
    for (int bus = 1; bus <= ring_buses; ++bus) {
      grid.unit(bus, bus == 1 ? 200 : 0);
      grid.line(bus, bus % ring_buses + 1, 0.2);
      grid.bus(bus).area = cut[bus - 1] - '0';
    }
    grid.load(ring_buses, 200, 0);
    return grid;
  }

  static constexpr std::array ring_cuts{"111111111111", "111111222222", "111122223333", "121212121212", "112233112233"};
  static constexpr double last_of_ring_deg = -21.466;
};

// The model has the angles of the open ring, which add up to 259 degrees.
TEST_P(AnglesOfAnyNetwork, DoNotAddUpToATurnRoundARingThatIsClosed) {
  for (const std::string cut : ring_cuts) {
    SmallGrid grid = ring(cut);
    grid.branches.back().circuit.in_service = false;
    for (int bus = 1; bus <= ring_buses; ++bus) {
      grid.bus(bus).va_deg = std::remainder(-23.578 * (bus - 1), 360);
    }
    const auto run = Federation(enlarged(grid), {}).solve({{{grid::Field::branch_status, ring_buses - 1, 1}}});
    EXPECT_NEAR(bus_of(run->report(), ring_buses).va_deg, last_of_ring_deg, 0.01) << cut;
  }
}

TEST_P(AnglesOfAnyNetwork, DoNotAddUpToATurnThoughThoseOfTheModelDo) {
  for (const std::string cut : ring_cuts) {
    for (const double step_deg : {30, -30, 60}) {
      SmallGrid grid = ring(cut);
      for (int bus = 1; bus <= ring_buses; ++bus) {
        grid.bus(bus).va_deg = step_deg * (bus - 1);
      }
      const auto run = Federation(enlarged(grid), {}).solve();
      EXPECT_NEAR(std::remainder(bus_of(run->report(), ring_buses).va_deg, 360), last_of_ring_deg, 0.01)
          << cut << ", " << step_deg;
    }
  }
}

// The vector groups of three transformers add up to a turn, and the model states its angles within half of one.
TEST_P(AnglesOfAnyNetwork, ShowNoCirculationWhereShiftsAddUpToATurn) {
  for (const std::string cut : ring_cuts) {
    SmallGrid grid = ring(cut);
    const int exchanges = Federation(enlarged(grid), {}).solve()->base_case.exchanges;
    for (const auto& [line, shift_deg] : {std::pair(1, 150.0), {5, 150.0}, {9, 60.0}}) {
      grid.branches[line - 1].circuit.shift_deg = shift_deg;
      for (int bus = line + 1; bus <= ring_buses; ++bus) {
        grid.bus(bus).va_deg = std::remainder(grid.bus(bus).va_deg - shift_deg, 360);
      }
    }
    const auto run = Federation(enlarged(grid), {}).solve();
    EXPECT_NEAR(std::remainder(bus_of(run->report(), ring_buses).va_deg, 360), last_of_ring_deg, 0.01) << cut;
    EXPECT_LE(run->base_case.exchanges, exchanges + 1) << cut;
  }
}

// Older files take a line out by its reactance alone. Its charging then outweighs its series admittance.
TEST_P(AnglesOfAnyNetwork, AreOrdinaryAcrossALineThatIsOpenedByItsReactance) {
  for (const int line : {2, 4, 5}) {
    grid::Grid grid = grid::read_case_file(TIELINE_SOURCE_DIR "/build/matpower/matpower/data/case14.m");
    for (grid::Bus& bus : grid.buses) {
      bus.area = bus.number <= 5 ? 1 : 2;
    }
    grid.branches[line - 1].circuit.x_pu = 9999;
    const auto run = solve(enlarged(grid));
    EXPECT_EQ(run->base().refusal(), peer::REASON_NONE) << line;
    EXPECT_LE(run->base_case.exchanges, 10) << line;
  }
}

// The shifter holds the weak line open past the angle of its impedance, and further with less load.
TEST_P(AnglesOfAnyNetwork, ShowNoNoseAcrossAWeakResistiveLineBesideAShifter) {
  for (const auto& [r_pu, x_pu] : {std::pair(3.0, 0.8), {9999.0, 0.1}}) {
    for (int shift_deg = -13; shift_deg >= -43; shift_deg -= 5) {
      SmallGrid grid(3);
      grid.unit(1, 200).vg_pu = 1.02;
      grid.unit(3, 150).vg_pu = 1.02;
      grid.load(3, 350, 60);
      grid.line(1, 2, 0.02).shift_deg = shift_deg;
      grid.line(2, 3) = {.r_pu = 0.003, .x_pu = 0.03, .b_pu = 0.05};
      grid.line(1, 3) = {.r_pu = r_pu, .x_pu = x_pu};
      SCOPED_TRACE(r_pu);
      for_every_cut(grid, [&](const SmallGrid& cut) {
        const auto run = Federation(enlarged(cut), {}).solve();
        ASSERT_EQ(run->base().refusal(), peer::REASON_NONE) << shift_deg;
        EXPECT_NEAR(bus_of(run->report(), 3).va_deg, -shift_deg - 5.8, 0.7) << shift_deg;
      });
    }
  }
}

// Both ends hold their voltages, and the model has the angle of the lower root, which lies as far past the nose.
TEST_P(AnglesOfAnyNetwork, ShowTheNoseOfAResistiveLineThatCarriesItsLoadAlone) {
  for (const double sent_pu : {0.97, 1.05}) {
    for (const auto& [nose_deg, past_deg] : {std::pair(30, 5), {30, 20}, {45, 35}, {60, 25}}) {
      constexpr double radians = std::numbers::pi / 180;
      const double load_mw = 200 * (sent_pu * std::cos(past_deg * radians) - std::cos(nose_deg * radians));
      SmallGrid grid(2);
      grid.unit(1, 100).vg_pu = sent_pu;
      grid.unit(2, 50, 50).pmin_mw = 50;
      grid.load(2, 50 + load_mw, 0);
      grid.bus(2).va_deg = -nose_deg - past_deg;
      grid.line(1, 2) = {.r_pu = std::cos(nose_deg * radians) / 2, .x_pu = std::sin(nose_deg * radians) / 2};
      const int upper_deg = past_deg - nose_deg;
      for_every_cut(grid, [&](const SmallGrid& cut) {
        EXPECT_NEAR(bus_of(solve(enlarged(cut))->report(), 2).va_deg, upper_deg, 0.01) << sent_pu;
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(SmallModestAndLarge, AnglesOfAnyNetwork,
                         ::testing::Values(0, continuation::small_area_buses, continuation::modest_area_buses));

}  // namespace
}  // namespace tieline::solver::testing
