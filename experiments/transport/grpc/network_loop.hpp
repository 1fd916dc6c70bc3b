#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ports.hpp"

namespace tieline::node {

/// Runs callbacks for the operations of one gRPC completion queue, all on the thread that calls `run`: the network
/// thread. gRPC's own callback API would start threads by the number of cores, in every process.
class NetworkLoop {
 public:
  using Completion = std::function<void(bool ok)>;

  explicit NetworkLoop(std::unique_ptr<grpc::ServerCompletionQueue> queue) : queue_(std::move(queue)) {}
  ~NetworkLoop();

  [[nodiscard]] grpc::ServerCompletionQueue* queue() const { return queue_.get(); }
  /// To be passed to exactly one operation on the queue.
  [[nodiscard]] void* tag(Completion completion);
  void after(Duration delay, Task task);
  /// Any thread may call it. Tasks run in order.
  void post(Task task);

  /// Returns once it has been stopped and every operation has completed. Nothing may be posted after that.
  void run();
  /// On the network thread. From then on, callbacks must start no operation that could last.
  void stop() { stopping_ = true; }
  [[nodiscard]] bool stopping() const { return stopping_; }

 private:
  void run_posted();

  std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::atomic<std::size_t> operations_ = 0;
  bool stopping_ = false;

  std::mutex mutex_;
  std::vector<Task> posted_;
  grpc::Alarm wake_;  ///< Set while anything is posted.
};

}  // namespace tieline::node
