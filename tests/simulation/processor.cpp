#include "simulation/processor.hpp"

#include <utility>

#include "simulation/world.hpp"

namespace tieline::simulation {

Duration Processor::time_for(Duration work, bool shared) const {
  const auto cores = world_.conditions().cores;
  return cores ? std::chrono::round<Duration>(work / std::min(1.0, *cores / (shared ? 2 : 1))) : Duration();
}

void Processor::run(Task task) {
  tasks_.push_back(std::move(task));
  if (!running_) {
    run_next();
  }
}

Duration Processor::spend(Duration work) {
  return running_ ? spent_ += time_for(work, computing_) : Duration();
}

void Processor::run_next() {
  running_ = !tasks_.empty();
  if (!running_) {
    return;
  }
  const Task task = std::move(tasks_.front());
  tasks_.pop_front();
  const std::uint64_t resets = resets_;
  spent_ = time_for(task_cost, computing_);
  task();
  world_.after(spent_, [this, resets] {
    if (resets == resets_) {
      run_next();
    }
  });
}

void Processor::compute(Urgency urgency, Duration work, Task done) {
  jobs_.emplace(urgency, Job{work, std::move(done)});
  if (!computing_) {
    compute_next();
  }
}

void Processor::compute_next() {
  computing_ = !jobs_.empty();
  if (!computing_) {
    return;
  }
  Job job = std::move(jobs_.extract(jobs_.begin()).mapped());
  world_.after(time_for(job.work, !tasks_.empty()), [this, resets = resets_, done = std::move(job.done)] {
    if (resets == resets_) {
      done();
      compute_next();
    }
  });
}

void Processor::reset() {
  ++resets_;
  tasks_.clear();
  jobs_.clear();
  running_ = computing_ = false;
}

}  // namespace tieline::simulation
