#include "cli/takeover.hpp"

#include <fmt/format.h>

#include <map>
#include <memory>
#include <thread>

#include "cli/commands.hpp"
#include "cli/newcomer.hpp"
#include "cli/present_charter.hpp"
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
/// It waits for the other centers, and for an archive that may hang.
constexpr Client::Timeout assessment_timeout = 10s;
constexpr int bad_request = 400;
constexpr int gone = 410;
constexpr int unavailable = 503;
constexpr auto poll_gap = 500ms;

struct TakeoverOptions {
  ReplicaDiscovery where;
  bool accept_loss = false;
  bool dry_run = false;
};

/// The replica of the backup site that would lose least, and its assessment. One that cannot know yet is asked again.
std::pair<Client, Json> best_backup(ReplicaClient& replica_client, const std::function<bool()>& keep_trying) {
  for (;; std::this_thread::sleep_for(poll_gap)) {
    std::optional<std::pair<Endpoint, Json>> best;
    std::vector<std::string> refusals;
    bool may_learn = false;
    replica_client.ask_each([&](Client& client) {
      // The machines of the lost site must not take that long.
      Response response = client.get("/v1/openapi.json", short_timeout);
      response = response.status == 0 ? response : client.get(path, assessment_timeout);
      may_learn = may_learn || response.status == unavailable;
      if (!response.ok()) {
        refusals.push_back(fmt::format("{}: {}", client.endpoint().url, response.message()));
      } else if (Json told = expect(response); !best || told.at("losses").size() < best->second.at("losses").size()) {
        best.emplace(client.endpoint(), std::move(told));
      }
      return response;
    });
    if (best) {
      return {Client(best->first), best->second};
    }
    if (!may_learn || !keep_trying()) {
      throw std::runtime_error(fmt::format("no replica can take over\n  {}", fmt::join(refusals, "\n  ")));
    }
  }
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
  fmt::print(
      "The center serves from the backup site. Until the standbys are healthy, that site's own replicas may hold the "
      "only copy of old solutions, so replace no disk.\n");
}

void run_takeover(const TakeoverOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::admin, ReplicaDiscovery::Default::only_center);
  auto [backup, takeover] = best_backup(replica_client, for_seconds(options.dry_run ? 0 : 30));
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

/// A standby's call at its backup replicas, by which it counts toward a takeover. It makes none unless it could serve.
class StandbyPoll {
 public:
  explicit StandbyPoll(const node::NodeConfig& config) : config_(config) {}

  /// Whether its place is vacant. Throws if it could not fill that.
  bool may_start() {
    if (expires_at_ < std::chrono::system_clock::now()) {
      throw std::runtime_error("this standby's certificate has expired, so it could not serve. Pack it anew");
    }
    require_writable(config_.data_dir);
    const std::vector<Endpoint> replicas = center_endpoints(folder_, node::Role::read);
    for (const std::uint32_t backup : config_.backup_replicas) {
      const Response response = ask(Client(replicas.at(backup)));
      if (response.status == gone) {
        throw std::runtime_error(response.message() + ", so it could not serve. Pack it anew");
      }
      if (const Json vacant = response.ok() ? expect(response).at("vacant") : Json::array();
          std::ranges::count(vacant, Json(config_.federation.name_of(config_.self))) > 0) {
        return true;
      }
      if (std::exchange(was_heard_.try_emplace(backup, true).first->second, response.ok()) && !response.ok()) {
        fmt::print(stderr, "tieline: {} does not count this standby: {}\n", replicas.at(backup).url,
                   response.message());
      }
      if (response.status == 0) {  // It may have moved.
        update_charter(folder_, backup, true);
      }
    }
    return false;
  }

 private:
  [[nodiscard]] Response ask(Client backup) const {
    const std::string call = fmt::format("{}?standby={}&certified_at_s={}", path, config_.self.index,
                                         node::certified_at_s(config_.federation, config_.certificate_pem));
    const ledger::Protocol own = config_.protocols.spoken;
    const Response response = backup.get(
        fmt::format("{}&protocol={}", call, std::min<ledger::Protocol>(own, config_.newest_protocol.value_or(own))),
        short_timeout);
    // Release 0.9.0 does not know that parameter.
    return response.status == bad_request ? backup.get(call, short_timeout) : response;
  }

  const node::NodeConfig& config_;
  std::filesystem::path folder_ = absolute(config_.settings_file).parent_path();
  std::optional<WallTime> expires_at_ = node::expiry(config_.certificate_pem);
  std::map<std::uint32_t, bool> was_heard_;  ///< By backup replica.
};

}  // namespace

bool stands_by(const node::NodeConfig& config) {
  return config.is_standby && !node::has_been_started_on(config) && node::SeatFile(config).claim().seated_at == 0;
}

bool await_takeover(const node::NodeConfig& config) {
  if (!stands_by(config)) {
    return true;
  }
  StandbyPoll poll(config);
  boost::asio::io_context loop;
  const StopSignals signals(loop, [&] { loop.stop(); });
  bool may_start = poll.may_start();
  fmt::print(stderr, "tieline: this standby for {} {}\n", config.federation.name_of(config.self), standby_waits);
  for (; !may_start && !loop.stopped(); may_start = poll.may_start()) {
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
