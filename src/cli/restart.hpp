#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "node/identity/tokens.hpp"
#include "node/replica.hpp"

namespace tieline::cli {

/// The first step of a replica's program. Whoever began this process, and whatever ran in it, the rest finds it alike.
void take_up_process();

/// Ends this run as a kill would, and begins another in the same process. So it needs no service manager.
class Restart {
 public:
  /// On the main thread, before there is another. After a restart that has ended a short run, it pauses.
  /// A restart runs `command`, whose first word is a program.
  explicit Restart(std::vector<std::string> command);

  [[nodiscard]] std::filesystem::path program() const { return command_.front(); }
  /// False if somebody has started this program.
  [[nodiscard]] bool has_restarted() const { return has_restarted_; }

  /// What the run before the restart handed on. It has no boots if somebody has started this process.
  [[nodiscard]] const ledger::Lineage& inherited() const { return inherited_; }
  /// For the run after the restart, which would otherwise take the seat from a machine that has replaced this one.
  void hand_on(ledger::Lineage lineage);
  /// So that a restart ends no outgoing token.
  void hand_on(std::shared_ptr<const node::Tokens> tokens);

  /// On any thread. Exits with code 0 if the process has been told to stop, and 1 if the program cannot be run.
  [[noreturn]] void operator()();
  /// The same with another program, and no pause. `variable` is a NAME=VALUE for its environment.
  [[noreturn]] void become(const std::filesystem::path& program, std::string variable);

 private:
  [[noreturn]] void run(const std::vector<std::string>& command, std::chrono::steady_clock::duration pause,
                        std::vector<std::string> variables);

  std::vector<std::string> command_;
  bool has_restarted_;
  std::chrono::steady_clock::time_point began_at_;
  int parent_death_signal_ = 0;
  ledger::Lineage inherited_;
  std::mutex mutex_;
  ledger::Lineage lineage_;
  std::shared_ptr<const node::Tokens> tokens_;
};

}  // namespace tieline::cli
