#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/own_replica.hpp"
#include "cli/replica_client.hpp"
#include "node/maintenance/audit.hpp"
#include "store/disk/data_folder.hpp"

namespace tieline::cli {
namespace {

struct VerifyOptions {
  std::string config;
  std::string data;
  std::uint64_t snapshot = 0;
  node::AuditRequest request{.outages = 100};
};

void verify(VerifyOptions options) {
  node::DataConfig config = node::read_data_config(options.config);
  if (!options.data.empty()) {
    config.data_dir = options.data;
    config.archive_link.clear();
  } else if (store::is_in_use(config.data_dir)) {
    Client client(own_replica(options.config, config));
    const Response health = client.get("/v1/health", std::chrono::seconds(3));
    if (health.ok() && (!await_stored(config, expect(health).value("position", std::uint64_t{0})) ||
                        !client.get("/v1/health?synced=true").ok())) {
      fmt::print(stderr, "tieline: this replica's disk is behind what it serves, and may lack the newest solutions\n");
    }
  }
  if (options.snapshot != 0) {
    options.request.snapshot = SnapshotId{options.snapshot};
  }
  node::audit_solution(config, options.request, [](const std::string& finding) { fmt::print("{}.\n", finding); });
}

}  // namespace

void add_verify(CLI::App& app) {
  auto options = std::make_shared<VerifyOptions>();
  CLI::App& command =
      *app.add_subcommand("verify", "Check a stored solution offline: the ledger, the inputs and the AC equations");
  command.add_option("--config", options->config, "The replica's settings, replica-I.toml")->required();
  add_solution_id(command, options->snapshot);
  command.add_option("--data", options->data, "A backup, an archive, or another data folder than the settings name");
  command.add_option("--digest", options->request.digest, "The solution's digest, as another center shows it")
      ->transform([](const std::string& text) { return absl::AsciiStrToLower(text); });
  command.add_option("--outages", options->request.outages, "Outages to check, spread over the list; 0 for all")
      ->capture_default_str();
  command.callback([options] { verify(*options); });
}

}  // namespace tieline::cli
