#pragma once

// The rows of a report that are about taps, switched shunts and schemes. No control runs for them.

#include "solver/controls/watches.hpp"
#include "solver/results/report.hpp"

namespace tieline::solver {

/// Lists each device that may move as held, at its base position.
void list_devices(const grid::Equipment& equipment, AreaReport& report);

/// Fills in what the live ones of `watches` read in one island's state, against that band of theirs. `report`
/// has its moves.
void add_readings(const Watches& watches, Band Watch::* band, const grid::Grid& grid, const Network& network,
                  std::span<const Complex> voltages, AreaReport& report);

/// `findings` are those of one outage, in all islands.
void add_moved(const grid::Movables& movables, std::span<const center::OutageFindings> findings, AreaReport& report);

/// For the report of one outage, once it has its `moved`.
void move_devices(AreaReport& report);

}  // namespace tieline::solver
