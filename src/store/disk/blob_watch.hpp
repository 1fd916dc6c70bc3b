#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/ports.hpp"

namespace tieline::store {

/// Notices when somebody else takes or adds a blob's file, however slowly and whatever they leave.
///
/// For each folder it keeps the sum of the names that should be there, and compares that with a listing whenever the
/// folder's time has changed. A sum needs no memory for each file, and does not say which has gone: the rows do.
class BlobWatch {
 public:
  /// The files that are there now are taken as right.
  explicit BlobWatch(std::filesystem::path folder);

  /// Runs a write or an erasure of this replica's own. `change` gives the number of files that it has added: 1, 0 or
  /// -1.
  void expect(const Digest& digest, const std::function<int()>& change);
  /// Rises whenever a folder is not as expected. Any thread may ask.
  [[nodiscard]] std::uint64_t surprises() const { return surprises_; }

 private:
  struct Group {
    std::optional<std::uint64_t> sum;  ///< Unknown until a listing succeeds.
    std::uint64_t changes_begun = 0;
    std::uint64_t changes_ended = 0;
  };

  /// False if the listing has failed, or has met one of this replica's own changes.
  bool compare(int group);
  void keep_watching(const std::stop_token& stop);

  std::filesystem::path folder_;
  std::mutex mutex_;
  std::array<Group, Disk::blob_groups> groups_;
  std::atomic<std::uint64_t> surprises_ = 0;
  std::jthread thread_;
};

}  // namespace tieline::store
