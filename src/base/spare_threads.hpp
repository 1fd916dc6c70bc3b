#pragma once

// Lets one long computation use the threads that have nothing else to do. Its result never depends on whether any came.

#include <functional>

namespace tieline {

class SpareThreads {
 public:
  virtual ~SpareThreads() = default;
  /// Has up to `most` idle threads call `help`, soon or late.
  virtual void lend(int most, const std::function<void()>& help) = 0;

  /// They serve the calling thread from now on, and must outlive it. A thread starts with none.
  void serve_this_thread();
};

/// Calls `work` for each index below `count`, in any order, here and on any spare threads. Waking one takes about as
/// long as a million multiplications, so only calls that do several times that are `worth_sharing`.
void for_each_index(int count, const std::function<void(int)>& work, bool worth_sharing = true);
/// The same for blocks of at most `size` indices.
void for_each_block(int count, int size, const std::function<void(int first, int size)>& work);

}  // namespace tieline
