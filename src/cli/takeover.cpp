#include "cli/takeover.hpp"

#include <fmt/format.h>

#include <memory>
#include <thread>

#include "cli/commands.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/stop_signals.hpp"
#include "cli/wording.hpp"
#include "node/folder_owner.hpp"
#include "node/identity/certificates.hpp"
#include "node/seat_file.hpp"

namespace tieline::cli {
namespace {

using namespace std::chrono_literals;

constexpr const char* path = "/v1/takeover";
constexpr Client::Timeout short_timeout = 2s;
constexpr int gone = 410;
constexpr auto poll_gap = 500ms;

struct TakeoverOptions {
  ReplicaDiscovery where;
  bool accept_loss = false;
  bool dry_run = false;
};

/// The replica of the backup site that would lose least, and its assessment.
std::pair<Client, Json> best_backup(ReplicaClient& replica_client) {
  std::optional<std::pair<Endpoint, Json>> best;
  std::vector<std::string> refusals;
  replica_client.ask_each([&](Client& client) {
    Response response = client.get(path, short_timeout);
    if (!response.ok()) {
      refusals.push_back(fmt::format("{}: {}", client.endpoint().url, response.message()));
    } else if (Json told = expect(response); !best || told.at("losses").size() < best->second.at("losses").size()) {
      best.emplace(client.endpoint(), std::move(told));
    }
    return response;
  });
  if (!best) {
    throw std::runtime_error(fmt::format("no replica can take over\n  {}", fmt::join(refusals, "\n  ")));
  }
  return {Client(best->first), best->second};
}

void print_losses(const Json& takeover) {
  for (const Json& loss : takeover.at("losses")) {
    fmt::print("  {}\n", text_of(loss));
  }
  if (takeover.at("losses").empty()) {
    fmt::print("  It is in step, so nothing is lost.\n");
  }
}

void await_service(Client& backup) {
  const auto keep_waiting = for_seconds(120);
  Response health;
  while (!(health = backup.get("/v1/health", 5s)).ok()) {
    if (!keep_waiting()) {
      throw std::runtime_error(
          fmt::format("the center does not serve yet; see that its standbys run. {}", health.message()));
    }
    std::this_thread::sleep_for(poll_gap);
  }
  fmt::print("The center serves from the backup site.\n");
}

void run_takeover(const TakeoverOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::admin, ReplicaDiscovery::Default::only_center);
  auto [backup, takeover] = best_backup(replica_client);
  if (!options.dry_run) {
    const std::string call = fmt::format("{}?accept_loss={}", path, options.accept_loss);
    takeover = expect(
        ReplicaClient({backup.endpoint()})
            .insist([&](Client& client) { return client.send("POST", call, "text/plain", ""); }, for_seconds(30)));
  }
  const bool is_done = takeover.at("taken_over") == true;
  fmt::print("{} {} out {}.\n", text_of(takeover.at("replica")), is_done ? "has shut" : "would shut",
             text_of(takeover.at("shuts_out")));
  print_losses(takeover);
  if (options.dry_run) {
    return;
  }
  if (!is_done) {
    throw std::runtime_error("nothing was changed; if the other site cannot come back, add --accept-loss");
  }
  std::fflush(stdout);
  await_service(backup);
}

}  // namespace

bool stands_by(const node::NodeConfig& config) {
  return config.is_standby && !node::has_been_started_on(config) && node::SeatFile(config).claim().seated_at == 0;
}

bool await_takeover(const node::NodeConfig& config) {
  if (!stands_by(config)) {
    return true;
  }
  const std::filesystem::path folder = absolute(config.settings_file).parent_path();
  const std::string name = config.federation.name_of(config.self);
  const std::optional<WallTime> expires_at = node::expiry(config.certificate_pem);
  const std::string call = fmt::format("{}?standby={}&certified_at_s={}", path, config.self.index,
                                       node::certified_at_s(config.federation, config.certificate_pem));
  const auto is_vacant = [&] {
    if (expires_at < std::chrono::system_clock::now()) {
      throw std::runtime_error("this standby's certificate has expired, so it could not serve. Pack it anew");
    }
    const std::vector<Endpoint> replicas = center_endpoints(folder, node::Role::read, config.federation);
    return std::ranges::any_of(config.backup_replicas, [&](std::uint32_t backup) {
      const Response response = Client(replicas.at(backup)).get(call, short_timeout);
      if (response.status == gone) {
        throw std::runtime_error(response.message() + ", so it could not serve. Pack it anew");
      }
      const Json vacant = response.ok() ? expect(response).at("vacant") : Json::array();
      return std::ranges::count(vacant, Json(name)) > 0;
    });
  };
  boost::asio::io_context loop;
  const StopSignals signals(loop, [&] { loop.stop(); });
  bool may_start = is_vacant();
  fmt::print(stderr, "tieline: this standby for {} {}\n", name, standby_waits);
  for (; !may_start && !loop.stopped(); may_start = is_vacant()) {
    loop.run_for(2 * poll_gap);
  }
  return !StopSignals::release();
}

void add_takeover(CLI::App& app) {
  const auto options = std::make_shared<TakeoverOptions>();
  CLI::App& command = *app.add_subcommand("takeover", "Have a center's backup site serve, and shut the other site out");
  options->where.declare(command);
  CLI::Option* dry_run = command.add_flag("--dry-run", options->dry_run, "Only say what it would do and lose");
  command.add_flag("--accept-loss", options->accept_loss, "Go on even if the backup site lacks something")
      ->excludes(dry_run);
  command.callback([options] { run_takeover(*options); });
}

}  // namespace tieline::cli
