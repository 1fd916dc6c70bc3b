#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "base/ports.hpp"
#include "store/database.hpp"

namespace tieline::store {

/// Checks a whole database on a thread of its own, beside the connections that use it: after `delay`, and ever after.
class Patrol {
 public:
  static constexpr Duration interval = std::chrono::hours(24);

  /// Is called on the patrol's thread.
  using Alarm = std::function<void(const Damaged&)>;

  Patrol(std::filesystem::path file, Duration delay, Alarm alarm);

 private:
  std::jthread thread_;
};

}  // namespace tieline::store
