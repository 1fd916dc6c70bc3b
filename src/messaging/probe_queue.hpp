#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ports.hpp"

namespace tieline::messaging {

/// Holds a replica's probes of other centers to a fixed rate, however many replicas it waits for or suspects.
class ProbeQueue {
 public:
  struct Probe {
    ReplicaId to;
    std::vector<std::uint64_t> nonces;
  };

  /// Enough to ask every replica of a small federation at once.
  static constexpr int burst = 48;
  static constexpr int probes_per_allowance = 16;

  /// It joins the probe that already waits for that replica, if one does.
  void add(ReplicaId to, std::span<const std::uint64_t> nonces);
  /// The oldest, if the rate allows one now. Every second time those about calls go first, since work waits for them.
  std::optional<Probe> take(Instant now, Duration allowance);
  void clear();

 private:
  std::deque<ReplicaId> order_;
  std::map<ReplicaId, std::vector<std::uint64_t>> nonces_;
  bool is_turn_of_calls_ = true;
  double credit_ = burst;
  std::optional<Instant> credited_at_;
};

}  // namespace tieline::messaging
