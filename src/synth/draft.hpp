#pragma once

// A study while it is being made, and the steps that make it, in their order.

#include <vector>

#include "synth/geography.hpp"
#include "synth/synth.hpp"

namespace tieline::synth {

inline constexpr int least_area_buses = 8;

/// A transmission voltage level.
struct Level {
  double kv;
  double r_ohm_per_km;
  double x_ohm_per_km;
  double b_siemens_per_km;
  double rating_mva;
  double usual_length_km;
  double detour;  ///< See `mesh`.
  double double_circuit_share;
};

inline constexpr Level backbone{400, 0.028, 0.30, 3.8e-6, 450, 45, 0.88, 0.2};
inline constexpr Level regional{220, 0.065, 0.38, 3.0e-6, 160, 30, 1, 0.08};
inline constexpr Level local{110, 0.12, 0.40, 2.8e-6, 55, 12, 1, 0.02};

/// A large load with a strong feeder and a weak standby one that can barely carry it, or cannot.
struct Pocket {
  int feeder = 0;
  int standby = 0;
};

struct Draft {
  grid::Grid grid;
  std::vector<Place> places;  ///< By bus.
  std::vector<Pocket> pockets;
  std::vector<double> exports_mw;  ///< By area, from 0.
  std::vector<double> flows_mva;   ///< By branch, once there is an operating point.

  [[nodiscard]] int area_of(grid::BusIndex bus) const { return grid.buses[bus].area - 1; }
  /// Both return the new branch's position.
  int add_branch(grid::BusIndex from, grid::BusIndex to, const grid::Circuit& circuit);
  int add_line(grid::BusIndex from, grid::BusIndex to, const Level& level);
};

/// Makes a line into one behind a phase-shifting transformer.
void add_phase_shifter(grid::Circuit& circuit, Random& random);

Draft draw_areas(const Options& options, Random& random);
void draw_ties(Draft& draft, const Options& options, Random& random);
/// Dispatches the plants, sizes and rates the branches, and stores a state that solves the AC equations.
void set_operating_point(Draft& draft, const Options& options, Random& random);
std::vector<grid::Outage> draw_outages(const Draft& draft, const Options& options, Random& random);
void add_devices(Study& study, const Options& options);

}  // namespace tieline::synth
