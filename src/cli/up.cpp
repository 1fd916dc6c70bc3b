#include "cli/up.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <chrono>
#include <future>
#include <thread>

#include "base/check.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/folder_model.hpp"
#include "cli/nodes_file.hpp"
#include "cli/options.hpp"
#include "cli/ownership.hpp"
#include "cli/present_charter.hpp"
#include "cli/takeover.hpp"
#include "node/settings/config.hpp"
#include "node/settings/layout.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr auto poll_gap = std::chrono::milliseconds(50);
constexpr auto progress_gap = std::chrono::seconds(5);

/// A replica of this machine.
struct Local {
  fs::path config_file;
  node::NodeConfig config;
  Process process;
  std::uintmax_t log_start = 0;  ///< Where this run's lines begin.
  std::string model_version;
  bool stands_by = false;

  [[nodiscard]] std::string name() const { return config.federation.name_of(config.self); }
  [[nodiscard]] fs::path folder() const { return config_file.parent_path(); }
  [[nodiscard]] fs::path log() const { return folder() / "logs" / (node::replica_name(config.self.index) + ".log"); }
  [[nodiscard]] std::vector<std::string> command() const { return own_command({"node", "--config", config_file}); }
  [[nodiscard]] Endpoint endpoint(node::Role role) const {
    return {config.url(), config.tokens.at(role), config.card().authority_pem};
  }
};

bool is_this_machine(const std::string& host) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  boost::system::error_code failed;
  const auto addresses = tcp::resolver(context).resolve(host, "0", tcp::resolver::numeric_service, failed);
  return std::any_of(addresses.begin(), addresses.end(), [&](const tcp::endpoint& endpoint) {
    tcp::socket probe(context);
    return !probe.open(endpoint.protocol(), failed) && !probe.bind(endpoint, failed);
  });
}

std::vector<ReplicaId> choose(const node::FederationConfig& federation, const std::vector<std::string>& only) {
  const auto is_named = [&](ReplicaId replica, const std::string& name) {
    return name == federation.name_of(replica) || name == federation.membership.at(replica.center).name;
  };
  std::vector<ReplicaId> chosen = federation.membership.replicas();
  for (const std::string& name : only) {
    if (std::ranges::none_of(chosen, [&](ReplicaId replica) { return is_named(replica, name); })) {
      throw InputError(fmt::format("--only {}: the federation has no such center or replica", name));
    }
  }
  std::erase_if(chosen, [&](ReplicaId replica) {
    return only.empty() ? !is_this_machine(federation.cards.at(replica.center).replicas[replica.index].host)
                        : std::ranges::none_of(only, [&](const std::string& name) { return is_named(replica, name); });
  });
  if (chosen.empty()) {
    throw InputError("no replica's host in federation.toml is this machine; name the replicas with --only");
  }
  return chosen;
}

std::vector<Local> read_locals(const UpOptions& options) {
  node::FederationConfig federation = node::read_federation(node::federation_file(options.federation));
  for (const Center& center : std::vector(federation.membership.centers)) {
    const fs::path folder = node::center_folder(options.federation, center.name);
    if (std::error_code unreadable; fs::exists(node::replica_file(folder, center.replicas), unreadable)) {
      federation = held_charter(folder).value_or(federation);
    }
  }
  std::vector<Local> locals;
  for (const ReplicaId replica : choose(federation, options.only)) {
    const fs::path folder = node::center_folder(options.federation, federation.membership.at(replica.center).name);
    const fs::path file = node::replica_file(folder, replica.index);
    node::NodeConfig config = node::read_node_config(node::SettingsText::read(file), federation);
    const bool waits = stands_by(config);
    locals.push_back({.config_file = fs::canonical(file), .config = std::move(config), .stands_by = waits});
  }
  return locals;
}

void start(Local& local, Lifetime lifetime) {
  require_owner(local.folder());
  fs::create_directories(local.log().parent_path());
  local.log_start = fs::exists(local.log()) ? fs::file_size(local.log()) : 0;
  local.process = spawn(local.command(), lifetime, local.log());
}

