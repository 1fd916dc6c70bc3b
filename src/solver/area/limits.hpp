#pragma once

// Reactive limits. A bus that holds its voltage stops at a limit that it passes, and a bus at a limit holds its voltage
// again once that has crossed the setpoint.

#include <cstddef>
#include <vector>

#include "solver/area/network.hpp"

namespace tieline::solver {

struct Breach {
  Node bus = 0;
  Mode wanted{};
  double size = 0;
};

/// `powers` is by node: what leaves it through its lines and shunt.
std::vector<Breach> find_breaches(const Network& network, const State& state, std::span<const Complex> powers);

/// Gives each bus a mode that its plant allows, keeping those that it does.
void fit_modes(const Network& network, std::vector<Mode>& modes);

/// Switches modes, and remembers where it has been so as not to go round in circles.
class Switcher {
 public:
  /// Switches the worst `share` of the breaches, or fewer if that would repeat an earlier set of modes.
  void mend(std::vector<Breach> breaches, double share, std::vector<Mode>& modes);
  /// Even single switches keep leading back.
  [[nodiscard]] bool is_cycling() const { return repeats_ > 4; }

 private:
  std::vector<std::size_t> tried_;
  int repeats_ = 0;
};

}  // namespace tieline::solver
