#include "node/node.hpp"
#include "node/service/study_service.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>

#include "api/server.hpp"
#include "base/check.hpp"
#include "cli/bequest.hpp"
#include "cli/commands.hpp"
#include "cli/hand_back.hpp"
#include "cli/hand_over.hpp"
#include "cli/in_force.hpp"
#include "cli/log_sink.hpp"
#include "cli/newcomer.hpp"
#include "cli/ownership.hpp"
#include "cli/processes.hpp"
#include "cli/restart.hpp"
#include "cli/stop_signals.hpp"
#include "cli/takeover.hpp"
#include "node/folder_owner.hpp"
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
void tune_next_heap(const node::NodeConfig& config) {
  constexpr const char* variable = "GLIBC_TUNABLES";
  constexpr unsigned threads_per_arena = 6;
  const std::string tunables = fmt::format(
      "glibc.malloc.arena_max={}:glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold={}:glibc.malloc.trim_threshold={}",
      (config.threads + threads_per_arena - 1) / threads_per_arena, 32 << 20, 256 << 20);
  setenv(variable, tunables.c_str(), 0);
}

/// What one run in this process begins with.
struct Run {
  node::NodeConfig config;
  std::optional<Bequest> bequest;
  ledger::Lineage lineage;
  std::optional<Successor> successor;
  bool is_handed_back = false;
};

void inherit(node::Node& node, const Bequest& bequest) {
  if (bequest.stored) {
    node.replica().store().carry_on_from(*bequest.stored);
    node.certificates().vouch_for_all();
  }
  if (bequest.has_heard_all_siblings) {
    node.access().carry_on_having_heard_all();
  }
  if (bequest.seat) {
    node.replica().ledger().inherit_seat(*bequest.seat);
  }
}

Bequest bequest_of(node::Node& node, const api::Server& server, std::optional<center::LogCursor> stored,
                   ledger::BootId holder) {
  return {.stored = std::move(stored),
          .seat = node.replica().ledger().bequeaths_seat() ? std::optional(holder) : std::nullopt,
          .has_heard_all_siblings = node.access().has_heard_all(),
          .http_addresses = server.addresses()};
}

bool is_held_back(const node::NodeConfig& config) {
  return config.newest_protocol && *config.newest_protocol < config.protocols.spoken;
}

