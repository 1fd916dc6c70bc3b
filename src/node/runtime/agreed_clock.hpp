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

  /// A clock minus a reference.
  struct Interval {
    Duration low{};
    Duration high{};
  };

  /// The federation has so many `replicas` in all.
  void set_center(const Center& center, std::size_t replicas);
  /// The reading may be that of a hub, which knows the peer's clock to be `ahead` of its own.
  void note(ReplicaId peer, WallTime reading, Instant asked, Instant answered, Interval ahead = {{}, {}});
  void note_disconnected(ReplicaId peer);

  /// The median of the federation's clocks, or the time that a majority of this center's have reached, if that is
  /// later. Doubt is settled towards the later time, which understates no age and refuses no true measurement.
  [[nodiscard]] WallTime now(const Local& local) const;
  /// The time that both this machine's clock and those of most of the federation's replicas are known to have reached.
  [[nodiscard]] WallTime surely_past(const Local& local) const;
  /// By how much a peer's clock is ahead of this machine's. Nothing unless it has been read since it last connected.
  [[nodiscard]] std::optional<Interval> ahead(ReplicaId peer, const Local& local) const;
  /// The least by which this machine's clock is ahead of the federation's median. Negative if it is behind.
  [[nodiscard]] Duration offset(const Local& local) const;
  [[nodiscard]] std::optional<std::string> warning(const Local& local) const;

 private:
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
  std::size_t replicas_ = 1;
  std::map<ReplicaId, Peer> peers_;
};

}  // namespace tieline::node
