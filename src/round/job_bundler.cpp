#include "round/job_bundler.hpp"

#include <algorithm>
#include <utility>

namespace tieline::round {
namespace {

void run_all(const std::vector<Task>& tasks) {
  for (const Task& task : tasks) {
    task();
  }
}

}  // namespace

void JobBundler::compute(Urgency urgency, Task work, Task done) {
  next_.urgency = std::min(next_.urgency, urgency);
  next_.work.push_back(std::move(work));
  next_.done.push_back(std::move(done));
  if (!std::exchange(busy_, true)) {
    scope_.after({}, [this] { run_next(); });  // The rest of the frame is read first.
  }
}

void JobBundler::run_next() {
  Bundle bundle = std::exchange(next_, {});
  busy_ = !bundle.work.empty();
  if (busy_) {
    inner().compute(
        bundle.urgency, [work = std::move(bundle.work)] { run_all(work); },
        scope_.guard([this, done = std::move(bundle.done)] {
          run_next();
          run_all(done);
        }));
  }
}

}  // namespace tieline::round
