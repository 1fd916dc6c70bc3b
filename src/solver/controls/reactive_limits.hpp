#pragma once

// Reactive limits. A bus that holds its voltage stops at a limit that it passes, and a bus at a limit holds its voltage
// again once that has crossed the setpoint.

#include <cstddef>
#include <vector>

#include "solver/area/packed_network.hpp"

namespace tieline::solver {

/// The mode that a plant asks for, and by how much its present one is broken. That is not positive if it is legal.
struct Wish {
  Mode mode{};
  double size = 0;
};

/// The rule, in any units. A plant with no range makes the same at either limit, so it stays.
inline Wish wish_of(Mode mode, double above_set_point, double reactive, double q_min, double q_max) {
  if (mode == Mode::holding) {
    return reactive - q_max > q_min - reactive ? Wish{Mode::at_q_max, reactive - q_max}
                                               : Wish{Mode::at_q_min, q_min - reactive};
  }
  return q_min >= q_max ? Wish{mode, 0}
                        : Wish{Mode::holding, mode == Mode::at_q_max ? above_set_point : -above_set_point};
}

struct Breach {
  Node bus = 0;
  Mode wanted{};
  Mode other_limit{};
  double size = 0;
};

/// `reactive` is by bus: what the network draws from its plant.
std::vector<Breach> find_breaches(const PackedNetwork& network, std::span<const Mode> modes, std::span<const double> vm,
                                  std::span<const double> reactive);

/// Gives each bus a mode that its plant allows, keeping those that it does.
void fit_modes(const Network& network, std::vector<Mode>& modes);

}  // namespace tieline::solver
