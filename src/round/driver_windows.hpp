#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "round/solve_host.hpp"

namespace tieline::round {

/// The batches that are under way at one replica: enough to keep it busy across wide-area round trips, and few enough
/// to bound memory.
inline constexpr int batch_window = 6;
/// Where no peer is far, a long list's window follows the load between these two. More would only take memory, and the
/// largest center must be able to fill a machine alone, also without one of its replicas.
inline constexpr int least_batch_window = 2;
inline constexpr int widest_batch_window = 12;
/// Across a wide area a long list's batches may all be waiting for one busy center. So its window grows up to this
/// while cores are idle.
inline constexpr int far_batch_window = 16;
/// The same for the hard-outage tasks that a replica conducts. Each has one question open at each center, so this also
/// bounds the bytes in flight, and the work that one owner can queue at the others.
inline constexpr int hard_task_window = 8;
/// Across a wide area they mostly wait for round trips, so more are let in while cores are idle.
inline constexpr int far_hard_task_window = 32;

/// A worker that keeps all batches has the windows of all its center's replicas.
inline int windows_at(const SolveHost& host, CenterId center) {
  const bool may_keep_all =
      host.has_one_worker(center) && (center != host.self.center || !host.liveness.divides_batches());
  return may_keep_all ? static_cast<int>(host.membership.at(center).replicas) : 1;
}

/// Says when an owner's batches start at this replica, and the hard tasks that they hand on, in a snapshot or a study.
/// One of each kind is always let in, so a want of memory costs only time.
class DriverWindows {
 public:
  struct Events {
    std::function<void(std::uint32_t batch)> start;
    std::function<void(std::uint32_t batch, std::shared_ptr<solver::SolveDriver>, bool is_hard_task)> conduct;
  };

  DriverWindows(SolveHost& host, Instant deadline, int most_batches, Events events)
      : host_(host), deadline_(deadline), most_batches_(most_batches), events_(std::move(events)) {}
  DriverWindows(const DriverWindows&) = delete;
  DriverWindows& operator=(const DriverWindows&) = delete;
  ~DriverWindows();

  void add(std::uint32_t batch);
  /// Takes the step's hard tasks. True if only such tasks are left of the batch from now on.
  bool stepped(std::uint32_t batch, bool is_hard_task, solver::Step& step);
  /// A hard task of that batch has its answers. While memory is short, only one takes its `next_step`.
  void take_turn(std::uint32_t batch, Task next_step);
  /// Its drivers have been stopped.
  void drop(std::uint32_t batch);
  /// Nothing runs, and so nothing waits.
  [[nodiscard]] bool is_empty() const { return on_fast_path_.empty() && hard_tasks_.empty(); }

 private:
  struct HardTask {
    std::uint32_t batch = 0;
    std::shared_ptr<solver::SolveDriver> driver;
  };

  struct Held {
    std::uint32_t batch = 0;
    Task next_step;
  };

  [[nodiscard]] bool is_memory_short();
  void release_held();
  [[nodiscard]] bool holds_back_hard_tasks() const;
  [[nodiscard]] int most_hard_tasks() const;
  [[nodiscard]] bool has_room_for_more(int batches, int hard_tasks) const;
  void start_waiting();

  SolveHost& host_;
  Instant began_at_ = host_.runtime.now();
  Instant deadline_;
  int most_batches_;
  Events events_;
  std::deque<std::uint32_t> waiting_batches_;
  std::deque<HardTask> waiting_;
  std::set<std::uint32_t> on_fast_path_;
  std::multiset<std::uint32_t> hard_tasks_;  ///< The batch of each that runs.
  std::deque<Held> held_;                    ///< Those of them that wait for memory.
  Instant memory_read_at_ = Instant::min();
  std::optional<double> first_spare_bytes_;
  bool was_memory_short_ = false;
};

}  // namespace tieline::round
