#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/table.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct StatusOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  double wait_s = 0;
  std::size_t rows = 10;
  bool json = false;
};

std::string name_in(const Json& status) {
  return text_of(status.at("center")) + "/" + text_of(status.at("replica"));
}

void print_centers(const Json& centers) {
  std::vector<std::string> cut_off;
  std::size_t replicas = 0;
  std::size_t connected = 0;
  for (const Json& center : centers) {
    const Json& links = center.at("replicas_connected");
    replicas += links.size();
    connected += std::count(links.begin(), links.end(), Json(true));
    if (center.at("reachable") == false) {
      cut_off.push_back(text_of(center.at("center")));
    }
  }
  fmt::print("In reach  {} of {} centers, {} of {} replicas{}\n", centers.size() - cut_off.size(), centers.size(),
             connected, replicas, cut_off.empty() ? "" : fmt::format("; call {}", fmt::join(cut_off, ", ")));
}

std::string timeline_text(const Json& timeline) {
  std::vector<std::string> phases;
  for (const Json& phase : timeline) {
    phases.push_back(fmt::format("{} {:.3f}", text_of(phase.at("phase")), phase.at("at_s").get<double>()));
  }
  return fmt::format("{}", fmt::join(phases, ", "));
}

void print_snapshots(const Json& status, std::size_t rows) {
  Table table({">snapshot", "state", "detail"});
  const Json& pending = status.at("pending");
  for (auto state = pending.rbegin(); state != pending.rend(); ++state) {
    table.add({text_of(state->at("snapshot")), text_of(state->at("state")), explain(*state)});
  }
  for (const Json& state : status.at("recent")) {
    table.add({text_of(state.at("snapshot")), text_of(state.at("state")), explain(state)});
  }
  table.print("Recent snapshots", rows);
  if (const Json& recent = status.at("recent"); !recent.empty() && !recent.front().at("timeline").empty()) {
    fmt::print("\nSeconds into snapshot {}: {}\n", text_of(recent.front().at("snapshot")),
               timeline_text(recent.front().at("timeline")));
  }
}

void print_disk(const Json& disk) {
  if (!disk.is_null()) {
    const Json& days = disk.at("days_left");
    fmt::print("Disk      {:.1f} of {:.1f} GB free, {}\n", disk.at("free_bytes").get<double>() / 1e9,
               disk.at("size_bytes").get<double>() / 1e9,
               days.is_null() ? "not seen to fill" : fmt::format("{:.1f} days left", days.get<double>()));
  }
}

void print_protocol(const Json& protocol) {
  if (protocol.is_null()) {
    return;
  }
  std::string upgrade;
  if (const Json& next = protocol.at("next"); !next.is_null()) {
    const Json& holding = protocol.at("held_back_by");
    upgrade = fmt::format("; {} {}", text_of(next),
                          holding.empty() ? "begins with the next solution" : "is held back by " + text_of(holding));
  }
  fmt::print("Protocol  {}{}\n", text_of(protocol.at("active")), upgrade);
}

void print_status(const Json& status, const std::string& url, std::size_t rows) {
  const bool healthy = status.at("healthy");
  fmt::print("Replica   {}, {}\n", name_in(status),
             healthy ? "healthy" : "NOT SERVING: " + text_of(status.at("message")));
  print_centers(status.at("centers"));
  if (healthy) {
    const Json& latest = status.at("latest");
    fmt::print("Console   {}/\n", url);
    fmt::print("Models    {}\n", text_of(status.at("model_versions")));
    if (const Json newest = status.value("newest_models", Json()); newest.size() > 1) {
      fmt::print("Newest    one of {}, since one came without a rank or was lost\n", text_of(newest));
    }
    fmt::print("Latest    {}\n", latest.is_null() ? "nothing is published yet" : state_line(latest));
    if (const Json refusal = status.value("refusal", Json()); !refusal.is_null()) {
      const std::string id = text_of(refusal.at("snapshot"));
      fmt::print("REFUSED   snapshot {}, {}\n", id, explain(refusal));
      if (const std::string places = where_to_look(refusal); !places.empty()) {
        fmt::print("LOOK AT   snapshot {}, refused as {}: {}\n", id, text_of(refusal.at("reason")), places);
      }
    }
  }
  print_disk(status.at("disk"));
  print_protocol(status.value("protocol", Json()));
  for (const Json& warning : status.at("warnings")) {
    fmt::print("WARNING   {}\n", text_of(warning));
  }
  if (healthy) {
    print_snapshots(status, rows);
  }
}

