#pragma once

// What one unit more of a load or a shunt draws from the network.

#include <vector>

#include "grid/model/equipment.hpp"
#include "grid/model/snapshot.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// In MVA at 1 pu.
struct Draw {
  grid::BusIndex bus = 0;  ///< Of the whole area.
  Complex constant;
  Complex by_voltage;
  Complex by_square;

  [[nodiscard]] Complex at(double vm) const { return constant + vm * (by_voltage + vm * by_square); }
};

/// `bus` is the element's, and `load` is needed for a load's field.
Draw draw_of(grid::Field field, grid::BusIndex bus, const grid::Load& load = {});

/// The loads and shunts that those moves' schemes work. A scheme may scale one, switch it, or pass it on to others.
std::vector<grid::TableRow> worked_by(const grid::Grid& grid, std::span<const grid::Move> moves);
std::vector<Draw> draws_after(const grid::Grid& grid, std::span<const grid::Move> moves, grid::TableRow worked);

}  // namespace tieline::solver
