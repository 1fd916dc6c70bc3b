#include "simulation/machine.hpp"

#include <chrono>
#include <utility>

#include "simulation/world.hpp"

namespace tieline::simulation {

using namespace std::chrono_literals;

Machine::Machine(World& world, ReplicaId id) : world_(world), id_(id), disk_(world, *this), processor_(world) {}

void Machine::start() {
  if (up_) {
    return;
  }
  up_ = true;
  ++life_;
  // A monotonic clock means nothing on another machine, or after a restart.
  clock_offset_ = world_.random().between(1s, 1000h) - world_.elapsed();
  if (program_) {
    running_ = program_();
  }
}

void Machine::crash() {
  if (!up_) {
    return;
  }
  up_ = false;
  paused_ = false;
  ++life_;
  held_.clear();
  processor_.reset();
  running_.reset();
  disk_.lose_power();
  world_.count("crash");
}

void Machine::restart() {
  crash();
  start();
}

void Machine::resume() {
  paused_ = false;
  while (!paused_ && !held_.empty()) {
    Task task = std::move(held_.front());
    held_.pop_front();
    run(std::move(task));
  }
}

void Machine::run(Task task) {
  if (up_ && !paused_ && world_.conditions().cores) {
    processor_.run([this, task = std::move(task)]() mutable { run_unless_paused(std::move(task)); });
  } else {
    run_unless_paused(std::move(task));
  }
}

void Machine::run_unless_paused(Task task) {
  if (paused_) {
    held_.push_back(std::move(task));
  } else if (up_) {
    task();
  }
}

Instant Machine::now() const {
  return Instant(world_.elapsed() + clock_offset_);
}

WallTime Machine::wall_time() const {
  constexpr std::chrono::sys_days beginning = 2030y / 1 / 1;
  return beginning + world_.elapsed() + wall_offset_;
}

std::uint64_t Machine::random() {
  return rigged_ ? *std::exchange(rigged_, std::nullopt) : world_.random().next();
}

void Machine::after(Duration delay, Task task) {
  world_.after(delay, [this, life = life_, task = std::move(task)]() mutable {
    if (life == life_) {
      run(std::move(task));
    }
  });
}

double Machine::load() const {
  return world_.conditions().load;
}

void Machine::compute(Urgency urgency, Task work, Task done) {
  const Duration delay = world_.conditions().compute.draw(world_.random());
  if (world_.conditions().cores) {
    processor_.compute(urgency, delay, [this, work = std::move(work), done = std::move(done)]() mutable {
      work();
      after({}, std::move(done));
    });
    return;
  }
  // Two steps, so that other events fall between the work and its completion, as they do with real threads.
  after(delay / 2, [this, delay, work = std::move(work), done = std::move(done)]() mutable {
    work();
    after(delay / 2, std::move(done));
  });
}

}  // namespace tieline::simulation