/// A replica that is starting describes itself with a 503.
Json status_in(const Response& response) {
  const Json status = Json::parse(response.body, nullptr, false);
  return status.contains("centers") ? status : Json();
}

/// What no one replica can say: who is silent or behind, and the state of the others' disks and certificates.
std::vector<std::string> compare_replicas(ReplicaClient& replica_client, const Json& first) {
  // One snapshot's record, and a model's, may be on their way.
  constexpr std::uint64_t usual_lag = 2;
  std::vector<std::string> warnings;
  std::vector<Json> serving;
  for (const auto& [url, response] : replica_client.ask_others("/v1/status", std::chrono::seconds(3))) {
    const Json status = status_in(response);
    if (status.is_null()) {
      const std::string cause(absl::StripPrefix(response.message(), url + ": "));
      warnings.push_back(fmt::format("the replica at {} does not answer: {}", url, cause));
      continue;
    }
    for (const Json& warning : status.at("warnings")) {
      if (text_of(warning).starts_with("this replica") || std::ranges::count(first.at("warnings"), warning) == 0) {
        warnings.push_back(name_in(status) + ": " + text_of(warning));
      }
    }
    if (status.at("healthy") == true) {
      serving.push_back(status);
    } else {
      const std::string message = text_of(status.at("message"));
      const std::string rest(absl::StripPrefix(message, "this replica"));
      warnings.push_back(name_in(status) + (rest == message ? ": " : "") + rest);
    }
  }
  serving.push_back(first);
  const auto position = [](const Json& status) { return status.at("position").get<std::uint64_t>(); };
  const std::uint64_t newest = position(*std::ranges::max_element(serving, {}, position));
  for (const Json& status : serving) {
    if (const std::uint64_t lag = newest - position(status); lag > usual_lag) {
      warnings.push_back(fmt::format("{} is lagging: it is {} records behind in the ledger", name_in(status), lag));
    }
  }
  return warnings;
}

void status_of_replica(ReplicaClient& replica_client, const StatusOptions& options) {
  const Response response = replica_client.get("/v1/status");
  Json status = status_in(response);
  if (status.is_null()) {
    status = expect(response);
  }
  for (std::string& warning : compare_replicas(replica_client, status)) {
    status.at("warnings").push_back(std::move(warning));
  }
  if (options.json) {
    fmt::print("{}\n", status.dump());
  } else {
    print_status(status, replica_client.url(), options.rows);
  }
  if (!response.ok()) {
    throw Exit{ExitCode::failure};
  }
}

void status_of_snapshot(ReplicaClient& replica_client, const StatusOptions& options) {
  const Response response = options.wait_s > 0
                                ? replica_client.await_outcome(options.snapshot, for_seconds(options.wait_s))
                                : replica_client.get(fmt::format("/v1/snapshots/{}", options.snapshot));
  const Json state = as_decided(replica_client, expect(response));
  fmt::print("{}\n", options.json ? state.dump() : state_line(state));
  if (state.at("state") != "published") {
    throw Exit{ExitCode::incomplete};
  }
}

}  // namespace

void add_status(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand("status", "Say who is in reach, and why a snapshot did not publish");
  options->where.declare(command);
  CLI::Option* id = command.add_option("id", options->snapshot, "Only this snapshot")->check(positive_id());
  command.add_option("--wait", options->wait_s, "Wait up to this many seconds for its outcome")
      ->check(seconds_from(0))
      ->needs(id);
  command.add_option("--rows", options->rows, "Snapshots to list; 0 for all recent ones")->capture_default_str();
  command.add_flag("--json", options->json, "Print the answer as JSON");
  command.callback([options] {
    ReplicaClient replica_client =
        options->where.replica_client(node::Role::read, ReplicaDiscovery::Default::any_center);
    (options->snapshot == 0 ? status_of_replica : status_of_snapshot)(replica_client, *options);
  });
}

}  // namespace tieline::cli
