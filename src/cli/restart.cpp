#include "cli/restart.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstdlib>
#include <sstream>
#include <system_error>
#include <thread>

#include "cli/processes.hpp"
#include "cli/stop_signals.hpp"

namespace tieline::cli {
namespace {

/// So that a fault which every run meets at once does not take a core.
constexpr auto shortest_run = std::chrono::seconds(2);

constexpr const char* lineage_variable = "TIELINE_LINEAGE";
/// Each run that is never seated adds one, and the environment has only so much room.
constexpr std::size_t most_boots = 4096;

ledger::Lineage take_lineage_from_environment() {
  ledger::Lineage lineage;
  if (const char* value = std::getenv(lineage_variable)) {
    std::istringstream words(value);
    words >> lineage.since;
    for (std::uint64_t boot = 0; words >> boot;) {
      lineage.boots.push_back(boot);
    }
    unsetenv(lineage_variable);
  }
  return lineage;
}

std::vector<std::string> environment_for(const ledger::Lineage& lineage) {
  if (lineage.boots.size() > most_boots) {
    return {};
  }
  return {fmt::format("{}={} {}", lineage_variable, lineage.since, fmt::join(lineage.boots, " "))};
}

/// The thread that would act on a signal may be this one, and a new program would forget it.
void end_if_stopped() {
  if (StopSignals::release()) {
    spdlog::info("event=stopping");
    std::_Exit(EXIT_SUCCESS);
  }
}

}  // namespace

Restart::Restart(std::vector<std::string> arguments)
    : command_(own_command(std::move(arguments))), inherited_(take_lineage_from_environment()), lineage_(inherited_) {
  prctl(PR_GET_PDEATHSIG, &parent_death_signal_);
}

void Restart::hand_on(ledger::Lineage lineage) {
  const std::scoped_lock lock(mutex_);
  lineage_ = std::move(lineage);
}

void Restart::operator()() {
  end_if_stopped();
  // Only the main thread has this setting, and only this one will be left.
  prctl(PR_SET_PDEATHSIG, parent_death_signal_);
  std::this_thread::sleep_until(began_at_ + shortest_run);
  // Never released, so no run begins whose boot the next program does not know.
  const std::scoped_lock lock(mutex_);
  // After an amendment, the main thread may have begun to catch signals anew.
  end_if_stopped();
  // The other threads go on opening descriptors. Those stay in a table that ends with them.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC);
  try {
    replace_this_process(command_, environment_for(lineage_));
  } catch (const std::system_error& error) {
    spdlog::error("cannot restart: {}", error.what());
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tieline::cli
