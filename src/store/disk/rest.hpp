#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/ports.hpp"

namespace tieline::store {

/// Sleeps between the passes of a background thread. False if it was stopped.
inline bool rest(const std::stop_token& stop, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace tieline::store
