#pragma once

#include <cstdint>
#include <deque>

#include "base/ports.hpp"

namespace tieline::node {

/// An estimate of how fast a replica's link to the wide area is. It falls only when the link overflows, since a burst
/// that is over within a round trip says little about the speed. No I/O.
class Capacity {
 public:
  /// Totals over all connections.
  struct Reading {
    Instant at;
    std::int64_t delivered_bytes = 0;
    std::int64_t resent_bytes = 0;
    std::int64_t owed_bytes = 0;  ///< Handed to the kernel, and not delivered yet.
  };

  /// Readings should come several times in a `span` while anything is under way.
  void note(Reading reading, Duration span);
  [[nodiscard]] double bytes_per_s() const { return bytes_per_s_; }
  /// What may leave at once after a quiet spell, in the hope that the link is faster or that its buffer holds it.
  [[nodiscard]] double burst_bytes() const;

 private:
  void fall(const Reading& reading, Duration span);

  std::deque<Reading> readings_;
  double bytes_per_s_ = 3e6;
  double delivered_per_s_ = 0;  ///< The most since the last overflow, as is the next.
  std::int64_t most_owed_bytes_ = 0;
  Instant recovered_at_ = Instant::min();
  double burst_share_ = 1;
};

/// Tells the losses of a replica's own link, which strike its connections together, from those at one narrow or crowded
/// receiver. TCP slows that connection by itself.
class SharedLosses {
 public:
  /// The connection has sent bytes again. True if another has too, within `span`.
  bool note(const void* connection, Instant now, Duration span);

 private:
  const void* last_ = nullptr;
  Instant last_at_ = Instant::min();
  Instant other_at_ = Instant::min();
};

}  // namespace tieline::node
