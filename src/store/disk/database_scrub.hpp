#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "base/ports.hpp"
#include "store/disk/database.hpp"

namespace tieline::store {

/// Checks a whole database after each `interval`, on a thread of its own, beside the connections that use it.
class DatabaseScrub {
 public:
  /// Is called on the database scrub's thread.
  using Alarm = std::function<void(const Damaged&)>;

  DatabaseScrub(std::filesystem::path file, Alarm alarm, Duration interval);

 private:
  std::jthread thread_;
};

}  // namespace tieline::store
