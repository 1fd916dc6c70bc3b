#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "base/ports.hpp"

namespace tieline::node {

/// The time of day by most replicas' clocks, so that one wrong clock changes nothing. Any thread may use it.
///
/// A peer's reading was taken between a question and its answer, so it places the peer's clock within an interval. The
/// interval is kept against this machine's monotonic clock, and holds when the machine's own wall clock jumps.
class AgreedClock {
 public:
  /// This machine's two clocks at one moment.
  struct Local {
    Instant monotonic = std::chrono::steady_clock::now();
    WallTime wall = std::chrono::system_clock::now();
  };

  void set_center(const Center& center);
  void note(ReplicaId peer, WallTime reading, Instant asked, Instant answered);
  void note_disconnected(ReplicaId peer);

  /// The median of the federation's clocks, or the time that a majority of this center's have reached, if that is
  /// later. Doubt is settled towards the later time, which understates no age and refuses no true measurement.
  [[nodiscard]] WallTime now(const Local& local) const;
  /// The least by which this machine's clock is ahead of the federation's median. Negative if it is behind.
  [[nodiscard]] Duration offset(const Local& local) const;
  [[nodiscard]] std::optional<std::string> warning(const Local& local) const;

 private:
  /// A clock minus a reference.
  struct Interval {
    Duration low{};
    Duration high{};
  };
  struct Peer {
    Interval to_monotonic;
    bool connected = true;
  };

  /// Against this machine's wall clock, which is among them: the clocks of `center`, or of all. A peer that is no
  /// longer connected counts as no earlier than `presumed`, and without that not at all.
  [[nodiscard]] std::vector<Interval> clocks(const Local& local, std::optional<CenterId> center,
                                             std::optional<Interval> presumed) const;
  /// Bounds on the clock that is at `rank`, counting from the earliest.
  static Interval ranked(std::vector<Interval> clocks, std::size_t rank);
  [[nodiscard]] Interval median(const Local& local) const;

  mutable std::mutex mutex_;
  Center center_{.replicas = 1};
  std::map<ReplicaId, Peer> peers_;
};

}  // namespace tieline::node
