#include "base/spare_threads.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <exception>
#include <latch>
#include <memory>

#include "base/abandonment.hpp"

namespace tieline {
namespace {

/// Asking takes a system call.
constexpr std::chrono::milliseconds asking_gap(1);

thread_local SpareThreads* spare_threads = nullptr;

/// A helper that comes late finds no index left, and so never touches `work` or `wanted`.
struct Loop {
  Loop(int count, const std::function<void(int)>& work) : count(count), work(&work), unfinished(count) {}

  /// False if none was left.
  bool take_one() {
    const int index = next++;
    if (index >= count) {
      return false;
    }
    try {
      run_while_wanted(wanted, [&] { (*work)(index); });
    } catch (...) {
      if (!has_failed.exchange(true)) {
        failure = std::current_exception();
      }
    }
    unfinished.count_down();
    return true;
  }

  void help() {
    while (take_one()) {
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
  // A snapshot's last loops began while all cores were busy, so a loop keeps asking.
  auto ask_at = std::chrono::steady_clock::time_point::min();
  for (bool goes_on = true; goes_on; goes_on = loop->take_one()) {
    const int spare = count - loop->next - 1;
    if (const auto now = std::chrono::steady_clock::now(); spare > 0 && now >= ask_at) {
      ask_at = now + asking_gap;
      spare_threads->lend(spare, [loop] { loop->help(); });
    }
  }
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
