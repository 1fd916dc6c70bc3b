#include "cli/restart.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <sstream>
#include <system_error>
#include <thread>

#include "cli/in_force.hpp"
#include "cli/processes.hpp"
#include "cli/stop_signals.hpp"

namespace tieline::cli {
namespace {

/// So that a fault which every run meets at once does not take a core.
constexpr auto shortest_run = std::chrono::seconds(2);

constexpr const char* pause_variable = "TIELINE_PAUSE_MS";
constexpr const char* lineage_variable = "TIELINE_LINEAGE";
/// Each run that is never seated adds one, and the environment has only so much room.
constexpr std::size_t most_boots = 4096;

ledger::Lineage take_lineage_from_environment() {
  ledger::Lineage lineage;
  if (const auto value = take_variable(lineage_variable)) {
    std::istringstream words(*value);
    words >> lineage.since;
    for (std::uint64_t boot = 0; words >> boot;) {
      lineage.boots.push_back(boot);
    }
  }
  return lineage;
}

/// The pause is the new program's. The old one would go on answering from a disk that it knows to be lost.
std::chrono::steady_clock::time_point pause_as_environment_says() {
  if (const auto value = take_variable(pause_variable)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::strtol(value->c_str(), nullptr, 10)));
  }
  return std::chrono::steady_clock::now();
}

std::vector<std::string> environment_for(ledger::Lineage lineage, std::chrono::steady_clock::duration pause) {
  // One that was seated unawares is likeliest to have run before the others were lost from sight, or since.
  while (lineage.boots.size() > most_boots) {
    lineage.boots.erase(lineage.boots.begin() + most_boots / 2);
  }
  return {fmt::format("{}={} {}", lineage_variable, lineage.since, fmt::join(lineage.boots, " ")),
          fmt::format("{}={}", pause_variable, std::chrono::ceil<std::chrono::milliseconds>(pause).count())};
}

/// The thread that would act on a signal may be this one, and a new program would forget it.
void end_if_stopped() {
  if (StopSignals::release()) {
    spdlog::info("event=stopping");
    std::_Exit(EXIT_SUCCESS);
  }
}

}  // namespace

void take_up_process() {
  own_program();
  std::signal(SIGCHLD, SIG_DFL);  // Else no child's exit code can be learned.
  std::signal(SIGPIPE, SIG_IGN);
  // The program before cannot close them, since its other threads go on using and opening descriptors.
  if (std::getenv(lineage_variable) != nullptr) {
    closefrom(STDERR_FILENO + 1);
  }
}

Restart::Restart(std::vector<std::string> command)
    : command_(std::move(command)),
      has_restarted_(std::getenv(lineage_variable) != nullptr),
      began_at_(pause_as_environment_says()),
      inherited_(take_lineage_from_environment()),
      lineage_(inherited_) {
  prctl(PR_GET_PDEATHSIG, &parent_death_signal_);
}

void Restart::hand_on(ledger::Lineage lineage) {
  const std::scoped_lock lock(mutex_);
  lineage_ = std::move(lineage);
}

void Restart::hand_on(std::shared_ptr<const node::Tokens> tokens) {
  const std::scoped_lock lock(mutex_);
  tokens_ = std::move(tokens);
}

void Restart::operator()() {
  run(command_, began_at_ + shortest_run - std::chrono::steady_clock::now(), {});
}

void Restart::become(const std::filesystem::path& program, std::string variable) {
  std::vector<std::string> command = command_;
  command.front() = program;
  run(command, {}, {std::move(variable)});
}

void Restart::run(const std::vector<std::string>& command, std::chrono::steady_clock::duration pause,
                  std::vector<std::string> variables) {
  // Only the main thread has this setting, and only this one will be left.
  prctl(PR_SET_PDEATHSIG, parent_death_signal_);
  // Never released, so no run begins whose boot the next program does not know.
  const std::scoped_lock lock(mutex_);
  end_if_stopped();
  if (tokens_) {
    variables.push_back(tokens_variable(*tokens_));
  }
  try {
    std::ranges::move(environment_for(lineage_, pause), std::back_inserter(variables));
    replace_this_process(command, std::move(variables));
  } catch (const std::system_error& error) {
    spdlog::error("cannot restart: {}", error.what());
  }
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tieline::cli