/// `earlier` is what the last `up` listed. With --only, the entries of the other replicas stay.
void list_nodes(const UpOptions& options, const std::vector<Local>& locals, const std::vector<NodeEntry>& earlier) {
  std::vector<NodeEntry> nodes = options.only.empty() ? std::vector<NodeEntry>() : earlier;
  for (const Local& local : locals) {
    const std::string& center = local.config.center().name;
    std::erase_if(nodes,
                  [&](const NodeEntry& old) { return old.center == center && old.replica == local.config.self.index; });
    nodes.push_back({.center = center,
                     .replica = local.config.self.index,
                     .pid = local.process.pid,
                     .url = local.config.url(),
                     .token = local.config.tokens.at(node::Role::submit),
                     .data_dir = local.config.data_dir,
                     .command = local.command(),
                     .authority = node::authority_file(local.folder()),
                     .log = local.log(),
                     .model_version = local.model_version});
  }
  const fs::path file = nodes_file(options.federation);
  const bool keeps_age = !earlier.empty() && std::ranges::any_of(nodes, [&](const NodeEntry& each) {
    return !has_load_note(node::center_folder(options.federation, each.center));
  });
  const fs::file_time_type written_at = keeps_age ? fs::last_write_time(file) : fs::file_time_type();
  write_nodes(options.federation, nodes);
  if (keeps_age) {
    fs::last_write_time(file, written_at);
  }
}

void require_running(const Local& local) {
  constexpr std::size_t shown_bytes = 600;
  if (local.process.running()) {
    return;
  }
  std::string words = fs::exists(local.log()) ? read_file(local.log()).substr(local.log_start) : "";
  if (words.size() > shown_bytes) {
    words.erase(0, words.find('\n', words.size() - shown_bytes) + 1);
  }
  throw std::runtime_error(
      fmt::format("{} has stopped. The end of {}:\n{}", local.name(), local.log().string(), words));
}

void await_health(const std::vector<Local>& locals, const std::function<bool()>& keep_trying) {
  Clock::time_point next_progress = Clock::now() + progress_gap;
  for (const Local& local : locals) {
    Client client(local.endpoint(node::Role::read));
    for (Response health; !(health = client.get("/v1/health", std::chrono::seconds(2))).ok();) {
      std::ranges::for_each(locals, require_running);
      if (!keep_trying()) {
        throw std::runtime_error(
            fmt::format("{} is not healthy: {}\nA replica needs most replicas of most centers to be running. See {}",
                        local.name(), health.message(), local.log().string()));
      }
      if (Clock::now() > next_progress) {
        next_progress += progress_gap;
        fmt::print("Waiting for {}: {}\n", local.name(), health.message());
      }
      std::this_thread::sleep_for(poll_gap);
    }
  }
  std::ranges::for_each(locals, require_running);
}

/// For one that has just been started.
void await_standing_by(const Local& local, const std::function<bool()>& keep_trying) {
  while (read_file(local.log()).find(standby_waits, local.log_start) == std::string::npos) {
    require_running(local);
    if (!keep_trying()) {
      throw std::runtime_error(fmt::format("{} does not stand by. See {}", local.name(), local.log().string()));
    }
    std::this_thread::sleep_for(poll_gap);
  }
}

/// Through any of one center's replicas.
Loaded load_model(std::span<Local> replicas, const Listing& listed, const std::function<bool()>& keep_trying) {
  std::vector<Endpoint> endpoints;
  std::ranges::transform(replicas, std::back_inserter(endpoints),
                         [](const Local& each) { return each.endpoint(node::Role::admin); });
  ReplicaClient replica_client(endpoints);
  Loaded loaded = load_folder_model(replica_client, replicas.front().folder(), replicas.front().config.center_key,
                                    listed, keep_trying);
  for (Local& each : replicas) {
    each.model_version = loaded.version;
  }
  return loaded;
}

