#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <map>
#include <system_error>
#include <thread>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/nodes_file.hpp"
#include "cli/up.hpp"
#include "node/settings/config.hpp"
#include "node/settings/layout.hpp"
#include "node/settings/toml_table.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

/// Options that go to another command as they were typed.
using Passed = std::map<std::string, std::string>;

struct DemoOptions {
  fs::path folder;
  Passed synth;
  Passed split;
  Passed replay = {{"--period", "1"}};
  bool keep_running = false;
};

fs::path make_scratch_folder() {
  std::string name = fs::temp_directory_path() / "tieline-demo-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), name);
  }
  return name;
}

ExitCode run_step(std::vector<std::string> words, const Passed& passed) {
  for (const auto& [option, value] : passed) {
    if (!value.empty()) {
      words.insert(words.end(), {option, value});
    }
  }
  fmt::print("\n$ tieline {}\n", fmt::join(words, " "));
  int status = 0;
  waitpid(spawn(own_command(words), Lifetime::bound, std::nullopt).pid, &status, 0);
  return WIFEXITED(status) ? static_cast<ExitCode>(WEXITSTATUS(status)) : ExitCode::failure;
}

void require(ExitCode code) {
  if (code != ExitCode::success) {
    throw Exit{code};
  }
}

// The kernel would kill the replicas anyway, but only after this process has gone.
void stop_when_interrupted(const fs::path& federation) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread([signals, federation] {
    constexpr int killed_by = 128;
    int signal = 0;
    sigwait(&signals, &signal);
    stop_replicas(federation);
    std::_Exit(killed_by + signal);
  }).detach();
}

void show_console(const fs::path& federation) {
  const NodeEntry first = read_nodes(federation).front();
  fmt::print("While it runs, the console of {} is at {}/#token={}\n", first.center, first.url,
             node::read_token(node::read_replica_settings(first.command.back()), node::Role::read));
}

void say_what_next(const fs::path& federation, bool running) {
  const std::string program = own_command({}).front();
  const auto suggest = [&](std::string_view command, std::string_view purpose) {
    fmt::print("  {} {:<6} {}  # {}\n", program, command, federation.string(), purpose);
  };
  fmt::print("\nThe federation {}. Its study, solutions and logs stay in {}. To look further:\n",
             running ? "runs until Ctrl-C" : "has stopped", federation.parent_path().string());
  if (!running) {
    suggest("up", "start it again");
  }
  suggest("replay", "publish a snapshot every 30 s");
  suggest("status", "its health and recent snapshots");
  suggest("show", "the latest solution");
  if (!running) {
    suggest("down", "stop it");
  }
  show_console(federation);
}

void demo(const DemoOptions& options) {
  const fs::path folder = options.folder.empty() ? make_scratch_folder() : fs::absolute(options.folder);
  const fs::path study = folder / "study";
  const fs::path federation = folder / "federation";
  if (fs::exists(node::federation_file(federation))) {  // `split` would say so only after the study was replaced.
    throw InputError(fmt::format("{} holds an earlier demo; choose another folder", folder.string()));
  }
  require(run_step({"synth", study}, options.synth));
  require(run_step({"split", study, federation}, options.split));

  stop_when_interrupted(federation);
  fmt::print("\n$ tieline up {}\n", federation.string());
  up({.federation = federation, .lifetime = Lifetime::bound});
  show_console(federation);
  const ExitCode replayed = run_step({"replay", federation}, options.replay);

  if (!options.keep_running) {
    stop_replicas(federation);
  }
  say_what_next(federation, options.keep_running);
  while (options.keep_running) {
    pause();
  }
  require(replayed);
}

}  // namespace

void add_demo(CLI::App& app) {
  auto options = std::make_shared<DemoOptions>();
  CLI::App& command =
      *app.add_subcommand("demo", "Make a 14-center study, run its 42 replicas here and publish its snapshots");
  command.add_option("--folder", options->folder,
                     "Where to put the study and the federation. Default: a temporary one");
  for (const char* name : {"--areas", "--buses", "--ties", "--contingencies", "--snapshots", "--seed"}) {
    command.add_option(name, options->synth[name], "As for synth")->type_name("N");
  }
  for (const char* name : {"--replicas", "--base-port", "--deadline"}) {
    command.add_option(name, options->split[name], "As for split")->type_name("N");
  }
  command.add_option("--period", options->replay["--period"], "As for replay")
      ->type_name("SECONDS")
      ->capture_default_str();
  command.add_flag("--keep-running", options->keep_running, "After the last snapshot, keep running until Ctrl-C");
  command.callback([options] { demo(*options); });
}

}  // namespace tieline::cli
