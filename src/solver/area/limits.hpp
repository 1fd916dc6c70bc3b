#pragma once

// Reactive limits. A bus that holds its voltage stops at a limit that it passes, and a bus at a limit holds its voltage
// again once that has crossed the setpoint.

#include <cstddef>
#include <vector>

#include "proto/peer.pb.h"
#include "solver/area/network.hpp"

namespace tieline::solver {

struct Breach {
  Node bus = 0;
  Mode wanted{};
  Mode other_limit{};
  double size = 0;
};

/// `powers` is by node: what leaves it through its lines and shunt.
std::vector<Breach> find_breaches(const Network& network, const State& state, std::span<const Complex> powers);

/// Gives each bus a mode that its plant allows, keeping those that it does.
void fit_modes(const Network& network, std::vector<Mode>& modes);

/// Switches the worst `share` of the breaches, rounded up.
void switch_worst(std::vector<Breach> breaches, double share, peer::Move::Resort resort, std::vector<Mode>& modes);

/// A digest of `modes`, salted with the network's private values. It tells whether two sets are the same, and no more.
std::uint32_t label_of(const Network& network, std::span<const Mode> modes);

}  // namespace tieline::solver
