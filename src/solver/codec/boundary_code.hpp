#pragma once

// How X-node voltages and tie flows are rounded for the wire and the disk.
//
// A boundary is one case's differences from the base solution: angle and magnitude for each X-node of an area, then
// the slack. The rounded voltage is the question, so its rounding moves the solution a little but hides no mismatch.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "solver/algebra/matrix.hpp"
#include "solver/codec/bit_stream.hpp"
#include "solver/codec/column_code.hpp"

namespace tieline::solver {

/// Flows travel as multiples of this, over their X-node's weight. Their rounding counts against the tie tolerance.
inline constexpr double flow_quantum_pu = 1e-5;
/// For a loose outage, whose voltages would show that rounding.
inline constexpr double fine_flow_quantum_pu = flow_quantum_pu / 32;

/// The voltages that a question may name, and the flows that its answer may.
class BoundaryGrid {
 public:
  BoundaryGrid() = default;
  /// Both have a byte for each X-node. With e and f, its angle and magnitude are multiples of 2^-e, and its *weight* is
  /// 2^f: a mismatch there counts so many times, because it moves the voltages further than one elsewhere.
  BoundaryGrid(std::string exponents, std::string flow_bits);
  /// With every weight 1.
  explicit BoundaryGrid(const std::string& exponents) : BoundaryGrid(exponents, std::string(exponents.size(), 0)) {}

  /// A stiffer X-node gets a finer grid. The owner's own X-nodes get a finer one still, because their rounding lands in
  /// its interior residuals.
  static char exponent_for(double stiffness_pu, bool is_owners);

  static char flow_bits_for(double impedance_pu);

  /// For some of the X-nodes.
  [[nodiscard]] BoundaryGrid part(std::span<const int> x_nodes) const;
  [[nodiscard]] const std::string& exponents() const { return exponents_; }
  [[nodiscard]] const std::string& flow_bits() const { return flow_bits_; }
  [[nodiscard]] double weight_of_row(std::size_t row) const { return weights_[row / 2]; }
  [[nodiscard]] double largest_weight() const { return largest_weight_; }
  void round(std::span<double> boundary) const;
  /// The same for each column. Gives those that are too large for their code, or not finite.
  [[nodiscard]] std::vector<int> round_each(Matrix& boundaries) const;
  /// `unpack` gives back the rounded boundary exactly.
  [[nodiscard]] std::string pack(std::span<const double> boundary) const;
  [[nodiscard]] std::vector<double> unpack(std::string_view bytes) const;
  /// The same for each column, of which the boundary is at `rows`.
  [[nodiscard]] PackedColumns pack_each(View<const double> columns, std::span<const int> rows) const;
  [[nodiscard]] Matrix unpack_each(std::string_view bytes, std::span<const std::uint32_t> sizes) const;
  /// Any smaller flow is sent as zero.
  [[nodiscard]] double least_flow_pu(bool is_loose) const { return quantum_of(is_loose) / 2 / largest_weight_; }
  /// To what `to_flows` will give.
  void round_flows(std::span<double> flows_pu, bool is_loose) const;
  void put_flows(BitWriter& writer, std::span<const double> flows_pu, bool is_loose) const;
  /// From the run that `put_flows` has written. An empty one stands for zeros.
  void to_flows(std::span<const std::int64_t> counts, std::span<double> flows_pu, bool is_loose) const;

 private:
  static double quantum_of(bool is_loose) { return is_loose ? fine_flow_quantum_pu : flow_quantum_pu; }
  [[nodiscard]] int x_count() const { return static_cast<int>(quanta_.size()); }
  /// Times an angle of the X-node before `x_node`, it rounds to the nearest count of its own, with halves away from
  /// zero.
  [[nodiscard]] double per_unit_after(int x_node) const;

  std::vector<double> quanta_;
  std::vector<double> per_unit_;
  std::vector<double> weights_;
  double largest_weight_ = 1;
  std::string exponents_;
  std::string flow_bits_;
};

/// Whether a boundary or some flows are finite, and small enough for their codes.
bool encodable(std::span<const double> values);

}  // namespace tieline::solver
