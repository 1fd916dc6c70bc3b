#pragma once

// Where to look when a snapshot has no solution: the values that have moved furthest since one that had.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "grid/model/model.hpp"

namespace tieline::grid {

struct Departure {
  std::int64_t bus = 0;    ///< The number of the element's bus; for a branch, of its from end.
  std::string_view table;  ///< As in a snapshot file, like the next two, unless only a model has the field.
  std::int64_t element = 0;
  std::string_view field;
  double value = 0;
  std::optional<double> usual;  ///< None for a value that is extreme by itself.
  /// Roughly how far the change moves a voltage or an angle. It puts powers, setpoints and taps on one scale.
  double effect_pu = 0;
};

/// A few at most, the largest effect first. Elements are matched by number, so the grids may be of two models. One that
/// `usual` lacks is taken to have had no power, and a ratio of 1.
std::vector<Departure> largest_departures(const Grid& grid, const Grid& usual);

/// Where the model has never been solved, it may hold the mistake. Unless a reading that departs from it explains as
/// much, the values that are extreme by themselves come first, such as an impedance that cannot carry its flow.
std::vector<Departure> first_suspects(const Grid& grid, const Grid& model);

}  // namespace tieline::grid
