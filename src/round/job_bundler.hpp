#pragma once

#include <vector>

#include "base/scope.hpp"

namespace tieline::round {

/// A runtime for many short computations. Those that come while one job runs make up the next, so they share a
/// thread's wake-up, and their results share frames.
class JobBundler final : public Runtime {
 public:
  explicit JobBundler(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] Instant now() const override { return runtime_.now(); }
  [[nodiscard]] WallTime wall_time() const override { return runtime_.wall_time(); }
  std::uint64_t random() override { return runtime_.random(); }
  [[nodiscard]] double load() const override { return runtime_.load(); }
  void after(Duration delay, Task task) override { runtime_.after(delay, std::move(task)); }
  void compute(Urgency urgency, Task work, Task done) override;

 private:
  struct Bundle {
    Urgency urgency = Urgency::background;
    std::vector<Task> work;
    std::vector<Task> done;
  };

  void run_next();

  Runtime& runtime_;
  Bundle next_;
  bool busy_ = false;
  Scope scope_{runtime_};
};

}  // namespace tieline::round
