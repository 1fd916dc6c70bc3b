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

/// Numbers sets of modes in the order in which they first come up, which tells a cycle and nothing else.
class ModeLabels {
 public:
  std::uint32_t label(std::span<const Mode> modes);

 private:
  std::vector<std::size_t> hashes_;
};

}  // namespace tieline::solver
