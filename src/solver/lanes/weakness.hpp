#pragma once

#include <algorithm>
#include <cmath>

#include "solver/lanes/tables.hpp"

namespace tieline::solver {

/// The most that a bus rises when all the area's setpoints and X-nodes rise by one. It is near 1 in a sound area.
float magnification_of(const Tables& tables);

/// The signs that a case is near collapse, where a small residual stands for a large error of voltage.
class Weakness {
 public:
  static constexpr double notable_magnification = 4;

  explicit Weakness(double magnification) : magnification_(magnification) {}

  /// Takes what Kernels::accelerate gives.
  void note_step(double weakness) {
    of_steps_ = std::max(of_steps_, std::abs(weakness));
    is_repelled_ = weakness == 0 ? is_repelled_ : weakness < 0;
  }
  /// Takes a voltage over that in the base solution. After a deep sag, the base factors understate every error.
  void note_voltage(double ratio) { has_sagged_ = has_sagged_ || ratio < 0.9; }
  void note_in_another_area() { is_elsewhere_ = true; }
  /// Across the interconnection, a small mismatch moves the voltages far.
  void note_loose() { is_loose_ = true; }

  [[nodiscard]] double of_steps() const { return of_steps_; }
  /// Along its last step, the true equations sloped the other way than the factors. Plain steps would have left that
  /// root.
  [[nodiscard]] bool is_repelled() const { return is_repelled_; }
  /// This area itself is weak.
  [[nodiscard]] bool is_here() const { return of_steps_ > 3 || has_sagged_ || magnification_ > notable_magnification; }
  [[nodiscard]] bool is_loose() const { return is_loose_; }
  /// The case must be solved more closely than others.
  [[nodiscard]] bool is_notable() const { return is_here() || is_elsewhere_ || is_loose_; }
  /// The rounding of the X-nodes and flows would show in its voltages, and a read might not find its root again. The
  /// magnification sends every outage the slow way, so it is allowed more.
  [[nodiscard]] bool is_too_much() const { return of_steps_ > 6 || magnification_ > 40; }

 private:
  double magnification_;
  double of_steps_ = 1;
  bool has_sagged_ = false;
  bool is_elsewhere_ = false;
  bool is_loose_ = false;
  bool is_repelled_ = false;
};

}  // namespace tieline::solver
