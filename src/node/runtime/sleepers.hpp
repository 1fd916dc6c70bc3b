#pragma once

#include <semaphore.h>

#include <mutex>
#include <vector>

namespace tieline::node {

/// Threads that wait for work, all under one mutex. Unlike with a condition variable, waking one never waits: the C
/// library's does until those that it woke earlier have had a core, which on a full machine takes tens of milliseconds.
/// And the last to fall asleep wakes first, since its caches are warm.
class Sleepers {
 public:
  [[nodiscard]] int count() const { return static_cast<int>(asleep_.size()); }
  /// Holds `lock` again when it returns.
  void sleep(std::unique_lock<std::mutex>& lock);
  /// Releases `lock` first, so that they do not wake to find it taken.
  void wake(int most, std::unique_lock<std::mutex>& lock);

 private:
  std::vector<sem_t*> asleep_;
};

}  // namespace tieline::node
