#pragma once

// A unit's setpoint and limits need to make sense only where the power flow reads them.

#include <optional>
#include <span>
#include <string_view>

#include "base/federation.hpp"
#include "grid/model/numbering.hpp"

namespace tieline::grid {

/// Reads no limit of any unit, for a file whose federation is not known yet.
inline constexpr Physics physics_without_limits{.slack = SlackRule::reference, .q_limits = false};

struct Contradiction {
  Table table = Table::gen;
  std::int32_t position = 0;  ///< Of the generator or DC terminal.
  std::string_view cause;
};

/// The first value that is in use and makes no sense.
std::optional<Contradiction> find_contradiction(const Grid& grid, Physics physics);

/// A running unit with VG 0 takes the setpoint of its bus, and so keeps that if the first unit there is lost.
void inherit_setpoints(std::span<Generator> units);
/// The same in a grid whose switches have cut its buses into pieces, and also for a unit that a scheme may start.
void inherit_setpoints_across_switches(Grid& grid);

/// A slope is that of one unit. This gives the first that has one and does not regulate alone.
std::optional<std::int32_t> find_shared_slope(const Grid& grid);

}  // namespace tieline::grid
