#pragma once

// How X-node voltages and tie flows are rounded for the wire and the disk.
//
// A boundary is one case's differences from the base solution: angle and magnitude for each X-node of an area, then
// the slack. The rounded voltage is the question, so its rounding moves the solution a little but hides no mismatch.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "solver/lanes/bit_stream.hpp"

namespace tieline::solver {

/// Flows travel as multiples of this. Their rounding counts against the tie tolerance.
inline constexpr double flow_quantum_pu = 1e-5;
/// For a loose outage, whose voltages would show that rounding.
inline constexpr double fine_flow_quantum_pu = flow_quantum_pu / 32;

/// The voltages that a question may name.
class VoltageGrid {
 public:
  VoltageGrid() = default;
  /// One byte e for each X-node: its angle and magnitude are multiples of 2^-e.
  explicit VoltageGrid(std::string exponents);

  /// A stiffer X-node gets a finer grid. The owner's own X-nodes get a finer one still, because their rounding lands in
  /// its interior residuals.
  static char exponent_for(double stiffness_pu, bool is_owners);

  [[nodiscard]] const std::string& exponents() const { return exponents_; }
  void round(std::span<double> boundary) const;
  /// `unpack` gives back the rounded boundary exactly.
  [[nodiscard]] std::string pack(std::span<const double> boundary) const;
  [[nodiscard]] std::vector<double> unpack(std::string_view bytes) const;

 private:
  /// A count of the steps of the X-node before `x_node`, as the nearest count of its own.
  [[nodiscard]] std::int64_t on_grid_of(std::size_t x_node, std::int64_t count) const;

  std::vector<double> quanta_;
  std::vector<double> per_unit_;
  std::string exponents_;
};

/// Whether a boundary or some flows are finite, and small enough for their codes.
bool encodable(std::span<const double> values);

void put_flows(BitWriter& writer, std::span<const double> flows_pu, double quantum_pu);
void get_flows(BitReader& reader, std::span<double> flows_pu, double quantum_pu);

}  // namespace tieline::solver
