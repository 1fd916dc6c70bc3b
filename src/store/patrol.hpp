#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "base/ports.hpp"
#include "store/database.hpp"

namespace tieline::store {

/// Checks a whole database after each `interval`, on a thread of its own, beside the connections that use it.
class Patrol {
 public:
  /// Is called on the patrol's thread.
  using Alarm = std::function<void(const Damaged&)>;

  Patrol(std::filesystem::path file, Alarm alarm, Duration interval);

 private:
  std::jthread thread_;
};

}  // namespace tieline::store
