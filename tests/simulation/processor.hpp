#pragma once

#include <deque>
#include <map>

#include "base/ports.hpp"

namespace tieline::simulation {

class World;

/// What the protocol thread of a real replica spends on a whole core, with TLS and the kernel.
inline constexpr Duration task_cost = std::chrono::microseconds(10);
/// At each end.
constexpr Duration message_cost(std::int64_t bytes) {
  return std::chrono::microseconds(30) + bytes * std::chrono::nanoseconds(3);
}

/// One life's share of a core. The protocol thread and one worker take their tasks in turn, and each runs at half
/// speed while the other is busy. A task's effects come at its start, and its cost delays the next.
class Processor {
 public:
  explicit Processor(World& world) : world_(world) {}

  /// Runs `task` on the protocol thread, behind all that waits.
  void run(Task task);
  /// Charges the running task for `work`, which is measured on a whole core. Gives its time so far.
  Duration spend(Duration work);
  /// Calls `done` once the worker has put in `work`.
  void compute(Urgency urgency, Duration work, Task done);
  /// Forgets all that runs or waits.
  void reset();

 private:
  struct Job {
    Duration work{};
    Task done;
  };

  [[nodiscard]] Duration time_for(Duration work, bool shared) const;
  void run_next();
  void compute_next();

  World& world_;
  std::deque<Task> tasks_;
  std::multimap<Urgency, Job> jobs_;
  Duration spent_{};
  bool running_ = false;
  bool computing_ = false;
  std::uint64_t resets_ = 0;
};

}  // namespace tieline::simulation
