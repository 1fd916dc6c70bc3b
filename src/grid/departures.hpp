#pragma once

// Where to look when a snapshot has no solution: the values that have moved furthest since one that had.

#include <cstdint>
#include <string_view>
#include <vector>

#include "grid/model.hpp"

namespace tieline::grid {

struct Departure {
  std::int64_t bus = 0;    ///< The number of the element's bus; for a branch, of its from end.
  std::string_view table;  ///< As in a snapshot file, like the next two, unless only a model has the field.
  std::int64_t element = 0;
  std::string_view field;
  double value = 0;
  double usual = 0;
  /// Roughly how far the change moves a voltage or an angle. It puts powers, setpoints and taps on one scale.
  double effect_pu = 0;
};

/// A few at most, the largest effect first. Elements are matched by number, so the grids may be of two models. One that
/// `usual` lacks is taken to have had no power, and a ratio of 1.
std::vector<Departure> largest_departures(const Grid& grid, const Grid& usual);

}  // namespace tieline::grid
