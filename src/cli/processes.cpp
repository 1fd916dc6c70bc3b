#include "cli/processes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>
#include <system_error>
#include <thread>

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto stop_patience = std::chrono::seconds(10);

/// Empty if the process has gone, which it may do at any moment.
std::string proc_file(pid_t pid, std::string_view name) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/{}", pid, name)).rdbuf();
  return text.str();
}

/// The settings file of a process that runs `PROGRAM node --config FILE`.
std::optional<fs::path> config_of(pid_t pid) {
  std::istringstream line(proc_file(pid, "cmdline"));
  std::vector<std::string> words;
  for (std::string word; std::getline(line, word, '\0');) {
    words.push_back(word);
  }
  if (constexpr std::string_view joined = "--config="; words.size() == 3 && words[2].starts_with(joined)) {
    words.push_back(words[2].substr(joined.size()));
    words[2] = "--config";
  }
  if (words.size() != 4 || words[1] != "node" || words[2] != "--config") {
    return std::nullopt;
  }
  std::error_code gone;
  fs::path file = fs::weakly_canonical(fs::path(fmt::format("/proc/{}/cwd", pid)) / words[3], gone);
  return gone ? std::nullopt : std::optional(std::move(file));
}

std::vector<char*> exec_words(const std::vector<std::string>& command) {
  std::vector<char*> words(command.size() + 1);
  std::ranges::transform(command, words.begin(),
                         [](const std::string& word) { return const_cast<char*>(word.c_str()); });
  return words;
}

// Between fork and exec, so it allocates nothing.
[[noreturn]] void become(char* const* command, Lifetime lifetime, pid_t parent, int log) {
  if (lifetime == Lifetime::bound && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent)) {
    _exit(EXIT_FAILURE);
  }
  if (log >= 0) {
    // Not a new session: Linux shares the cores out equally by session, and a large area needs more than a small one.
    setpgid(0, 0);
    std::signal(SIGHUP, SIG_IGN);
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
    close(STDIN_FILENO);
    open("/dev/null", O_RDONLY);  // It takes the lowest free descriptor.
  }
  closefrom(STDERR_FILENO + 1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execv(command[0], command);
  _exit(EXIT_FAILURE);
}

bool signal_and_wait(std::span<const Process> processes, int signal) {
  for (const Process& process : processes) {
    if (process.running()) {
      kill(process.pid, signal);
      kill(process.pid, SIGCONT);
    }
  }
  const auto give_up = std::chrono::steady_clock::now() + stop_patience;
  while (std::ranges::any_of(processes, &Process::running)) {
    if (std::chrono::steady_clock::now() > give_up) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace

std::optional<Process> Process::find(pid_t pid) {
  // Of the fields in proc(5), counted from the one after the program's name.
  constexpr std::size_t state = 0;
  constexpr std::size_t threads = 17;
  constexpr std::size_t start_time = 19;
  const std::string text = proc_file(pid, "stat");
  std::istringstream after_name(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(after_name), {});
  if (fields.size() <= start_time || (fields[state] == "Z" && fields[threads] == "1")) {
    return std::nullopt;
  }
  return Process{pid, std::stoull(fields[start_time])};
}

const fs::path& own_program() {
  static const fs::path program = fs::read_symlink("/proc/self/exe");
  return program;
}

std::vector<std::string> own_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), own_program());
  return arguments;
}

fs::path library_folder() {
  return own_program().parent_path().parent_path() / "lib/tieline";
}

std::optional<std::string> take_variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) {
    return std::nullopt;
  }
  std::string taken = value;
  unsetenv(name);
  return taken;
}

void replace_this_process(const std::vector<std::string>& command, std::vector<std::string> variables) {
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.emplace_back(*variable);
  }
  execve(command.front().c_str(), exec_words(command).data(), exec_words(variables).data());
  throw std::system_error(errno, std::generic_category(), command.front());
}

Process spawn(const std::vector<std::string>& command, Lifetime lifetime, const std::optional<fs::path>& log) {
  const std::vector<char*> words = exec_words(command);
  const int output = log ? open(log->c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600) : -1;
  if (log && output < 0) {
    throw std::system_error(errno, std::generic_category(), log->string());
  }
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child == 0) {
    become(words.data(), lifetime, parent, output);
  }
  if (child < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start a process");
  }
  close(output);
  return Process::find(child).value_or(Process{child});
}

pid_t spawn_into(const std::vector<std::string>& command, int output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, command.front().c_str(), &actions, nullptr, exec_words(command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), command.front());
  }
  return child;
}

std::multimap<fs::path, Process> running_replicas(const fs::path& federation) {
  const fs::path centers = fs::weakly_canonical(fs::absolute(federation) / "centers");
  std::set<fs::path> folders;  // A center's may be a link to another disk.
  std::error_code unreadable;
  for (const fs::path& folder : fs::directory_iterator(centers, unreadable)) {
    folders.insert(fs::weakly_canonical(folder, unreadable));
  }
  std::multimap<fs::path, Process> replicas;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const auto process = Process::find(static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10)));
    const auto config = process ? config_of(process->pid) : std::nullopt;
    if (config && (config->parent_path().parent_path() == centers || folders.contains(config->parent_path()))) {
      replicas.emplace(*config, *process);
    }
  }
  return replicas;
}

void stop(std::span<const Process> processes) {
  if (!signal_and_wait(processes, SIGTERM) && !signal_and_wait(processes, SIGKILL)) {
    throw std::runtime_error(
        fmt::format("process {} cannot be stopped", std::ranges::max(processes, {}, &Process::running).pid));
  }
}

std::size_t stop_replicas(const fs::path& federation) {
  std::vector<Process> processes;
  for (const auto& [config, process] : running_replicas(federation)) {
    processes.push_back(process);
  }
  stop(processes);
  return processes.size();
}

}  // namespace tieline::cli
