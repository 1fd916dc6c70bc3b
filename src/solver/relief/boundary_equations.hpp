#pragma once

// The boundary system of one island, [S c] (dx, ds) = r, and its transpose, S' m = w with c' m = w_s.
//
// A common turn of all angles changes no flow, so S' m = w has a line of solutions, along the loss factors. BoundaryLu
// finds the one whose first entry is 0, if it is given the transposed parts and any column that S' cannot make. The
// slack's equation then picks the point on the line.

#include <cstdint>
#include <span>
#include <vector>

#include "proto/relief.pb.h"
#include "solver/algebra/boundary_system.hpp"

namespace tieline::solver {

class BoundaryEquations {
 public:
  /// `own` is over the ties `own_ties`, and `others` are the other areas of its island.
  BoundaryEquations(std::span<const std::uint32_t> own_ties, Matrix own, std::span<const peer::Tangent* const> others);

  /// By X-node, the ID of its tie.
  [[nodiscard]] const std::vector<std::uint32_t>& ties() const { return ties_; }

  [[nodiscard]] const Matrix& own_jacobian() const { return own_jacobian_; }

  // These take lists over the own ties. What ends with the slack has one more entry.

  /// The step of the own X-nodes and the slack, for those injections.
  [[nodiscard]] std::vector<double> solve(std::span<const double> injections) const;
  /// For the weights of a sum over such a step, its derivatives by the injections at all X-nodes.
  [[nodiscard]] std::vector<double> solve_transposed(std::span<const double> weights) const;
  [[nodiscard]] std::vector<double> own_part(std::span<const double> all) const;

 private:
  BoundaryEquations(std::vector<BoundaryPart> parts, std::vector<std::uint32_t> ties);

  [[nodiscard]] Matrix column_of(std::span<const double> own) const;

  std::vector<std::uint32_t> ties_;
  std::vector<int> own_rows_;
  Matrix own_jacobian_;
  BoundaryLu factors_;
  BoundaryLu transposed_;
  std::vector<double> by_slack_;      ///< c.
  std::vector<double> loss_factors_;  ///< So scaled that their product with c is 1.
};

}  // namespace tieline::solver
