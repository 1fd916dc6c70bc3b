#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/ports.hpp"

namespace tieline::node {

/// Hands tasks from other threads to a loop. Asio's own `post` wakes the loop while it holds the loop's lock. On a full
/// machine the loop then takes the poster's core, and waits for that lock until the poster has another turn.
class Mailbox {
 public:
  explicit Mailbox(boost::asio::io_context& loop);

  /// Any thread may call it. Tasks run in this order.
  void post(Task task);

 private:
  void await_tasks();

  boost::asio::io_context& loop_;
  boost::asio::posix::stream_descriptor bell_;
  std::uint64_t rings_ = 0;
  std::mutex mutex_;
  std::vector<Task> tasks_;
};

}  // namespace tieline::node
