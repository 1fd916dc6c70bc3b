#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>

#include "base/ports.hpp"

namespace tieline::node {

/// What operators are told of a replica's storage.
struct DiskOutlook {
  std::uint64_t free_bytes = 0;
  std::uint64_t size_bytes = 0;
  /// Until the disk is full, at the recent pace. Absent while it is not seen to fill.
  std::optional<double> left_s;
  bool lacks_inodes = false;  ///< Few are left, however many bytes are.
  bool fills_soon = false;
  bool archive_in_reach = true;
};

/// A file system is full when either its bytes or its inodes are used up.
struct Room {
  std::uint64_t free_bytes = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t free_inodes = 0;
  std::uint64_t inodes = 0;  ///< 0 where there is no such limit.
};

std::optional<Room> room_at(const std::filesystem::path& folder);

/// Follows the free room of a file system, whoever uses it up. Any thread may call.
class DiskForecast {
 public:
  /// Once for each snapshot, so that every span between samples holds whole snapshots.
  void sample(Instant now, const Room& room);
  [[nodiscard]] DiskOutlook outlook(Instant now, const Room& room) const;

 private:
  using Measure = std::uint64_t Room::*;

  struct Sample {
    Instant at;
    Room room;
  };

  [[nodiscard]] double loss_per_s(Instant now, Measure free) const;

  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
};

}  // namespace tieline::node
