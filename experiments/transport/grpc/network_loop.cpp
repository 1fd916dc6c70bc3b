#include "node/transport/network_loop.hpp"

#include <grpc/support/time.h>

namespace tieline::node {

NetworkLoop::~NetworkLoop() {
  void* none = nullptr;
  bool ok = false;
  queue_->Shutdown();
  queue_->Next(&none, &ok);  // gRPC wants a queue drained before it is destroyed.
}

void* NetworkLoop::tag(Completion completion) {
  ++operations_;
  return new Completion(std::move(completion));
}

void NetworkLoop::after(Duration delay, Task task) {
  const auto alarm = std::make_shared<grpc::Alarm>();
  const gpr_timespec span = gpr_time_from_nanos(std::chrono::nanoseconds(delay).count(), GPR_TIMESPAN);
  alarm->Set(queue(), gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), span),
             tag([alarm, task = std::move(task)](bool) { task(); }));
}

void NetworkLoop::post(Task task) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(task));
  if (posted_.size() == 1) {
    // A deadline in the past completes at once, without a hop through gRPC's timer thread.
    wake_.Set(queue(), gpr_inf_past(GPR_CLOCK_MONOTONIC), tag([this](bool) { run_posted(); }));
  }
}

void NetworkLoop::run_posted() {
  std::vector<Task> tasks;
  {
    const std::scoped_lock lock(mutex_);
    tasks.swap(posted_);
  }
  for (const Task& task : tasks) {
    task();
  }
}

void NetworkLoop::run() {
  void* finished = nullptr;
  bool ok = false;
  while ((!stopping_ || operations_ > 0) && queue_->Next(&finished, &ok)) {
    const std::unique_ptr<Completion> completion(static_cast<Completion*>(finished));
    (*completion)(ok);
    --operations_;
  }
}

}  // namespace tieline::node
