#pragma once

// What the taps, switched shunts, phase shifters and schemes of one island watch, at its base solution.

#include <optional>
#include <span>
#include <vector>

#include "grid/model/moves.hpp"
#include "solver/area/end_limits.hpp"

namespace tieline::solver {

struct Band {
  double low = 0;
  double high = 0;

  /// The way in which `value` must go: 1, -1, or 0 if it is inside.
  [[nodiscard]] int way_from(double value) const { return value < low ? 1 : (value > high ? -1 : 0); }
};

/// All values are in pu.
struct Watch {
  grid::TableRow device;
  int site = -1;  ///< A tap changer's line, or a shunt's bus.
  Node bus = -1;  ///< Whose voltage it watches, unless it has a gauge.
  std::optional<Gauge> gauge;
  bool is_signed = false;  ///< The gauge's value has the sign of the real power into the line.
  int sense = 1;           ///< 1 if a higher ratio, shift or susceptance raises the value, and otherwise -1.
  Band stated;
  /// After an outage. The base value lies inside it, so that only the outage moves the device.
  Band band;
  double base_value = 0;

  /// `line` is the gauge's.
  [[nodiscard]] double flow_value(const Line& line, Complex from, Complex to) const;
  [[nodiscard]] double value(const Network& network, std::span<const Complex> voltages) const;
};

/// In order of device. One that is dark, out of service or cannot tell which way to step is held, and has none.
std::vector<Watch> find_watches(const grid::Grid& grid, const grid::Movables& movables, const Network& network,
                                std::span<const Complex> voltages);

}  // namespace tieline::solver
