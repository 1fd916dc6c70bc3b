#pragma once

// A snapshot's clock runs while it waits for its turn. If one that could no longer finish kept the turn, it would leave
// its successor as little time, and a steady overload would publish nothing.

#include <cstdint>
#include <optional>

#include "base/federation.hpp"
#include "base/ports.hpp"

namespace tieline::round {

/// What one replica has seen of the turns of snapshots, and of how long a solve takes.
class Pace {
 public:
  enum class Ending : std::uint8_t { published, superseded, refused };

  void begin(SnapshotId snapshot, Instant now, Instant deadline);
  /// That one is complete, and so is any lower that will get a turn.
  void keeps_waiting(SnapshotId highest) { waiting_ = highest; }
  /// Of the one that has the turn. Only the first call counts.
  void ended(Instant now, Ending ending);
  /// The one that has the turn waited for it, and began with less time than a solve takes. One that began at once is
  /// never doomed, nor is one that took the place of another, so some are always solved to their end.
  [[nodiscard]] bool is_doomed() const { return turn_ && turn_->is_doomed; }

 private:
  struct Turn {
    Instant began_at;
    Instant deadline;
    bool is_doomed = false;
  };

  std::optional<Turn> turn_;
  SnapshotId waiting_{};
  /// What the last solution took, or more if a later solve ran out of time after that.
  Duration solve_{};
};

}  // namespace tieline::round
