#pragma once

// Follows the curve of the whole island. Between exchanges the conductor traces its own area against the others'
// equivalents. Each exchange checks the point reached and renews the equivalents there, and only checked points decide
// a verdict.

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

struct Verdict {
  peer::Reason reason = peer::REASON_UNDETERMINED;
  /// The solution or, before a nose, the last state that held.
  CheckedPoint point;
  double margin = 0;
  CheckedPoint furthest;         ///< The last point on the curve that leads forward.
  CheckedPoint latest;           ///< The last that was not past a nose.
  std::vector<CenterId> folded;  ///< The other areas that met a nose of their own on the way.
  std::vector<CenterId> suspects;
  bool has_strayed = false;   ///< Some point on the way lay past a fold, or behind the start.
  int exchanges = 0;          ///< That the curve has taken.
  bool has_met_nose = false;  ///< With headroom to spare, even if that did not come to count as a collapse.
  bool is_nose_far = false;   ///< The steps have ended at a voltage too low to follow, well before any nose.
  Standing standing = Standing::untested;

  /// Of a collapse, whose margin then claims little more than that state shows. Without one, nothing was shown.
  void set_last_state(CheckedPoint last);
  /// The other areas have kept their states at that point.
  [[nodiscard]] bool is_concluded() const;
  /// A solution of the equations, with or without headroom.
  [[nodiscard]] bool is_root() const { return point && point->at.parameter == 1; }
  /// Whether a root without headroom, found off the curve, may give the verdict. A nose may have come first.
  [[nodiscard]] bool admits_shortfall() const { return reason == peer::REASON_UNDETERMINED && !has_met_nose; }
  [[nodiscard]] bool is_sound() const { return standing == Standing::sound; }
};

/// At a point that meets the tolerance.
Verdict verdict_at_root(CheckedPoint point);

/// The curve goes forward from `start`, which is on it or, at a share of 1, near it. Once it has stalled, the
/// `fallback` runs beside it, and the first solution counts. No step goes further in the share than `widest_share`, and
/// if that is under 1 it gives up once it has strayed.
Task<Verdict> follow_curve(Coordinator& coordinator, CheckedPoint start, Tolerance tolerance,
                           Job<Verdict> fallback = {}, double widest_share = 1);

}  // namespace tieline::solver
