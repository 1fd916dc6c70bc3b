#include <fmt/format.h>

#include <memory>

#include "cli/commands.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct RecoverOptions {
  ReplicaDiscovery where;
  bool accept_loss = false;
};

/// The answers of the replicas that wait for a sibling. Throws the first reason if there is none.
std::vector<Json> ask_waiting(ReplicaClient& replica_client, bool accept_loss) {
  constexpr int conflict = 409;
  const std::string path = fmt::format("/v1/recovery?accept_loss={}", accept_loss);
  std::vector<Json> answers;
  Response refusal;
  for (Response& response : replica_client.ask_each(
           [&](Client& client) { return client.send("POST", path, "text/plain", "", std::chrono::seconds(3)); })) {
    if (response.ok()) {
      answers.push_back(expect(response));
    } else if (refusal.status == 0 || (refusal.status != conflict && response.status == conflict)) {
      refusal = std::move(response);
    }
  }
  if (answers.empty()) {
    expect(refusal);
  }
  return answers;
}

void run_recover(const RecoverOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::admin, ReplicaDiscovery::Default::only_center);
  for (const Json& answer : ask_waiting(replica_client, false)) {
    fmt::print("{} waits for {}. If it goes on:\n", text_of(answer.at("replica")), text_of(answer.at("passed_over")));
    for (const Json& risk : answer.at("risks")) {
      fmt::print("  {}\n", text_of(risk));
    }
  }
  if (!options.accept_loss) {
    fmt::print("Nothing was changed. If the absent replicas cannot come back with their disks, add --accept-loss.\n");
    return;
  }
  for (const Json& answer : ask_waiting(replica_client, true)) {
    fmt::print("{} goes on without {}.\n", text_of(answer.at("replica")), text_of(answer.at("passed_over")));
  }
  fmt::print("Empty the data folder of each absent replica before it starts again.\n");
}

}  // namespace

void add_recover(CLI::App& app) {
  const auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      *app.add_subcommand("recover", "Say what may be lost if a center stops waiting for replicas that are gone");
  options->where.declare(command);
  command.add_flag("--accept-loss", options->accept_loss, "Then let it go on without them");
  command.callback([options] { run_recover(*options); });
}

}  // namespace tieline::cli
