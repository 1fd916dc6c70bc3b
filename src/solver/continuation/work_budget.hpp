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

/// What one replica may spend on the hard outages of a snapshot. Their threads share it.
class SnapshotBudget {
 public:
  /// Long searches stop at the second, so that they cannot starve the outages that need few questions.
  SnapshotBudget(Work most, Work most_for_searches) : most_(most), most_for_searches_(most_for_searches) {}

  void spend(Work work, bool is_search) {
    all_.add(work);
    searches_.add(is_search ? work : Work{});
  }
  [[nodiscard]] bool allows(bool is_search) const {
    return all_.is_within(most_) && (!is_search || searches_.is_within(most_for_searches_));
  }

 private:
  Work most_;
  Work most_for_searches_;
  SharedWork all_;
  SharedWork searches_;
};

}  // namespace tieline::solver
