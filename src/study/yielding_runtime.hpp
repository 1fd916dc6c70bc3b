#pragma once

#include <functional>
#include <map>

#include "base/forwarding_runtime.hpp"
#include "base/scope.hpp"

namespace tieline::study {

/// The runtime as studies see it. Their computations wait here while a live snapshot is being solved, and otherwise go
/// to the workers a few at a time, behind all other work. Their own urgency only orders them among themselves.
class YieldingRuntime final : public ForwardingRuntime {
 public:
  YieldingRuntime(Runtime& runtime, int most_running, std::function<bool()> must_yield)
      : ForwardingRuntime(runtime), most_running_(most_running), must_yield_(std::move(must_yield)) {}

  void compute(Urgency urgency, Task work, Task done) override;

  /// Starts what may start. It must be called again after the live snapshot has ended.
  void release();

 private:
  struct Computation {
    Task work;
    Task done;
  };

  int most_running_;
  std::function<bool()> must_yield_;
  int running_ = 0;
  std::multimap<Urgency, Computation> waiting_;
  Scope scope_{inner()};
};

}  // namespace tieline::study