std::vector<Loaded> load_models(std::vector<Local>& locals, const fs::path& file, const std::vector<NodeEntry>& earlier,
                                const std::function<bool()>& keep_trying) {
  std::vector<std::future<Loaded>> loads;
  for (auto next = locals.begin(); next != locals.end();) {
    const std::span<Local> replicas = std::ranges::equal_range(
        locals, next->config.self.center, {}, [](const Local& local) { return local.config.self.center; });
    const auto last =
        std::ranges::find(earlier.rbegin(), earlier.rend(), next->config.center().name, &NodeEntry::center);
    const Listing listed{file, last == earlier.rend() ? "" : last->model_version};
    loads.push_back(std::async(std::launch::async, load_model, replicas, listed, keep_trying));
    next += std::ssize(replicas);
  }
  std::vector<Loaded> loaded;
  std::ranges::transform(loads, std::back_inserter(loaded), [](auto& load) { return load.get(); });
  return loaded;
}

}  // namespace

void up(const UpOptions& options) {
  const Clock::time_point began = Clock::now();
  const std::function<bool()> keep_trying = for_seconds(options.timeout_s);
  std::vector<Local> locals = read_locals(options);
  const std::vector<NodeEntry> earlier = read_nodes(options.federation);
  const auto running = running_replicas(options.federation);
  std::vector<Process> started;
  std::vector<Local> standbys;
  std::vector<Loaded> loaded;
  try {
    for (Local& local : locals) {
      if (const auto found = running.find(local.config_file); found != running.end()) {
        local.process = found->second;
      } else {
        start(local, options.lifetime);
        started.push_back(local.process);
        if (local.stands_by) {
          await_standing_by(local, keep_trying);
        }
      }
    }
    fmt::print("Replicas started: {}. Already running: {}.\n", started.size(), locals.size() - started.size());
    std::ranges::copy_if(locals, std::back_inserter(standbys), &Local::stands_by);
    std::erase_if(locals, [](const Local& local) { return local.stands_by; });
    await_health(locals, keep_trying);
    loaded = load_models(locals, nodes_file(options.federation), earlier, keep_trying);
  } catch (...) {
    stop(started);
    throw;
  }
  std::vector<std::string> losses;
  std::optional<std::string> unwritten;
  for (const Loaded& each : loaded) {
    if (each.loss) {
      losses.push_back(*each.loss);
    }
    unwritten = unwritten ? unwritten : each.unwritten;
  }
  const bool any_serves = !locals.empty();
  for (const Local& standby : standbys) {
    fmt::print("{} is a standby, and serves only after `tieline takeover`.\n", standby.name());
    locals.push_back(standby);
  }
  try {
    list_nodes(options, locals, earlier);
  } catch (const std::runtime_error& error) {
    unwritten = error.what();
  }
  if (!losses.empty()) {
    throw std::runtime_error(
        fmt::format("{}. The replicas run, so that you can load the right one with `tieline submit --model`",
                    fmt::join(losses, "; ")));
  }
  // A full disk is cured by replicas that run.
  if (unwritten) {
    throw std::runtime_error(*unwritten + ". The replicas are healthy and go on; run this again once that is mended");
  }
  if (any_serves) {
    fmt::print("All {}are healthy and have their models, after {:.1f} s. They are listed in {}.\n",
               standbys.empty() ? "" : "others ", std::chrono::duration<double>(Clock::now() - began).count(),
               nodes_file(options.federation).string());
  }
}

void add_up(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command =
      *app.add_subcommand("up", "Start this machine's replicas in the background and load their models");
  command.add_option("federation", options->federation, "The federation's folder")->required();
  command.add_option("--only", options->only, "Start this center (area-3) or replica (area-3/0), whatever its host")
      ->allow_extra_args(false);
  command.add_option("--timeout", options->timeout_s, "Seconds to wait for the replicas to become healthy")
      ->check(seconds_from(0))
      ->capture_default_str();
  command.callback([options] { up(*options); });
}

}  // namespace tieline::cli
