#include "node/maintenance/backup.hpp"

#include <fmt/format.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "cli/client.hpp"
#include "cli/commands.hpp"
#include "cli/own_replica.hpp"
#include "cli/ownership.hpp"
#include "cli/replica_client.hpp"
#include "store/disk/data_folder.hpp"
#include "store/disk/whole_copy.hpp"

namespace tieline::cli {
namespace {

using namespace std::chrono_literals;

constexpr int unknown_parameter = 400;
constexpr int unavailable = 503;

struct BackupOptions {
  std::string config;
  std::string folder;
  std::uint32_t allowed_incomplete = 0;
  bool allow_behind = false;
};

void report(const store::Copied& copied, const std::filesystem::path& to) {
  if (!copied.incomplete.empty()) {
    fmt::print(stderr, "NOT WHOLE: {}\n", store::describe_incomplete(copied));
  }
  fmt::print("Copied the records of {} solutions and {} blobs to {}\n", copied.solutions, copied.blobs, to.string());
}

/// Silence does not show that a replica has stopped: it may be starting, paused or out of reach.
bool runs_unhealthy(const Response& health, const node::DataConfig& config) {
  return health.status == unavailable || (!health.ok() && store::is_in_use(config.data_dir));
}

/// A disk cannot tell what it has missed, but a replica that is healthy has just heard from a majority of its center.
/// Gives the last answer, which has the status 0 if the replica gave none.
Response await_health(Client& client, const node::DataConfig& config) {
  const auto give_up = std::chrono::steady_clock::now() + 10s;
  while (true) {
    Response health = client.get("/v1/health", 10s);
    if (!runs_unhealthy(health, config) || std::chrono::steady_clock::now() > give_up) {
      return health;
    }
    std::this_thread::sleep_for(100ms);
  }
}

/// A replica whose disk takes no writes serves on from its memory.
void await_sync(const node::DataConfig& config, const Response& health) {
  const auto known = expect(health).value("position", std::uint64_t{0});
  if (!await_stored(config, known)) {
    throw std::runtime_error(
        fmt::format("no backup was made, since this replica's disk has only {} of the {} ledger records that it "
                    "knows: the disk may "
                    "be full, read-only or hung. Back up a sibling. If there is none, pass --allow-behind",
                    node::stored_position(config), known));
  }
}

std::runtime_error may_be_behind(const Response& health) {
  return std::runtime_error(
      fmt::format("no backup was made, since this replica may lack what its center has saved: {}. Back up a healthy "
                  "sibling. If there is none, pass --allow-behind",
                  health.message()));
}

/// A write that was confirmed without this replica reaches it only with its next poll of a sibling.
void await_siblings_writes(Client& client) {
  const Response synced = client.get("/v1/health?synced=true");
  if (!synced.ok() && synced.status != unknown_parameter) {  // To a replica that still runs a release before 0.6.0.
    throw may_be_behind(synced);
  }
}

/// A draft is as large as the data, and nothing else would ever remove it. A second signal ends the process at once.
void clean_up_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { store::interrupt_copies(); };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

void back_up(const BackupOptions& options) {
  const node::DataConfig config = node::read_data_config(options.config);
  Client client(own_replica(options.config, config));
  const Response health = await_health(client, config);
  if (runs_unhealthy(health, config) && !options.allow_behind) {
    throw may_be_behind(health);
  }
  if (health.ok() && !options.allow_behind) {
    await_sync(config, health);
    await_siblings_writes(client);
  }
  clean_up_on_signals();
  report(node::back_up(config, options.folder, options.allowed_incomplete), options.folder);
  if (!health.ok()) {
    fmt::print(stderr, "This replica is not serving, so the backup lacks whatever its center has saved without it.\n");
  }
}

void restore(const BackupOptions& options) {
  const node::DataConfig config = node::read_data_config(options.config);
  require_owner(std::filesystem::absolute(options.config).parent_path());
  clean_up_on_signals();
  report(node::restore(config, options.folder), config.data_dir);
  fmt::print("Named tokens come only from siblings that have kept their data. If none has, add new ones.\n");
  const std::uint64_t filed = config.federation.membership.revision;
  if (const std::uint64_t stored = node::stored_revision(config); stored < filed) {
    const std::filesystem::path kept = options.folder / std::filesystem::path(store::charter_copy);
    fmt::print(stderr,
               "This backup is from revision {} of the federation, and {} is revision {}. That is well if any replica "
               "of any center has kept the later records. If none has, put {} in that file's place on every machine "
               "before the start, and amend again.\n",
               stored, config.federation_file.string(), filed,
               exists(kept) ? kept.string() : "the earlier federation.toml");
  }
}

CLI::App& declare(CLI::App& command, BackupOptions& options, const std::string& folder_help) {
  command.add_option("--config", options.config, "The replica's settings, replica-I.toml")->required();
  command.add_option("backup", options.folder, folder_help)->required();
  return command;
}

}  // namespace

void add_backup(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  CLI::App& backup = declare(*app.add_subcommand("backup", "Copy all of a replica's data, also while it runs, or fail"),
                             *options, "A new or empty folder");
  backup.add_option("--allow-incomplete", options->allowed_incomplete,
                    "How many snapshots or models may lack blobs, if those are lost at every replica");
  backup.add_flag("--allow-behind", options->allow_behind, "Copy a running replica even if it is not healthy");
  backup.callback([options] { back_up(*options); });
  declare(*app.add_subcommand("restore", "Fill a replica's empty data folder from its backup"), *options,
          "A folder that backup made")
      .callback([options] { restore(*options); });
}

}  // namespace tieline::cli
