#pragma once

#include <algorithm>
#include <cmath>

#include "solver/batch/constants.hpp"

namespace tieline::solver {

/// The signs that a case is near collapse, where a small residual stands for a large error of voltage.
class Weakness {
 public:
  /// Takes what Kernels::accelerate gives.
  void note_step(double weakness) {
    of_steps_ = std::max(of_steps_, std::abs(weakness));
    is_repelled_ = weakness == 0 ? is_repelled_ : weakness < 0;
  }
  /// Takes a voltage over that in the base solution.
  void note_voltage(double ratio) { is_here_ = is_here_ || ratio < batch::weak_sag; }
  /// The case has moved a bus that is near its nose, or lost the plants that the area's equivalent rests on.
  void note_in_this_area() { is_here_ = true; }
  void note_in_another_area() { is_elsewhere_ = true; }
  /// Across the interconnection, a small mismatch moves the voltages far.
  void note_loose() { is_loose_ = true; }

  [[nodiscard]] double of_steps() const { return of_steps_; }
  /// Along its last step, the true equations sloped the other way than the factors. Plain steps would have left that
  /// root.
  [[nodiscard]] bool is_repelled() const { return is_repelled_; }
  /// This area itself is weak.
  [[nodiscard]] bool is_here() const { return of_steps_ > batch::weak_steps || is_here_; }
  [[nodiscard]] bool is_loose() const { return is_loose_; }
  /// The case must be solved more closely than others.
  [[nodiscard]] bool is_notable() const { return is_here() || is_elsewhere_ || is_loose_; }
  [[nodiscard]] bool is_too_much() const { return of_steps_ > batch::weakest_steps; }

 private:
  double of_steps_ = 1;
  bool is_here_ = false;
  bool is_elsewhere_ = false;
  bool is_loose_ = false;
  bool is_repelled_ = false;
};

}  // namespace tieline::solver
