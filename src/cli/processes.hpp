#pragma once

// Starting, finding and stopping this program's processes, on Linux.

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tieline::cli {

/// The start time tells a process from a later one with the same ID.
struct Process {
  pid_t pid = 0;
  std::uint64_t started_ticks = 0;

  /// Nothing once it has ended and let go of its files and ports.
  static std::optional<Process> find(pid_t pid);
  [[nodiscard]] bool running() const { return find(pid) == *this; }

  bool operator==(const Process&) const = default;
};

enum class Lifetime {
  detached,
  bound,  ///< The kernel kills it when the thread that started it ends, however that happens.
};

/// Where this program's file lay at the first call. That holds once a package has replaced the file.
const std::filesystem::path& own_program();

/// This program, followed by `arguments`.
std::vector<std::string> own_command(std::vector<std::string> arguments);

/// Where the parts lie that are installed with this program.
std::filesystem::path library_folder();

/// What the program before this one, in the same process, has put in the environment. No later one sees it.
std::optional<std::string> take_variable(const char* name);

/// `variables`, each `NAME=VALUE`, are added to its environment.
[[noreturn]] void replace_this_process(const std::vector<std::string>& command,
                                       std::vector<std::string> variables = {});

/// With a `log`, the process appends its output there and leaves the terminal's process group.
Process spawn(const std::vector<std::string>& command, Lifetime lifetime,
              const std::optional<std::filesystem::path>& log);

/// Starts a process that writes all its output to that descriptor. It copies none of this one's memory, however large.
pid_t spawn_into(const std::vector<std::string>& command, int output);

/// Every `tieline node` of a federation's folder, whoever started it, by the canonical path of its settings.
std::multimap<std::filesystem::path, Process> running_replicas(const std::filesystem::path& federation);

/// Asks them to stop, paused ones too, and kills those that linger. Throws if one remains.
void stop(std::span<const Process> processes);

/// Stops all of `running_replicas`, and says how many there were.
std::size_t stop_replicas(const std::filesystem::path& federation);

}  // namespace tieline::cli
