#pragma once

#include <memory>
#include <vector>

#include "base/ports.hpp"
#include "proto/solve.pb.h"

namespace tieline::round {

/// What the drivers of one batch have finished so far.
class BatchResults {
 public:
  using Parts = std::vector<std::shared_ptr<const peer::Manifest>>;

  struct Merged {
    peer::Manifest manifest;
    std::vector<std::uint64_t> hard;  ///< The keys of those that took the general path, the longest first.
  };

  void add(std::shared_ptr<const peer::Manifest> part) { parts_.push_back(std::move(part)); }
  /// From a hard task that has run for so long.
  void add_hard(std::shared_ptr<const peer::Manifest> part, Duration took) {
    hard_parts_.push_back({std::move(part), took});
  }
  [[nodiscard]] std::size_t part_count() const { return parts_.size() + hard_parts_.size(); }
  /// Once the fast path has ended. An outage that was begun early may have two results, and the fast path's stands.
  [[nodiscard]] Merged merge() const;

 private:
  struct HardPart {
    std::shared_ptr<const peer::Manifest> manifest;
    Duration took{};
  };

  Parts parts_;
  std::vector<HardPart> hard_parts_;
};

}  // namespace tieline::round
