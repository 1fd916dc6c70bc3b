#pragma once

#include "solver/area/network.hpp"

namespace tieline::solver {

/// By unit: what it makes in `state`, whose phasors are `voltages`.
/// Part of the way into an outage, `stand_ins` are what each bus still gets in place of what is lost.
std::vector<Complex> unit_powers(const Network& network, const State& state, std::span<const Complex> voltages,
                                 std::span<const Complex> stand_ins = {});

}  // namespace tieline::solver
