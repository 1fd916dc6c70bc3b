#include "base/spare_threads.hpp"

#include <algorithm>
#include <atomic>
#include <exception>
#include <latch>
#include <memory>

#include "base/abandonment.hpp"

namespace tieline {
namespace {

thread_local SpareThreads* spare_threads = nullptr;

/// A helper that comes late finds no index left, and so never touches `work` or `wanted`.
struct Loop {
  Loop(int count, const std::function<void(int)>& work) : count(count), work(&work), unfinished(count) {}

  void help() {
    for (int index = next++; index < count; index = next++) {
      try {
        run_while_wanted(wanted, [&] { (*work)(index); });
      } catch (...) {
        if (!has_failed.exchange(true)) {
          failure = std::current_exception();
        }
      }
      unfinished.count_down();
    }
  }

  int count;
  const std::function<void(int)>* work;
  const std::atomic<bool>* wanted = wanted_here();
  std::atomic<int> next = 0;
  std::latch unfinished;
  std::atomic<bool> has_failed = false;
  std::exception_ptr failure;  ///< The first, which the loop's own thread throws once all have left `work`.
};

}  // namespace

void SpareThreads::serve_this_thread() {
  spare_threads = this;
}

void for_each_index(int count, const std::function<void(int)>& work, bool worth_sharing) {
  if (!worth_sharing || spare_threads == nullptr || count < 2) {
    for (int index = 0; index < count; ++index) {
      stop_if_abandoned();
      work(index);
    }
    return;
  }
  const auto loop = std::make_shared<Loop>(count, work);
  spare_threads->lend(count - 1, [loop] { loop->help(); });
  loop->help();
  loop->unfinished.wait();
  stop_if_abandoned();  // Indices may have been left out.
  if (loop->failure) {
    std::rethrow_exception(loop->failure);
  }
}

void for_each_block(int count, int size, const std::function<void(int first, int size)>& work) {
  for_each_index((count + size - 1) / size,
                 [&](int block) { work(block * size, std::min(size, count - block * size)); });
}

}  // namespace tieline
