#include "synth/draft.hpp"

namespace tieline::synth {

int Draft::add_branch(grid::BusIndex from, grid::BusIndex to, const grid::Circuit& circuit) {
  const int position = static_cast<int>(grid.branches.size());
  grid.branches.push_back({.element = position + 1, .from = from, .to = to, .circuit = circuit});
  return position;
}

int Draft::add_line(grid::BusIndex from, grid::BusIndex to, const Level& level) {
  const double length_km = 2 + 1.15 * distance_km(places[from], places[to]);  // No route is straight.
  const double base_ohm = level.kv * level.kv / grid.base_mva;
  return add_branch(from, to,
                    {.r_pu = length_km * level.r_ohm_per_km / base_ohm,
                     .x_pu = length_km * level.x_ohm_per_km / base_ohm,
                     .b_pu = length_km * level.b_siemens_per_km * base_ohm,
                     .ratings = {.a_mva = level.rating_mva}});
}

void add_phase_shifter(grid::Circuit& circuit, Random& random) {
  circuit.x_pu += 0.012;
  const double size_deg = rounded(random.between(1.5, 5), 2);
  circuit.shift_deg = random.chance(0.5) ? size_deg : -size_deg;
}

}  // namespace tieline::synth
