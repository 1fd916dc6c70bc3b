#pragma once

#include <cstdint>
#include <span>

#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

/// How an area's equivalent says that its tie flows change. The area subtracts that from its answers, and the owner
/// adds it again.
class Prediction {
 public:
  /// `part` must outlive it.
  Prediction(const BoundaryPart& part, std::span<const float> kink, double base_slack);

  /// Adds the change to `flows`, for each column of `boundaries`.
  void add_to(Matrix& flows, const Matrix& boundaries) const;
  /// The same where both cover the interconnection, and the area's boundary stands at `rows`.
  void add_to(Matrix& flows, const Matrix& boundaries, std::span<const int> rows) const;
  /// Tells apart two copies of an equivalent that differ in any bit.
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  void add_to(PickedRows<double> flows, PickedRows<const double> boundaries) const;

  const Matrix* jacobian_;
  Matrix kink_;
  double base_slack_;
  std::uint64_t fingerprint_;
};

/// Adds the column `kink` times the part of the slack that is past zero to the first rows of `flows`, for each of
/// `slack_changes`.
void add_kink(PickedRows<double> flows, const Matrix& kink, double base_slack, const double* slack_changes);

}  // namespace tieline::solver
