#include "cli/hand_back.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <ranges>
#include <system_error>

#include "cli/processes.hpp"
#include "ledger/quorum.hpp"

namespace tieline::cli {
namespace {

using namespace std::chrono_literals;

constexpr const char* successor_variable = "TIELINE_SUCCESSOR";
constexpr Duration watch_gap = 250ms;
constexpr Duration watch_gap_in_a_trial = 10ms;
/// For what `stamps` does not show, such as libraries.
constexpr Duration trial_gap = 60s;
/// Replicas write among their keys at each start, and a trial that passes at once must not put the activation off.
constexpr Duration usual_trial = 2s;
constexpr Duration longest_trial = 30s;
constexpr Duration time_to_enrol = 3s;

}  // namespace

std::string Successor::variable() const {
  return fmt::format("{}={} {}", successor_variable, offers.value_or(0), program.string());
}

bool Successor::is_in_environment() {
  return std::getenv(successor_variable) != nullptr;
}

std::optional<Successor> Successor::take_from_environment() {
  const std::optional<std::string> text = take_variable(successor_variable);
  if (!text) {
    return std::nullopt;
  }
  const ledger::Protocol offers = std::stoul(*text);
  return Successor{text->substr(text->find(' ') + 1), offers > 0 ? std::optional(offers) : std::nullopt};
}

// A greeting is only a hint: the successor fetches the activation, or else hands over again. One from a replica that is
// not enrolled may come from a stray disk. But that replica may also need this one for its quorum.
HandBack::HandBack(node::Node& node, std::filesystem::path successor, Task missed_activation)
    : node_(node), successor_(std::move(successor)) {
  node_.on_incompatible([this, missed = std::move(missed_activation)](const wire::Greeting& greeting) {
    if (greeting.active_protocol() == node_.config().protocols.offered && (greeting.enrolled() || is_stranded())) {
      missed();
    }
  });
  watch();
}

bool HandBack::is_stranded() const {
  const Membership& membership = node_.config().federation.membership;
  if (node_.replica().ledger().enrolled()) {
    return !ledger::is_quorum(membership, [this](ReplicaId each) { return node_.replica().connected(each); });
  }
  return node_.runtime().now() - began_at_ > ledger::crowd_of(membership.replicas().size()) * time_to_enrol;
}

HandBack::Stamps HandBack::stamps() const {
  const node::NodeConfig& config = node_.config();
  std::vector<std::filesystem::path> files{successor_, config.settings_file, config.federation_file};
  std::ranges::copy(config.token_files | std::views::values, std::back_inserter(files));
  std::error_code failed;
  for (std::filesystem::directory_iterator each(config.keys_dir, failed), end; each != end; each.increment(failed)) {
    files.push_back(each->path());
  }
  Stamps found;
  for (const std::filesystem::path& file : files) {
    if (struct stat status{}; stat(file.c_str(), &status) == 0) {
      found[file] = {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    }
  }
  return found;
}

// All replicas hand back at one moment, so a slip that waits for a restart would stop a whole center.
void HandBack::watch() {
  if (trial_) {
    look_at_trial();
  } else if (stamps() != tried_ || node_.runtime().now() - tried_at_ >= trial_gap) {
    begin_trial();
  }
  node_.replica().ledger().withhold_offer(!has_passed_ || (trial_ && node_.runtime().now() - tried_at_ > usual_trial));
  node_.runtime().after(trial_ ? watch_gap_in_a_trial : watch_gap, [this] { watch(); });
}

void HandBack::begin_trial() {
  tried_ = stamps();
  tried_at_ = node_.runtime().now();
  const int output = memfd_create("trial", MFD_CLOEXEC);
  try {
    const std::string offered = std::to_string(node_.config().protocols.offered);
    trial_ = {
        spawn_into({successor_, "node", "--config", node_.config().settings_file, "--could-speak", offered}, output),
        output};
  } catch (const std::system_error& error) {
    close(output);
    judge(error.code().message());
  }
}

void HandBack::look_at_trial() {
  int status = 0;
  const pid_t ended = waitpid(trial_->pid, &status, WNOHANG);
  if (ended == 0) {
    if (node_.runtime().now() - tried_at_ > longest_trial) {
      kill(trial_->pid, SIGKILL);
    }
    return;
  }
  std::array<char, 500> said{};
  std::ignore = pread(trial_->output, said.data(), said.size() - 1, 0);
  close(trial_->output);
  trial_.reset();
  const std::string_view words(said.data());
  if (ended > 0 && status == 0) {
    judge(std::nullopt);
  } else {
    judge(std::string(words.empty() ? "it ends without a word" : words.substr(0, words.find('\n'))));
  }
}

void HandBack::abandon_trial() {
  if (const std::optional<Trial> trial = std::exchange(trial_, std::nullopt)) {
    kill(trial->pid, SIGKILL);
    waitpid(trial->pid, nullptr, 0);
    close(trial->output);
  }
}

void HandBack::judge(const std::optional<std::string>& failure) {
  std::optional<std::string> warning;
  if (failure) {
    warning = fmt::format("this replica holds the upgrade back, since {} could not take over: {}", successor_.string(),
                          *failure);
  }
  if (warning && warning != warning_) {
    spdlog::warn("event=offer_withheld cause={:?}", *warning);
  }
  warning_ = std::move(warning);
  has_passed_ = !failure;
}

}  // namespace tieline::cli
