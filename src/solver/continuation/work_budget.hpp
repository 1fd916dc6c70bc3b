#pragma once

// The work of hard outages is estimated from the sizes of their questions, so that no machine's speed plays a part.

#include <atomic>
#include <cstdint>

namespace tieline::solver {

struct Work {
  std::int64_t cpu_us = 0;  ///< Of the driver and the areas together.
  std::int64_t bytes = 0;   ///< Of questions and answers.
};

/// A sum to which several threads add.
struct SharedWork {
  std::atomic<std::int64_t> cpu_us = 0;
  std::atomic<std::int64_t> bytes = 0;

  void add(Work work) {
    cpu_us += work.cpu_us;
    bytes += work.bytes;
  }
  [[nodiscard]] bool is_within(Work most) const { return cpu_us <= most.cpu_us && bytes <= most.bytes; }
};

/// Of a search that has no end of its own.
struct Extent {
  std::int64_t buses = 0;  ///< Of the areas that move, summed over its questions.
  std::int64_t bytes = 0;
};

}  // namespace tieline::solver
