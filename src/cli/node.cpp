#include "node/node.hpp"
#include "node/service/study_service.hpp"

#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "api/server.hpp"
#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/log_sink.hpp"
#include "cli/newcomer.hpp"
#include "cli/ownership.hpp"
#include "cli/processes.hpp"
#include "cli/restart.hpp"
#include "cli/stop_signals.hpp"
#include "node/runtime/scheduling.hpp"
#include "node/succession.hpp"

namespace tieline::cli {
namespace {

void log_to_stderr(const std::string& replica) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(replica, std::make_shared<LogSink>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n %v", spdlog::pattern_time_type::utc);
}

// The usual soft limit of 1,024 is less than the peers and clients of a large federation need.
void allow_all_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A snapshot allocates and frees tens of MB. With few arenas, on huge pages and never trimmed, the next one finds that
// memory mapped. The C library takes the huge pages only from the environment, as the program starts.
void restart_with_tuned_heap(const std::filesystem::path& config_file, const node::NodeConfig& config) {
  constexpr const char* variable = "GLIBC_TUNABLES";
  constexpr unsigned threads_per_arena = 6;
  if (std::getenv(variable) != nullptr || getauxval(AT_SECURE) != 0) {  // A privileged program loses the variable.
    return;
  }
  const std::string tunables = fmt::format(
      "glibc.malloc.arena_max={}:glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold={}:glibc.malloc.trim_threshold={}",
      (config.threads + threads_per_arena - 1) / threads_per_arena, 32 << 20, 256 << 20);
  setenv(variable, tunables.c_str(), 0);
  replace_this_process(own_command({"node", "--config", config_file}));
}

/// What one run in this process begins with.
struct Run {
  node::NodeConfig config;
  std::optional<center::LogCursor> stored_before;  ///< See ReplicatedStore::hand_over.
  bool inherits_seat = false;
  ledger::Lineage lineage;
  bool has_heard_all_siblings = false;
  std::vector<std::string> http_addresses;
};

/// A replica that has restarted itself has run on these settings, and nobody may be there to start it again. So it
/// keeps trying, while somebody removes, refills or mends its folder.
node::Node open_node(const node::NodeConfig& config, Restart& restart) {
  const auto try_again = [&restart](const std::runtime_error& error) {
    if (restart.has_restarted()) {
      spdlog::error("event=restarting: {}", error.what());
      restart();
    }
  };
  try {
    return node::Node(config, [&restart](const std::runtime_error& error) {
      spdlog::error("event=restarting: the database is damaged or cannot be read ({})", error.what());
      restart();
    });
  } catch (const store::UnusableFolder& error) {
    try_again(error);
    throw;
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    try_again(error);
    throw;
  }
}

/// Runs until a signal, or until the ledger adopts a charter. It then gives the next run.
std::optional<Run> serve(Run run, const std::shared_ptr<const node::Tokens>& tokens, Restart& restart) {
  // Time for the news, and the answer to the last approval, to go out.
  constexpr auto parting = std::chrono::milliseconds(250);
  node::require_own_place(run.config);
  node::Node node = open_node(run.config, restart);
  if (run.stored_before) {
    node.replica().store().carry_on_from(*run.stored_before);
    node.certificates().vouch_for_all();
  }
  if (run.has_heard_all_siblings) {
    node.access().carry_on_having_heard_all();
  }
  if (run.inherits_seat) {
    node.replica().ledger().inherit_seat();
  }
  node.replica().ledger().descend_from(run.lineage);
  const auto hand_on_lineage = [&] { restart.hand_on(node.replica().ledger().lineage()); };
  hand_on_lineage();
  node.replica().subscribe({.decided = [=](const ledger::Entry&) { hand_on_lineage(); }});
  const auto service = node::ClientService::create(node.replica());
  const StopSignals signals(node.runtime().context(), [&] { node.runtime().stop(); });
  std::optional<node::FederationConfig> next;
  const auto succeed = [&] {
    node.replica().store().hand_over([&](std::optional<center::LogCursor> stored) {
      run.stored_before = std::move(stored);
      next = node::take_charter(node);
      if (next) {
        node.runtime().stop();
      }
    });
  };
  node.replica().subscribe({.superseded = [&] { node.runtime().after(parting, succeed); }});
  const auto metrics = [&](bool healthy) {
    node.metrics().ready.Set(healthy ? 1 : 0);
    node.metrics().record(node.replica().ledger().protocol_status(), node.config().self.center);
    const store::Loss loss = node.replica().store().loss();
    node.metrics().lost_solutions.Set(static_cast<double>(loss.solutions));
    node.metrics().lost_files.Set(static_cast<double>(loss.files));
    if (const auto disk = node.disk_outlook()) {
      node.metrics().record(*disk);
    }
    return node.metrics().render();
  };
  const auto warnings = [&] {
    std::vector<std::string> found = node.warnings();
    std::ranges::move(tokens->warnings(), std::back_inserter(found));
    return found;
  };
  node::StudyService studies(node.replica(), *service);
  const auto server = api::Server::start({.config = node.config(),
                                          .tokens = tokens,
                                          .service = *service,
                                          .runtime = node.runtime(),
                                          .post = node.runtime().poster(),
                                          .metrics = metrics,
                                          .failed_handshakes = node.metrics().failed_client_handshakes,
                                          .certificates = node.certificates(),
                                          .machine_warnings = warnings,
                                          .disk = [&] { return node.disk_outlook(); },
                                          .disputes = [&] { return node.disputes(); },
                                          .trust_if_pending = std::bind_front(&node::Node::trust_if_pending, &node),
                                          .studies = &studies,
                                          .access = &node.access(),
                                          .store = &node.replica().store(),
                                          .addresses = run.http_addresses});
  spdlog::info("event=started pid={} url={} threads={} revision={}", getpid(), node.config().url(),
               node.config().threads, node.config().federation.membership.revision);
  std::optional<std::string> objection;
  const auto give_up = [&](const std::string& cause) {
    objection = cause;
    node.runtime().stop();
  };
  const auto displaced = [&] {
    give_up("another process has started as this replica, and has taken its place in the federation");
  };
  node.replica().subscribe({.displaced = displaced, .unsupported = give_up});
  node.runtime().run();
  const bool is_stopped = StopSignals::release();
  if (objection) {
    throw InputError(*objection);
  }
  if (!next || is_stopped) {
    return std::nullopt;
  }
  run.inherits_seat = node.replica().ledger().bequeaths_seat();
  run.lineage = node.replica().ledger().lineage();
  run.has_heard_all_siblings = node.access().has_heard_all();
  run.http_addresses = server->addresses();
  run.config = node::under_charter(std::move(run.config), std::move(*next));
  return run;
}

/// Root can write anywhere, and would leave files that the service cannot read.
void require_owner_of_data(const node::NodeConfig& config) {
  std::error_code unreadable;
  if (geteuid() == 0) {
    require_owner(exists(config.data_dir, unreadable) ? config.data_dir : config.settings_file.parent_path());
  }
}

void run_node(const std::filesystem::path& config_file) {
  if (!await_own_charter(config_file, require_owner_of_data)) {
    return;
  }
  node::NodeConfig config = node::read_node_config(config_file);
  require_owner_of_data(config);
  restart_with_tuned_heap(config_file, config);
  log_to_stderr(config.federation.name_of(config.self));
  allow_all_descriptors();
  node::schedule_for_messages();
  std::signal(SIGPIPE, SIG_IGN);
  Restart restart({"node", "--config", config_file});
  const auto tokens = std::make_shared<const node::Tokens>(config);
  for (std::optional<Run> run = Run{.config = std::move(config), .lineage = restart.inherited()}; run;) {
    run = serve(std::move(*run), tokens, restart);
  }
  spdlog::info("event=stopping");
}

}  // namespace

void add_node(CLI::App& app) {
  auto config_file = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("node", "Run one replica in the foreground, logging to standard error");
  command.add_option("--config", *config_file, "The replica's settings, such as replica-0.toml")->required();
  command.callback([config_file] { run_node(*config_file); });
}

}  // namespace tieline::cli
