#pragma once

#include <vector>

#include "base/forwarding_runtime.hpp"
#include "base/scope.hpp"

namespace tieline::round {

/// A runtime for many short computations. Those that come while one job runs make up the next, so they share a
/// thread's wake-up, and their results share frames.
class JobBundler final : public ForwardingRuntime {
 public:
  explicit JobBundler(Runtime& runtime) : ForwardingRuntime(runtime) {}

  void compute(Urgency urgency, Task work, Task done) override;

 private:
  struct Bundle {
    Urgency urgency = Urgency::background;
    std::vector<Task> work;
    std::vector<Task> done;
  };

  void run_next();

  Bundle next_;
  bool busy_ = false;
  Scope scope_{inner()};
};

}  // namespace tieline::round
