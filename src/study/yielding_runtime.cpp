#include "study/yielding_runtime.hpp"

namespace tieline::study {

void YieldingRuntime::compute(Urgency urgency, Task work, Task done) {
  waiting_.emplace(urgency, Computation{std::move(work), std::move(done)});
  release();
}

void YieldingRuntime::release() {
  while (!waiting_.empty() && running_ < most_running_ && !must_yield_()) {
    Computation next = std::move(waiting_.extract(waiting_.begin()).mapped());
    ++running_;
    inner().compute(Urgency::background, std::move(next.work), scope_.guard([this, done = std::move(next.done)] {
      --running_;
      done();
      release();
    }));
  }
}

}  // namespace tieline::study
