#pragma once

#include <cstdint>
#include <deque>

#include "base/ports.hpp"

namespace tieline::node {

/// An estimate of how fast a replica's link to the wide area is: the most that it has delivered in a short span, since
/// it last overflowed. No I/O.
class Capacity {
 public:
  /// Totals over all connections.
  struct Reading {
    Instant at;
    std::int64_t delivered_bytes = 0;
    std::int64_t resent_bytes = 0;
  };

  /// Readings should come several times in a `span` while anything is under way.
  void note(Reading reading, Duration span);
  [[nodiscard]] double bytes_per_s() const { return bytes_per_s_; }

 private:
  std::deque<Reading> readings_;
  double bytes_per_s_ = 1e6;
};

}  // namespace tieline::node
