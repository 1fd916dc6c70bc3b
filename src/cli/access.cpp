// The commands for who may call a center, and who did: token and audit.

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/table.hpp"
#include "cli/wording.hpp"
#include "node/identity/certificates.hpp"

namespace tieline::cli {
namespace {

constexpr double patience_s = 10;
constexpr std::chrono::seconds call_timeout(5);

struct AccessOptions {
  ReplicaDiscovery where;
  std::string add;
  std::string withdraw;
  std::string role = "read";
  std::string name;
  std::string subject;
  std::string before;
  std::size_t days = 31;
  std::size_t count = 20;
  bool json = false;
};

void print_rows(const Json& rows, std::string_view title, const Table::Row& fields, bool as_json) {
  Table table(fields);
  for (const Json& each : rows) {
    if (as_json) {
      fmt::print("{}\n", each.dump());
    } else {
      Table::Row row;
      std::ranges::transform(fields, std::back_inserter(row),
                             [&](const auto& field) { return text_of(each.at(field)); });
      table.add(std::move(row));
    }
  }
  if (!as_json) {
    table.print(title, 0);
  }
}

/// The IDs of that name's tokens in force, or else of its last.
std::string ids_of(const std::string& name, const Json& tokens) {
  std::vector<std::string> in_force;
  std::string last;
  for (const Json& token : tokens) {
    if (token.at("name") == absl::AsciiStrToLower(name) && token.contains("id")) {
      last = token.at("id");
      if (token.at("withdrawn_at").is_null()) {
        in_force.push_back(last);
      }
    }
  }
  return in_force.empty() ? last : fmt::to_string(fmt::join(in_force, ","));
}

/// Every try names the tokens that are meant, so one that is given up and arrives late ends no later token. Until a
/// majority has listed them, each replica ends those that it knows of, and that confirms nothing.
Json withdraw(ReplicaClient& replica_client, const std::string& name) {
  std::optional<std::string> meant;
  const auto call = [&](Client& client) {
    const auto end = [&](const std::string& ids) {
      return client.send("DELETE", fmt::format("/v1/tokens/{}?only={}", escape(name), ids), "text/plain", "",
                         call_timeout);
    };
    if (!meant) {
      Response listed = client.get("/v1/tokens?allow_stale=true", call_timeout);
      if (!listed.ok()) {
        return listed;
      }
      const Json list = expect(listed);
      if (list.at("possibly_stale")) {
        const Response ended = end(ids_of(name, list.at("tokens")));
        return ended.transient() ? ended : Response{0, client.endpoint().url + " had no majority"};
      }
      meant = ids_of(name, list.at("tokens"));
    }
    return end(*meant);
  };
  return expect(replica_client.insist(call, for_seconds(patience_s)));
}

void token(const AccessOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::admin, ReplicaDiscovery::Default::only_center);
  if (!options.add.empty()) {
    const std::string secret = node::make_secret();
    const std::string path = fmt::format("/v1/tokens/{}?role={}", escape(options.add), escape(options.role));
    const auto add = [&](Client& client) { return client.send("PUT", path, "text/plain", secret, call_timeout); };
    expect(replica_client.insist(add, for_seconds(patience_s)));
    fmt::print(stderr, "This is the {} token of {}. It cannot be shown again.\n", options.role, options.add);
    fmt::print("{}\n", secret);
  } else if (!options.withdraw.empty()) {
    const Json ended = withdraw(replica_client, options.withdraw);
    fmt::print("The token of {} is withdrawn.\n", text_of(ended.at("tokens").at(0).at("name")));
  } else {
    print_rows(expect(replica_client.get("/v1/tokens")).at("tokens"), "Named tokens",
               {"name", "role", "added_at", "withdrawn_at"}, options.json);
  }
}

void audit(const AccessOptions& options) {
  ReplicaClient replica_client = options.where.replica_client(node::Role::read, ReplicaDiscovery::Default::only_center);
  Json entries = Json::array();
  Json page;
  do {
    const std::string from = page.is_null() ? (options.before.empty() ? "" : "&before=" + escape(options.before))
                                            : "&after=" + escape(page.at("resume").get<std::string>());
    page = expect(replica_client.get(fmt::format("/v1/audit?limit={}&days={}&name={}&subject={}{}",
                                                 options.count - entries.size(), options.days, escape(options.name),
                                                 escape(options.subject), from)));
    for (Json entry : page.at("entries")) {
      if (entry.at("status") == 0 && !options.json) {
        entry["status"] = "unknown";
      }
      entries.push_back(std::move(entry));
    }
  } while (!page["resume"].is_null());
  print_rows(entries, "Calls, newest first", {"time", "name", "replica", "status", "call", "result"}, options.json);
  if (!page.at("complete").get<bool>()) {
    fmt::print(stderr, "tieline: too few of the center's replicas answer, so the log may have more\n");
  }
}

}  // namespace

void add_token(CLI::App& app) {
  auto options = std::make_shared<AccessOptions>();
  CLI::App& command = *app.add_subcommand("token", "List a center's named tokens, or add or withdraw one");
  options->where.declare(command);
  CLI::Option* add = command.add_option("--add", options->add, "Make a token of this name, and print it");
  command.add_option("--role", options->role, "read, submit or admin")->capture_default_str()->needs(add);
  CLI::Option* withdraw =
      command.add_option("--withdraw", options->withdraw, "End the token of this name")->excludes(add);
  command.add_flag("--json", options->json, "List one JSON object per line")->excludes(add, withdraw);
  command.callback([options] { token(*options); });
}

void add_audit(CLI::App& app) {
  auto options = std::make_shared<AccessOptions>();
  CLI::App& command =
      *app.add_subcommand("audit", "Say who submitted, registered, approved or studied what at a center");
  options->where.declare(command);
  command.add_option("--name", options->name, "Only this token's calls");
  command.add_option("--subject", options->subject,
                     "Only calls about snapshots, models, approvals, studies, tokens...");
  command.add_option("--before", options->before, "Only those before this time, such as 2026-01-31T12:00:00Z");
  command.add_option("--days", options->days, "How far back to look")->capture_default_str();
  command.add_option("--count", options->count, "How many calls")->capture_default_str();
  command.add_flag("--json", options->json, "Print one JSON object per line");
  command.callback([options] { audit(*options); });
}

}  // namespace tieline::cli
