#include "cli/restart.hpp"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>
#include <thread>

#include "cli/processes.hpp"
#include "cli/stop_signals.hpp"

namespace tieline::cli {
namespace {

/// So that a fault which every run meets at once does not take a core.
constexpr auto shortest_run = std::chrono::seconds(2);

/// The thread that would act on a signal may be this one, and a new program would forget it.
void end_if_stopped() {
  if (StopSignals::release()) {
    spdlog::info("event=stopping");
    std::_Exit(EXIT_SUCCESS);
  }
}

}  // namespace

Restart::Restart(std::vector<std::string> arguments) : command_(own_command(std::move(arguments))) {
  prctl(PR_GET_PDEATHSIG, &parent_death_signal_);
}

void Restart::operator()() const {
  end_if_stopped();
  // Only the main thread has this setting, and only this one will be left.
  prctl(PR_SET_PDEATHSIG, parent_death_signal_);
  std::this_thread::sleep_until(began_at_ + shortest_run);
  // After an amendment, the main thread may have begun to catch signals anew.
  end_if_stopped();
  // The other threads go on opening descriptors. Those stay in a table that ends with them.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC);
  try {
    replace_this_process(command_);
  } catch (const std::system_error& error) {
    spdlog::error("cannot restart: {}", error.what());
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tieline::cli
