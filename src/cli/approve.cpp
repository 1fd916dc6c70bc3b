#include <fmt/format.h>

#include <memory>

#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct ApproveOptions {
  ReplicaDiscovery where;
  std::filesystem::path file;
  bool dry_run = false;
};

void run_approve(const ApproveOptions& options) {
  constexpr double patience_s = 20;
  const std::string text = read_file(options.file);
  node::parse_federation(text, options.file);
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::admin, ReplicaDiscovery::Default::only_center);
  const std::string path = fmt::format("/v1/approvals?dry_run={}", options.dry_run);
  // An approval may rightly take long, so a quick call finds out first whether the replica answers at all.
  const auto post = [&](Client& client) {
    const Response health = client.get("/v1/health", std::chrono::seconds(3));
    return health.status == 0 ? health : client.send("POST", path, "application/toml", text);
  };
  const Json answer = expect(replica_client.insist(post, for_seconds(patience_s)));
  for (const Json& change : answer.at("changes")) {
    fmt::print("  {}\n", text_of(change));
  }
  fmt::print("Revision {} {}.\n", text_of(answer.at("revision")),
             answer.at("adopted") ? "is adopted" : "awaits " + text_of(answer.at("awaiting")));
  if (answer.contains("held_for")) {
    fmt::print("This center would have no majority without {}, so its approval is given once that runs.\n",
               text_of(answer.at("held_for")));
  }
}

}  // namespace

void add_approve(CLI::App& app) {
  const auto options = std::make_shared<ApproveOptions>();
  CLI::App& command = *app.add_subcommand("approve", "Give a center's consent to a change of members or settings");
  options->where.declare(command);
  command.add_option("file", options->file, "What federate --amend wrote")->required();
  command.add_flag("--dry-run", options->dry_run, "Only show what would change, and who has yet to approve");
  command.callback([options] { run_approve(*options); });
}

}  // namespace tieline::cli
