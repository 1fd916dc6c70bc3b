#include "round/driver_windows.hpp"

#include <algorithm>
#include <limits>

#include "round/room.hpp"

namespace tieline::round {
namespace {

/// Hard outages go first, since their chains are the longest. But only they can be cut short, so after this part of the
/// time they wait for the fast path.
constexpr double share_of_the_head_start = 0.5;
/// Its outages hold the answers to all their questions, until each reaches its bound on bytes.
constexpr double most_bytes_of_a_hard_task = 1 << 30;
constexpr Duration memory_period = std::chrono::milliseconds(20);

}  // namespace

DriverWindows::~DriverWindows() {  // NOLINT(bugprone-exception-escape): only for want of memory.
  if (!waiting_.empty()) {
    host_.discard(std::move(waiting_));
  }
}

void DriverWindows::add(std::uint32_t batch) {
  waiting_batches_.push_back(batch);
  start_waiting();
}

bool DriverWindows::stepped(std::uint32_t batch, bool is_hard_task, solver::Step& step) {
  const bool has_ended = step.questions.empty();
  if (has_ended && is_hard_task) {
    hard_tasks_.erase(hard_tasks_.find(batch));
  }
  bool leaves_fast_path = has_ended && !is_hard_task;
  for (auto& task : step.hard_tasks) {
    if (task->is_fast_path() && std::exchange(leaves_fast_path, false)) {
      events_.conduct(batch, std::move(task), false);
      continue;
    }
    host_.outbox.count("hard_outage");
    waiting_.push_back({batch, std::move(task)});
    if (std::ssize(hard_tasks_) + std::ssize(waiting_) > most_hard_tasks()) {
      host_.outbox.count("hard_outage_waited");
    }
  }
  if (leaves_fast_path) {
    on_fast_path_.erase(batch);
  }
  start_waiting();
  return leaves_fast_path;
}

void DriverWindows::take_turn(std::uint32_t batch, Task next_step) {
  held_.push_front({batch, std::move(next_step)});
  release_held();
  if (!held_.empty()) {
    host_.outbox.count("hard_outage_held");
  }
}

// No size of the network tells how long its searches will be. So this goes by what they have taken: half of what was
// free.
bool DriverWindows::is_memory_short() {
  if (const Instant now = host_.runtime.now(); host_.spare_bytes && now - memory_period >= memory_read_at_) {
    memory_read_at_ = now;
    const double spare_bytes = host_.spare_bytes(std::numeric_limits<double>::infinity());
    first_spare_bytes_ = first_spare_bytes_.value_or(spare_bytes);
    was_memory_short_ = spare_bytes < std::min(*first_spare_bytes_ / 2, most_bytes_of_a_hard_task);
  }
  return was_memory_short_;
}

// The last to come goes on, so one task runs to its end, and frees its memory for the next.
void DriverWindows::release_held() {
  while (!held_.empty() && (held_.size() >= hard_tasks_.size() || !is_memory_short())) {
    const Task next_step = std::move(held_.front().next_step);
    held_.pop_front();
    next_step();
  }
}

void DriverWindows::drop(std::uint32_t batch) {
  std::erase_if(held_, [batch](const Held& held) { return held.batch == batch; });
  on_fast_path_.erase(batch);
  hard_tasks_.erase(batch);
  std::erase(waiting_batches_, batch);
  std::erase_if(waiting_, [batch](const HardTask& hard_task) { return hard_task.batch == batch; });
  start_waiting();
}

bool DriverWindows::holds_back_hard_tasks() const {
  return host_.runtime.now() - began_at_ > share_of_the_head_start * (deadline_ - began_at_) && !on_fast_path_.empty();
}

int DriverWindows::most_hard_tasks() const {
  const bool is_idle = host_.peers.reaches_far() && host_.runtime.load() < 1;
  return is_idle ? far_hard_task_window : hard_task_window * windows_at(host_, host_.self.center);
}

bool DriverWindows::has_room_for_more(int batches, int hard_tasks) const {
  return has_room_for(
      {static_cast<int>(on_fast_path_.size()) + batches, static_cast<int>(hard_tasks_.size()) + hard_tasks}, host_);
}

void DriverWindows::start_waiting() {
  release_held();
  for (; !waiting_batches_.empty() && std::ssize(on_fast_path_) < most_batches_ &&
         (on_fast_path_.empty() || has_room_for_more(1, 0));
       waiting_batches_.pop_front()) {
    on_fast_path_.insert(waiting_batches_.front());
    events_.start(waiting_batches_.front());
  }
  for (; !waiting_.empty() && std::ssize(hard_tasks_) < most_hard_tasks() && !holds_back_hard_tasks() &&
         (hard_tasks_.empty() || (has_room_for_more(0, 1) && !is_memory_short()));
       waiting_.pop_front()) {
    hard_tasks_.insert(waiting_.front().batch);
    events_.conduct(waiting_.front().batch, std::move(waiting_.front().driver), true);
  }
}

}  // namespace tieline::round
