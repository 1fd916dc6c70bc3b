#pragma once

// What kind of root a state is. It is on the upper branch if the network can be unloaded from there: as the injections,
// shunts and ratios fade away together, or else the injections first, with each plant in its limit state, the curve
// runs to flat voltages. From the lower branch it runs to a short circuit, or turns back.

#include <string>
#include <utility>
#include <vector>

#include "solver_support/central_newton.hpp"

namespace tieline::solver::testing {

/// One solved island. Only its own buses count in a state.
struct Island {
  Island(const grid::Grid& whole_grid, Physics rules, const WholeNetwork& whole_network, const Slack& own_slack);

  [[nodiscard]] std::pair<double, double> voltage_range(const CentralState& state) const;
  /// The largest of a complex voltage.
  [[nodiscard]] double distance_pu(const CentralState& one, const CentralState& other) const;
  /// The largest change of a magnitude, or of an angle across a line at `pu_per_rad`.
  [[nodiscard]] double move_pu(const CentralState& one, const CentralState& other) const;
  [[nodiscard]] bool has(const grid::Branch& branch) const;
  /// Whether a plant holds a voltage.
  [[nodiscard]] bool is_regulated(const CentralState& state) const;

  const grid::Grid& grid;
  Physics physics;
  const WholeNetwork& network;
  const Slack& slack;
  std::vector<int> buses;
};

/// A doubtful root unloads only by way of turns, or its curve stalls.
enum class Side : std::uint8_t { lower, doubtful, upper };

Side side_of(const Island& island, const CentralState& state);

struct Root {
  Root(const Island& island, CentralState solution);

  [[nodiscard]] bool is_usual() const { return is_regulated && is_plausible && !has_line_past_right_angle; }
  [[nodiscard]] bool is_ordinary() const { return side == Side::upper && is_usual(); }
  [[nodiscard]] std::string description() const;

  CentralState state;
  Side side;
  double lowest_pu = 0;
  double highest_pu = 0;
  bool is_regulated;
  bool is_plausible = false;  ///< Between 0.25 and 1.5 pu.
  bool has_line_past_right_angle = false;
  bool has_headroom;
};

}  // namespace tieline::solver::testing
