#pragma once

#include <chrono>
#include <optional>

#include "base/ports.hpp"

namespace tieline::messaging {

/// How overloaded this replica and those around it are. Overload makes replies late just as a failure does, and a
/// replica that is wrongly taken for silent has its work done twice. So waits grow with the delays that turned out to
/// be harmless, and shrink again while there is work and none is seen.
class Strain {
 public:
  /// Covers the scheduling of a protocol thread on a busy machine.
  static constexpr Duration least_allowance = std::chrono::milliseconds(80);
  /// A tick that comes this much too late shows that this replica itself did not run.
  static constexpr Duration tick_slack = std::chrono::milliseconds(30);

  explicit Strain(Duration deadline);

  /// What a reply may take beyond its round trip.
  [[nodiscard]] Duration allowance() const { return allowance_; }
  /// A wait that suits an idle federation, grown like the allowance.
  [[nodiscard]] Duration stretched(Duration wait) const;
  /// This replica's own ticks have been late not long ago.
  [[nodiscard]] bool held_up() const { return calm_ticks_needed_ > 0; }
  /// Most of them are, and not because it had much to do.
  [[nodiscard]] bool runs_in_fits() const { return runs_in_fits_; }
  /// The share of its time that it loses so, over many ticks.
  [[nodiscard]] double fitful_share() const { return fitful_share_; }

  /// Its longest stall, which counts for less as time passes.
  [[nodiscard]] Duration recent_stall(Instant now) const;

  /// The allowance fades no further than this.
  void set_floor(Duration floor);
  [[nodiscard]] Duration floor() const { return floor_; }
  /// `stalled` is how late the tick is, if that is much. For `idle` of that time nothing else ran either.
  void tick(Instant now, Duration period, Duration stalled, Duration idle);
  /// A reply came so late that it nearly or wholly used up the patience: from a replica that may have been paused,
  /// or from one of another center whose siblings saw nothing wrong.
  void note_late_replica(Instant now, Duration delay);
  void note_late_link(CenterId to, Duration delay);
  /// For a delay that is known to come from overload.
  void allow_for(Duration delay);

 private:
  Duration most_allowance_;
  Duration floor_ = least_allowance;
  Duration allowance_ = least_allowance;
  /// When the first delay of the latest spell ended. All that began before then belong to that spell.
  Instant spell_seen_at_ = Instant::min();
  bool spell_recurs_ = false;
  Duration stall_{};
  Instant stalled_at_{};
  std::optional<CenterId> last_late_;
  int calm_ticks_needed_ = 0;
  int stall_score_ = 0;
  bool runs_in_fits_ = false;
  double fitful_share_ = 0;
};

}  // namespace tieline::messaging
