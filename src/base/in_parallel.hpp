#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace tieline {

/// Gives `work(index)` for each index below `count`, computed on threads of its own. For commands, whose work mostly
/// waits for the disk, so there are more threads than a small machine has cores.
template <typename Work>
auto in_parallel(std::size_t count, const Work& work) {
  constexpr std::size_t most_threads = 16;
  std::vector<decltype(work(count))> results(count);
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> threads(std::min(count, most_threads));
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < count; index = next++) {
        results[index] = work(index);
      }
    });
  }
  std::ranges::for_each(threads, &std::future<void>::get);
  return results;
}

}  // namespace tieline
