#pragma once

// The slack scalar s moves each unit from its schedule until the unit reaches PMIN or PMAX. Past the island's last
// headroom, all running units move on regardless, so that generation always grows with s and the equations stay
// regular. A solution out there is a shortfall.

#include <algorithm>
#include <limits>

#include "solver/area/network.hpp"

namespace tieline::solver {

/// The values of the slack between which some unit has headroom.
struct SlackRange {
  double least = -std::numeric_limits<double>::infinity();
  double most = std::numeric_limits<double>::infinity();

  [[nodiscard]] double nearest(double slack) const { return std::clamp(slack, least, most); }
  [[nodiscard]] double excess(double slack) const { return slack - nearest(slack); }
  [[nodiscard]] bool is_spent_at(double slack) const {
    return slack > 0 ? slack >= most : (slack < 0 ? slack <= least : least == most);
  }
  /// Generation bends most at zero and at the ends of the range, and Newton's method can leap back and forth over
  /// those. This stops at the first that lies on the way.
  [[nodiscard]] double toward(double from, double to) const {
    for (const double bend : {least, 0.0, most}) {
      to = (from - bend) * (to - bend) < 0 ? bend : to;
    }
    return to;
  }
  [[nodiscard]] SlackRange joined(const SlackRange& other) const {
    return {std::min(least, other.least), std::max(most, other.most)};
  }

  [[nodiscard]] double move(const Unit& unit, double slack) const {
    return unit.move(slack) + unit.spread * excess(slack);
  }
  [[nodiscard]] double slope(const Unit& unit, double slack) const {
    return is_spent_at(slack) ? unit.spread : unit.slope(slack);
  }
};

inline SlackRange slack_range_of(const Network& network) {
  SlackRange range{0, 0};
  for (const Unit& unit : network.units) {
    if (unit.running && unit.weight > 0) {
      range = range.joined({-unit.room_down / unit.weight, unit.room_up / unit.weight});
    }
  }
  return range;
}

}  // namespace tieline::solver
