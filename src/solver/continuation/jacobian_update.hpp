#pragma once

// An outage changes an area's Jacobian J in a few directions that matter: those of the last steps, along which the next
// ones mostly go, and those in which Z (J - J_known) is large, where Z turns mismatches at its X-nodes into steps. So
// the area sends these directions V and their products (J - J_known) V, in place of the whole matrix.

#include <memory>

#include "proto/solve.pb.h"
#include "solver/area/known_jacobian.hpp"
#include "solver/area/reduced_area.hpp"

namespace tieline::solver {

/// U V^T, with a row for each of U's and V's columns.
struct LowRank {
  Matrix flows;
  Matrix directions;
};

/// For an area whose Jacobian has `size` rows.
LowRank unpack(const peer::JacobianUpdate& update, int size);

enum class Precision : std::uint8_t {
  rough,  ///< An update will do.
  close,  ///< Whole and rounded, once it has moved.
  fine,   ///< The same, to more bits.
  exact   ///< Whole.
};

/// What the next update along a path is built on.
struct UpdateHistory {
  using Vectors = std::vector<std::vector<double>>;

  std::vector<std::shared_ptr<const std::vector<double>>> steps;  ///< Of the X-nodes, the last one first.
  std::shared_ptr<const void> searched;  ///< Marks the Jacobian whose large directions were last searched for.
  Vectors directions;                    ///< Of the last update.

  void note_step(std::span<const double> from, std::vector<double> to);
};

/// Gives what the driver is to hold whole, and adds any update of that to `answer`.
std::shared_ptr<const KnownJacobian> tell_jacobian(const ReducedArea& area, std::shared_ptr<const KnownJacobian> known,
                                                   UpdateHistory& history, Precision precision,
                                                   peer::PathAnswer& answer);

}  // namespace tieline::solver
