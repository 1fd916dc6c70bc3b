#pragma once

// Follows a base case's curve in long steps. Between exchanges the driver traces its own area against the others'
// equivalents. Each exchange checks the point reached and renews the equivalents there, and only checked points count.

#include "solver/continuation/jobs.hpp"

namespace tieline::solver {

/// What a root is worth. upper_branch.hpp has the rule.
enum class Standing : std::uint8_t {
  untested,
  lower_branch,  ///< It is never published.
  implausible,   ///< No grid runs in such a state. A curve must lead to it, and no better be found.
  unregulated,   ///< No plant holds a voltage. It counts if no sound one is found.
  sound
};

/// What a search has found. For an outage, only closing_check.hpp makes a verdict of it.
struct Candidate {
  peer::Reason reason = peer::REASON_UNDETERMINED;
  /// The solution or, before a nose, the last state that held.
  CheckedPoint point;
  double margin = 0;
  std::vector<CenterId> folded;  ///< The other areas that met a nose of their own, or otherwise gave way.
  std::vector<CenterId> suspects;
  Standing standing = Standing::untested;

  /// A solution of the equations, with or without headroom.
  [[nodiscard]] bool is_root() const { return point && point->at.parameter == 1; }
  [[nodiscard]] bool is_sound() const { return standing == Standing::sound; }
};

using PointWatch = std::function<void(const CheckedPoint&)>;

/// At a point that meets the tolerance.
Candidate candidate_at_root(CheckedPoint point);

/// The curve goes forward from `start`, which is on it or, at a share of 1, near it. `watch` sees each point checked.
Task<Candidate> follow_curve(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance, PointWatch watch = {});

}  // namespace tieline::solver
