#include "round/driver_windows.hpp"

#include "round/room.hpp"

namespace tieline::round {
namespace {

/// Hard outages go first, since their chains are the longest. But only they can be cut short, so after this part of the
/// time they wait for the fast path.
constexpr double share_of_the_head_start = 0.5;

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

void DriverWindows::drop(std::uint32_t batch) {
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
  for (; !waiting_batches_.empty() && std::ssize(on_fast_path_) < most_batches_ &&
         (on_fast_path_.empty() || has_room_for_more(1, 0));
       waiting_batches_.pop_front()) {
    on_fast_path_.insert(waiting_batches_.front());
    events_.start(waiting_batches_.front());
  }
  for (; !waiting_.empty() && std::ssize(hard_tasks_) < most_hard_tasks() && !holds_back_hard_tasks() &&
         (hard_tasks_.empty() || has_room_for_more(0, 1));
       waiting_.pop_front()) {
    hard_tasks_.insert(waiting_.front().batch);
    events_.conduct(waiting_.front().batch, std::move(waiting_.front().driver), true);
  }
}

}  // namespace tieline::round
