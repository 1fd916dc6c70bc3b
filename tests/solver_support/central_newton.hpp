#pragma once

// Full Newton on KLU for a whole network, with reactive limits switched between solves.

#include <algorithm>
#include <tuple>
#include <vector>

#include "solver_support/whole_network.hpp"

namespace tieline::solver::testing {

/// A reactive limit, a setpoint or the headroom must be passed by this much.
constexpr double band_pu = 1e-6;
constexpr std::size_t least_buses_for_cancellation = 1000;

/// By bus.
struct CentralState {
  Islands islands;
  std::vector<bool> energised;  ///< In a solved island.

  std::vector<double> vm;
  std::vector<double> va;
  std::vector<int> limit;     ///< 1 at QMAX, -1 at QMIN.
  std::vector<double> slack;  ///< By island.

  [[nodiscard]] std::vector<Phasor> voltages() const;
  /// Also whether it is solved.
  void take_island(const CentralState& other, int island);
};

/// Bus b has equations and unknowns 2b and 2b + 1. A reference bus's angle gives its place to its island's slack.
class Newton {
 public:
  struct Effort {
    bool hasty = false;  ///< It keeps its pivots, and its factors while each step gains a digit.
    int iterations = 20;
    int setbacks = 20;  ///< Steps of one solve that may leave the mismatch no smaller.
    int failures = 4;   ///< Solves that may fail in the search for limit states.
  };

  /// The network's loads and setpoints may change between solves.
  Newton(const WholeNetwork& network, Effort effort);

  /// With the limit states as they are.
  bool solve(CentralState& state);
  /// All breaches switch together, or ever fewer of the worst while that fails or has been tried.
  bool solve_with_limits(CentralState& state);
  /// After a solve: for each bus that breaks the limit rules, by how much, the bus, and its right limit. Worst first.
  [[nodiscard]] std::vector<std::tuple<double, int, int>> breaches(const CentralState& state,
                                                                   double allowed_pu = band_pu) const;

 private:
  [[nodiscard]] bool is_held(const CentralState& state, int bus) const;
  std::vector<double> shortages(const CentralState& state);
  void differentiate(const CentralState& state);

  const WholeNetwork& network_;
  int count_;
  Effort effort_;
  double tolerance_ = 1e-8;
  std::vector<Phasor> voltages_;
  std::vector<Phasor> made_;
  std::vector<bool> is_reference_;
  std::vector<double> parts_;  ///< By bus, of any further slack.
};

}  // namespace tieline::solver::testing
