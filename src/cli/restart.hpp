#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace tieline::cli {

/// Ends this run as a kill would, and begins another in the same process. So it needs no service manager.
class Restart {
 public:
  /// On the main thread, at the start.
  explicit Restart(std::vector<std::string> arguments);

  /// On any thread. Exits with code 0 if the process has been told to stop, and 1 if the program cannot be run.
  [[noreturn]] void operator()() const;

 private:
  std::vector<std::string> command_;
  std::chrono::steady_clock::time_point began_at_ = std::chrono::steady_clock::now();
  int parent_death_signal_ = 0;
};

}  // namespace tieline::cli
