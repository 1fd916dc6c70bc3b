#pragma once

#include "solver/area/network.hpp"

namespace tieline::solver {

/// By unit: what it makes in `state`, whose phasors are `voltages`.
/// Part of the way into an outage, `stand_ins` are what each bus still gets in place of what is lost.
std::vector<Complex> unit_powers(const Network& network, const State& state, std::span<const Complex> voltages,
                                 std::span<const Complex> stand_ins = {});

/// Those outputs, once the units of each true bus share as they do where no switch has cut it into pieces.
std::vector<Complex> shared_across_switches(const Network& network, std::vector<Complex> outputs);
/// As the equations have them: a unit at a member's bus also makes the reactive power of those that it hosts.
std::vector<Complex> gathered_at_hosts(const Network& network, std::vector<Complex> outputs);

/// Whether the unit's group holds its setpoint, while the unit, which makes `reactive`, is within its limits.
bool regulates_in_group(const Unit& unit, const State& state, double reactive);

}  // namespace tieline::solver
