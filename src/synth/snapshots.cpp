// Each snapshot has its own random stream, so it does not depend on how many there are.

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>

#include "grid/model/equipment.hpp"
#include "synth/random.hpp"
#include "synth/synth.hpp"

namespace tieline::synth {
namespace {

using grid::Field;

/// Keyed as a Snapshot is ordered.
using Readings = std::map<std::pair<Field, int>, double>;

/// From -1 to 1 and back, once in each `period`.
double triangle_wave(double time, double period) {
  const double phase = time / period - std::floor(time / period);
  return 4 * std::abs(phase - 0.5) - 1;
}

/// Every area's load swings slowly by 2%, out of step with the others, and its plants follow all but a little.
void drift(const grid::Grid& grid, const Options& options, int number, Random& random, Readings& readings) {
  std::vector<double> level(options.areas);
  for (int area = 0; area < options.areas; ++area) {
    level[area] = 1 + 0.02 * triangle_wave(number + 7.3 * area, 24 + area % 5);
  }
  for (int index = 0; index < std::ssize(grid.buses); ++index) {
    const grid::Bus& bus = grid.buses[index];
    if (bus.pd_mw != 0) {
      const double factor = level[bus.area - 1] * random.between(0.98, 1.02);
      readings[{Field::bus_pd, index}] = rounded(bus.pd_mw * factor, 1e3);
      readings[{Field::bus_qd, index}] = rounded(bus.qd_mvar * factor * random.between(0.98, 1.02), 1e3);
    }
  }
  for (int index = 0; grid.equipment && index < std::ssize(grid.equipment->loads); ++index) {
    const grid::Load& load = grid.equipment->loads[index];
    const double factor = level[grid.buses[load.bus].area - 1] * random.between(0.98, 1.02);
    readings[{Field::load_p, index}] = rounded(load.p_mw * factor, 1e3);
    readings[{Field::load_q, index}] = rounded(load.q_mvar * factor, 1e3);
  }
  for (int index = 0; index < std::ssize(grid.generators); ++index) {
    const grid::Generator& unit = grid.generators[index];
    const double factor = level[grid.buses[unit.bus].area - 1] * random.between(0.99, 1.01);
    readings[{Field::gen_pg, index}] = std::min(rounded(unit.pg_mw * factor, 1e3), unit.pmax_mw);
    if (random.chance(0.01)) {
      const double step_pu = random.between(-0.002, 0.002);
      const bool alone = std::ranges::count(grid.generators, unit.bus, &grid::Generator::bus) == 1;
      readings[{Field::gen_vg, index}] = rounded(unit.vg_pu + (alone ? step_pu : 0), 1e6);
    }
  }
}

void switch_breakers(const Study& study, Random& random, Readings& readings) {
  const grid::Grid& grid = study.grid;
  const int openings = study.spare_branches.empty() ? 0 : 1 + std::ssize(grid.buses) / 2000;
  for (int opening = 0; opening < openings; ++opening) {
    readings[{Field::branch_status, study.spare_branches[random.below(study.spare_branches.size())]}] = 0;
  }
  for (int index = 0; index < std::ssize(grid.branches); ++index) {
    const grid::Circuit& circuit = grid.branches[index].circuit;
    if (!circuit.in_service && random.chance(0.1)) {
      readings[{Field::branch_status, index}] = 1;
    } else if (circuit.shift_deg != 0 && random.chance(0.1)) {
      readings[{Field::branch_shift, index}] = circuit.shift_deg + (random.chance(0.5) ? 0.5 : -0.5);
    } else if (circuit.tap != 1 && random.chance(0.005)) {
      readings[{Field::branch_tap, index}] = rounded(circuit.tap + (random.chance(0.5) ? 0.005 : -0.005), 1e3);
    }
  }
  for (int index = 0; index < std::ssize(grid.generators); ++index) {
    if (grid.generators[index].pg_mw < 30 && random.chance(0.003)) {
      readings[{Field::gen_status, index}] = 0;
    }
  }
}

/// The largest units of the area with the reference bus, up to 5 of them and a tenth of its output, but not the
/// reference itself. Nothing is rescheduled, so the whole interconnection makes up the loss.
void trip_plants(const grid::Grid& grid, Readings& readings) {
  const int area = std::ranges::find(grid.buses, grid::BusType::reference, &grid::Bus::type)->area;
  std::vector<double> output_mw;
  for (const grid::Generator& unit : grid.generators) {
    const grid::Bus& bus = grid.buses[unit.bus];
    output_mw.push_back(bus.area == area && bus.type == grid::BusType::pv ? unit.pg_mw : 0);
  }
  double left_mw = 0.1 * std::accumulate(output_mw.begin(), output_mw.end(), 0.0);
  const std::vector<int> order = largest_first(output_mw);
  for (const int index : order | std::views::take(5)) {
    if (left_mw > 0) {
      readings[{Field::gen_status, index}] = 0;
      left_mw -= output_mw[index];
    }
  }
}

}  // namespace

grid::Snapshot make_snapshot(const Study& study, const Options& options, int number) {
  Random random(options.seed, number);
  Readings readings;
  drift(study.grid, options, number, random, readings);
  switch_breakers(study, random, readings);
  if (number == options.trip_snapshot) {
    trip_plants(study.grid, readings);
  }
  grid::Snapshot snapshot;
  for (const auto& [key, value] : readings) {
    snapshot.readings.push_back({key.first, key.second, value});
  }
  return snapshot;
}

}  // namespace tieline::synth
