#pragma once

// Plants that move gradually, as their regulators do, in place of switching. Each follows
//
//   dQ/dt = setpoint - vm        between QMIN and QMAX
//
// which is at rest just where the limit rules hold. Without losses that goes downhill on one function of all the
// outputs, so it cannot go round in a circle. One implicit step of it is a power flow in which each plant droops about
// its last output:
//
//   Q = last + gain (setpoint - vm)
//
// The gain is the step's length in time. Each plant has its own, so a tangle of a few does not slow the others.

#include <cstdint>
#include <span>
#include <vector>

#include "solver/area/network.hpp"

namespace tieline::solver {

class Droops {
 public:
  /// Every plant starts between its limits, as near as it can to what `reactive` gives for its bus.
  Droops(const Network& network, std::span<const double> reactive);

  /// So many ranks go by the plants' reactive ranges, the widest at 1. The next begin anew with the plant whose voltage
  /// is nearest to its setpoint.
  static constexpr int ranks_by_range = 12;
  /// From now on, the plant of that rank has no limits. False if there are fewer.
  bool lift_limits(const Network& network, std::span<const double> vm, std::size_t rank);

  /// Takes from each bus's power what its plant makes beyond its schedule.
  void subtract_outputs(const Network& network, std::span<const double> vm, std::span<Complex> powers) const;
  /// How fast the output at a bus falls as its voltage rises.
  [[nodiscard]] double gain_at(Node bus) const;
  /// Ends one step at these voltages, and begins the next.
  void advance(const Network& network, std::span<const double> vm);
  /// In place of that, every plant droops about the middle of its range, and crosses it within `band_pu(narrowing)`.
  void narrow(const Network& network, std::span<const double> vm, std::uint32_t narrowing);
  [[nodiscard]] static double band_pu(std::uint32_t narrowing);
  /// In the last step no plant has reached or left a limit, and those between their limits were at their setpoints.
  [[nodiscard]] bool is_at_rest() const { return is_at_rest_; }
  /// Some plant is between its limits.
  [[nodiscard]] bool regulates() const;
  /// Sets those of the buses that regulate. A plant that is between its limits is `holding`.
  void give_modes(std::span<Mode> modes) const;

 private:
  struct Droop {
    Node bus = 0;
    Mode mode = Mode::holding;
    Mode last_limit = Mode::scheduled;
    int returns = 0;  ///< How often it has come back to the limit that it left.
    double reactive = 0;
    double gain = 0;   ///< 0 at a limit.
    double error = 0;  ///< Its setpoint less its voltage, after the last step.
    bool is_unlimited = false;

    /// True if it is at rest.
    bool advance(Plant plant, double vm);
  };

  std::vector<Droop> plants_;  ///< In the order of their buses.
  bool is_at_rest_ = false;
};

}  // namespace tieline::solver
