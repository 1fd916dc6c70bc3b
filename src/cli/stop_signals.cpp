#include "cli/stop_signals.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <atomic>
#include <csignal>

namespace tieline::cli {
namespace {

/// It is never closed, since a handler may be running on another thread.
std::atomic<int> event = -1;             // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
std::atomic<bool> is_signalled = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void note_signal(int /*number*/) {
  is_signalled = true;
  eventfd_write(event, 1);
}

void handle_stops(void (*handler)(int)) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
  if (struct sigaction present{}; sigaction(SIGHUP, nullptr, &present) == 0 && present.sa_handler != SIG_IGN) {
    std::signal(SIGHUP, handler);
  }
}

}  // namespace

StopSignals::StopSignals(boost::asio::io_context& loop, std::function<void()> stop) : caught_(loop) {
  if (event < 0) {
    event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  }
  caught_.assign(fcntl(event, F_DUPFD_CLOEXEC, 0));
  caught_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                     [stop = std::move(stop)](boost::system::error_code cancelled) {
                       if (!cancelled) {
                         stop();
                       }
                     });
  handle_stops(note_signal);
}

bool StopSignals::release() {
  handle_stops(SIG_DFL);
  return is_signalled;
}

}  // namespace tieline::cli
