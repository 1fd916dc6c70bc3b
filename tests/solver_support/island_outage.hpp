#pragma once

// What the oracle finds in one island after an outage. It knows nothing of the verdict.

#include <memory>

#include "solver_support/exact_curve.hpp"

namespace tieline::solver::testing {

/// A verdict may pass over a turn of the curve that is no wider.
constexpr double narrow_turn_pu = 0.01;
/// A turn or the end of the headroom that is this near the whole outage may be taken to lie on either side of it.
constexpr double share_tolerance = 0.005;
constexpr double outage_tolerance_pu = 1e-4;

class IslandOutage {
 public:
  /// How a root is found: at the end of the curve with only narrow turns, with short turns and jumps, by Newton's
  /// method from the base case, or only round wide turns.
  enum class Way : std::uint8_t { curve, short_jumps, newton, wide_turns };

  struct Found {
    Root root;
    Way way;
  };

  /// Follows the curve to the whole outage or the first turn that is not narrow, by way of the share `waypoint`.
  IslandOutage(Island own, const CentralState& base, const OutageStart& start, double step_pu, double waypoint = 0);

  [[nodiscard]] bool is_complete() const { return end == Tracer::End::reached; }
  [[nodiscard]] bool has_stalled() const { return end == Tracer::End::stalled && share < 1 - share_tolerance; }
  /// Whether the outage leaves this island's voltages as they were.
  [[nodiscard]] bool is_unchanged() const;
  [[nodiscard]] bool has_event_at_end();
  /// Whether the headroom ends within `further` after `share`: at the slack's pace so far, or beyond a short turn.
  [[nodiscard]] bool runs_out_within(double further);
  [[nodiscard]] const Root& last_root();
  /// A chain of legal states keeps to one branch, so it is the upper one if either end is on that.
  [[nodiscard]] bool is_on_lower_branch();
  /// The ordinary roots of the whole outage, with or without headroom, the more direct first. The curve's own end
  /// need not be ordinary.
  [[nodiscard]] const std::vector<Found>& roots();
  /// The first of those with headroom, or null.
  [[nodiscard]] const Found* solution();
  /// Whether an ordinary root lies beyond the end of the headroom. This search is far longer than that of `roots`.
  [[nodiscard]] bool has_root_past_headroom();

  Island island;
  Tracer::End end;
  double share = 0;           ///< Where the curve is complete, turns or stalls.
  CentralState state;         ///< There.
  CentralState at_waypoint;   ///< Or `state`, if it does not get so far.
  std::vector<double> turns;  ///< Their shares, from the narrow ones to the last.
  double turn_width_pu = 0;   ///< Of the widest, as far as it has been followed.
  std::optional<double> headroom_end;

 private:
  void add_if_ordinary(Root root, Way way);
  void seek_past_turn();

  const CentralState& base_;
  std::unique_ptr<ExactCurve> curve_;
  Point last_point_;
  std::optional<Root> last_root_;
  std::optional<double> headroom_end_past_turn_;
  std::optional<bool> has_event_at_end_;
  std::optional<std::vector<Found>> roots_;
};

}  // namespace tieline::solver::testing
