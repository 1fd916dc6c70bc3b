#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/ports.hpp"
#include "simulation/disk.hpp"
#include "simulation/processor.hpp"

namespace tieline::simulation {

class World;

/// One replica's computer. It outlives the programs that run on it, and is their Runtime.
class Machine final : public Runtime {
 public:
  /// Builds all that runs in one life. A crash destroys it.
  using Program = std::function<std::shared_ptr<void>()>;

  Machine(World& world, ReplicaId id);

  [[nodiscard]] ReplicaId id() const { return id_; }
  SimulatedDisk& disk() { return disk_; }

  void install(Program program) { program_ = std::move(program); }
  /// Does nothing if it is up.
  void start();
  /// A power cut: no timer or callback of this life runs, and unsynced writes may be lost.
  /// Call it from the test or from World::after, never from inside the program that it destroys.
  void crash();
  void restart();
  /// Timers, messages and callbacks wait until `resume`, while the clock and the disk run on.
  void pause() { paused_ = up_; }
  void resume();
  /// For a paused machine: it has slept for this long, so `now` has stood still.
  void have_slept(Duration time) {
    clock_offset_ -= time;
    slept_ += time;
  }
  void jump_wall_clock(Duration by) { wall_offset_ += by; }
  /// Fixes the next draw of `random`, to plant a bug or script a race.
  void rig_next_random(std::uint64_t value) { rigged_ = value; }

  /// True while paused too.
  [[nodiscard]] bool up() const { return up_; }
  [[nodiscard]] bool paused() const { return paused_; }
  /// Changes at every start and every crash.
  [[nodiscard]] std::uint64_t life() const { return life_; }
  /// Runs `task` now, or at `resume` if paused, or never if down.
  void run(Task task);
  /// See Processor::spend. It takes no time unless the conditions limit the cores.
  Duration spend(Duration work) { return processor_.spend(work); }

  [[nodiscard]] Instant now() const override;
  [[nodiscard]] Duration since_boot() const override { return now().time_since_epoch() + slept_; }
  [[nodiscard]] WallTime wall_time() const override;
  std::uint64_t random() override;
  [[nodiscard]] double load() const override;
  void after(Duration delay, Task task) override;
  void compute(Urgency urgency, Task work, Task done) override;

 private:
  void run_unless_paused(Task task);

  World& world_;
  ReplicaId id_;
  SimulatedDisk disk_;
  Processor processor_;
  Program program_;
  bool up_ = false;
  bool paused_ = false;
  std::uint64_t life_ = 0;
  Duration clock_offset_{};
  Duration slept_{};
  Duration wall_offset_{};
  std::optional<std::uint64_t> rigged_;
  std::deque<Task> held_;
  std::shared_ptr<void> running_;
};

}  // namespace tieline::simulation