/// Empty if there is no earlier program. One that stands in for a later program hands over to none.
Task way_to_previous(const Run& run, Restart& restart) {
  const std::filesystem::path previous = previous_program();
  if (run.successor || access(previous.c_str(), X_OK) != 0) {
    return {};
  }
  const auto offers = is_held_back(run.config) ? std::nullopt : std::optional(run.config.protocols.spoken);
  return [previous, &restart, successor = Successor{restart.program(), offers}] {
    spdlog::info("event=handing_over program={:?}", previous.string());
    restart.become(previous, successor.variable());
  };
}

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
  node::require_fit_to_run(run.config);
  run.config.has_checked_rows = run.bequest && run.bequest->stored;
  node::Node node = open_node(run.config, restart);
  if (run.bequest) {
    inherit(node, *run.bequest);
  }
  node.replica().ledger().descend_from(run.lineage);
  const auto hand_on_lineage = [&] { restart.hand_on(node.replica().ledger().lineage()); };
  hand_on_lineage();
  node.replica().subscribe({.decided = [=](const ledger::Entry&) { hand_on_lineage(); }});
  const auto service = node::ClientService::create(node.replica(), [&] { return node.access().has_every_token(); });
  const StopSignals signals(node.runtime().context(), [&] { node.runtime().stop(); });
  std::optional<HandOver> hand_over;
  std::optional<HandBack> hand_back;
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
    if (hand_back && hand_back->warning()) {
      found.push_back(*hand_back->warning());
    }
    return found;
  };
  const auto disputes = [&] {
    std::vector<std::string> found = node.disputes();
    if (std::optional<std::string> waiting = hand_over ? hand_over->warning() : std::nullopt) {
      found.push_back(std::move(*waiting));
    }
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
                                          .disputes = disputes,
                                          .trust_if_pending = std::bind_front(&node::Node::trust_if_pending, &node),
                                          .studies = &studies,
                                          .access = &node.access(),
                                          .store = &node.replica().store(),
                                          .replica = &node.replica(),
                                          .addresses = run.bequest.value_or(Bequest()).http_addresses});
  spdlog::info("event=started pid={} url={} threads={} revision={}", getpid(), node.config().url(),
               node.config().threads, node.config().federation.membership.revision);
  std::optional<node::FederationConfig> next;
  std::optional<center::LogCursor> stored;
  // A store that is held back has nothing to leave, and its flush would never end.
  const auto once_stored = [&](const Task& then) {
    if (node.awaits_own_protocol()) {
      then();
      return;
    }
    node.replica().store().hand_over([&stored, then](std::optional<center::LogCursor> end) {
      stored = std::move(end);
      then();
    });
  };
  const Task take_charter = [&] {
    next = node::take_charter(node);
    if (next) {
      node.runtime().stop();
    }
  };
  const Task give_way = [&] {
    spdlog::info("event=handing_back program={:?}", restart.program().string());
    hand_back->abandon_trial();
    const ledger::BootId boot{node.replica().ledger().seat_claim().boot};
    restart.become(restart.program(), bequest_of(node, *server, stored, boot).variable());
  };
  const auto succeed = [&] {
    once_stored(node.replica().ledger().protocol() > run.config.protocols.spoken ? give_way : take_charter);
  };
  node.replica().subscribe({.superseded = [&] { node.runtime().after(parting, succeed); }});
  if (run.config.protocols.offered > run.config.protocols.spoken) {
    hand_back.emplace(node, restart.program(), [&] { once_stored(give_way); });
  } else {
    hand_over.emplace(node, run.is_handed_back, way_to_previous(run, restart));
  }
  std::optional<std::string> objection;
  const auto give_up = [&](const std::string& cause) {
    objection = cause;
    node.runtime().stop();
  };
  const auto displaced = [&] {
    give_up(node.replica().ledger().is_ousted()
                ? "the center's backup site has taken over, and has shut this machine out. To use it again, give it a "
                  "newly packed folder"
                : "another process has started as this replica, and has taken its place in the federation");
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
  run.bequest = bequest_of(node, *server, stored, {});
  run.lineage = node.replica().ledger().lineage();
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
  take_up_process();
  const std::optional<node::SettingsText> in_force = settings_in_force(config_file);
  Run first;
  if (in_force) {
    first.bequest = Bequest::take_from_environment();
  }
  node::SettingsText settings = in_force ? *in_force : node::SettingsText::read(config_file);
  settings.is_of_later_release = Successor::is_in_environment();
  if (!await_own_charter(settings, require_owner_of_data)) {
    return;
  }
  first.config = node::read_node_config(settings);
  // After damage a link may lead to a new disk. A change of program has no cause to leave the folder.
  if (first.bequest || settings.is_of_later_release) {
    first.config.data_dir = data_dir_in_force().value_or(first.config.data_dir);
  }
  require_owner_of_data(first.config);
  if (!await_takeover(first.config)) {
    return;
  }
  put_in_force(settings, first.config.data_dir);
  std::vector<std::string> command = own_command({"node", "--config", config_file});
  if (!in_force) {  // This also brings the program that has been installed during a wait.
    tune_next_heap(first.config);
    replace_this_process(command);
  }
  log_to_stderr(first.config.federation.name_of(first.config.self));
  allow_all_descriptors();
  node::schedule_for_messages();
  first.successor = Successor::take_from_environment();
  first.is_handed_back = first.bequest.has_value();
  if (first.successor) {  // Only that can tell which of the two should run on the disk that it finds.
    command.front() = first.successor->program;
    first.config.protocols.offered = first.successor->offers.value_or(first.config.protocols.spoken);
  }
  Restart restart(std::move(command));
  first.lineage = restart.inherited();
  const auto tokens = std::make_shared<const node::Tokens>(first.config, take_tokens_from_environment());
  restart.hand_on(tokens);
  if (is_held_back(first.config)) {
    if (const Task hand_over = way_to_previous(first, restart)) {
      hand_over();
    }
    throw InputError(fmt::format("{}: newest_protocol = {} needs the previous release's program, which is not at {}",
                                 config_file.string(), *first.config.newest_protocol, previous_program().string()));
  }
  for (std::optional<Run> run = std::move(first); run;) {
    run = serve(std::move(*run), tokens, restart);
  }
  spdlog::info("event=stopping");
}

/// Reads all that a start would, up to the data folder's content, and changes nothing.
void require_could_speak(const node::SettingsText& settings, ledger::Protocol protocol) {
  const node::NodeConfig config = node::read_node_config(settings);
  if (protocol != config.protocols.spoken) {
    throw InputError(fmt::format("it speaks protocol version {}, not {}", config.protocols.spoken, protocol));
  }
  if (is_held_back(config)) {
    throw InputError(fmt::format("{} has newest_protocol = {}", settings.file.string(), *config.newest_protocol));
  }
  node::require_fit_to_run(config);
}

/// The hand-back takes the settings in force. But once it is over, the operator's next start has no way back either.
void run_trial(const std::filesystem::path& config_file, ledger::Protocol protocol) {
  require_could_speak(node::SettingsText::read(config_file), protocol);
  if (const std::optional<node::SettingsText> in_force = settings_in_force(config_file)) {
    require_could_speak(*in_force, protocol);
  }
}

}  // namespace

void add_node(CLI::App& app) {
  auto config_file = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("node", "Run one replica in the foreground, logging to standard error");
  command.add_option("--config", *config_file, "The replica's settings, such as replica-0.toml")->required();
  auto protocol = std::make_shared<std::optional<ledger::Protocol>>();
  command.add_option("--could-speak", *protocol)->group("");  // For the previous release's program.
  command.callback(
      [config_file, protocol] { *protocol ? run_trial(*config_file, **protocol) : run_node(*config_file); });
}

}  // namespace tieline::cli
