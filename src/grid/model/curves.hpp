#pragma once

#include <span>

#include "grid/model/equipment.hpp"

namespace tieline::grid {

/// Gives each unit that has a capability curve the reactive limits of its schedule. A curve is linear between its
/// points, and flat beyond its ends.
void read_curves(std::span<const CurvePoint> points, std::span<Generator> units);

}  // namespace tieline::grid
