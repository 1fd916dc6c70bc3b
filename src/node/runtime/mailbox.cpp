#include "node/runtime/mailbox.hpp"

#include <sys/eventfd.h>

namespace tieline::node {

Mailbox::Mailbox(boost::asio::io_context& loop) : loop_(loop), bell_(loop, eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  await_tasks();
}

void Mailbox::post(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  const bool is_first = tasks_.size() == 1;
  lock.unlock();
  if (is_first) {
    eventfd_write(bell_.native_handle(), 1);
  }
}

void Mailbox::await_tasks() {
  bell_.async_read_some(boost::asio::buffer(&rings_, sizeof rings_), [this](boost::system::error_code, std::size_t) {
    std::unique_lock lock(mutex_);
    std::vector<Task> tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (auto task = tasks.begin(); task != tasks.end() && !loop_.stopped(); ++task) {
      std::exchange(*task, nullptr)();
    }
    await_tasks();
  });
}

}  // namespace tieline::node
