#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/findings_text.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct AlarmsOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  std::uint64_t since = 0;
  bool settled = false;
  bool allow_stale = false;
  std::size_t rows = 10;
  bool json = false;
};

void print_alarms(const Json& answer, const Names& names, std::size_t rows) {
  const Json& summary = answer.at("alarms");
  fmt::print("{} in solution {}, measured {} ago{}, {}\n{}\n", text_of(summary.at("center")),
             text_of(answer.at("snapshot")), age_text(answer.at("age_s")),
             answer.at("possibly_stale") == true ? " (A NEWER ONE MAY EXIST)" : "",
             summary.at("compared_with").is_null() ? "with no earlier one to compare"
                                                   : "against solution " + text_of(summary.at("compared_with")),
             alarms_line(summary));
  fmt::print("{}", caution_lines(summary));
  Json::array_t violations = answer.at("violations");
  std::ranges::stable_partition(violations, [](const Json& each) { return each.at("contingency").is_null(); });
  const auto total = [&](const char* state) {
    return summary.at("base_case").at(state).get<std::size_t>() +
           summary.at("after_outages").at(state).get<std::size_t>();
  };
  print_compared(std::move(violations), {"alarm", "New", "Standing", "Cleared", total}, names, rows);
}

void alarms(const AlarmsOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::read, ReplicaDiscovery::Default::first_center);
  const std::string query =
      fmt::format("/alarms?allow_stale={}&stage={}{}{}", options.allow_stale, options.settled ? "settled" : "instant",
                  options.since == 0 ? "" : fmt::format("&since={}", options.since),
                  options.rows == 0 || options.json ? "" : fmt::format("&limit={}", options.rows));
  const Json answer = read_solution(replica_client, options.snapshot, query, Client::usual_timeout);
  if (options.json) {
    fmt::print("{}\n", answer.dump());
    return;
  }
  const std::string own = fmt::format("{}/area?lists=contingencies&allow_stale={}",
                                      solution_path(answer.at("snapshot")), options.allow_stale);
  // A replica of 0.8.0 has no live list.
  if (const Response live = options.snapshot == 0 ? replica_client.get("/v1/constraints?limit=0") : Response();
      live.ok() && expect(live).at("source") == "estimate") {
    fmt::print("A NEWER ESTIMATE exists, of snapshot {}: see `tieline constraints`\n",
               text_of(expect(live).at("snapshot")));
  }
  print_alarms(answer, titles_in(expect(replica_client.get(own, Client::usual_timeout))), options.rows);
}

}  // namespace

void add_alarms(CLI::App& app) {
  auto options = std::make_shared<AlarmsOptions>();
  CLI::App& command = *app.add_subcommand("alarms", "List a center's new, standing and cleared violations");
  options->where.declare(command);
  add_solution_id(command, options->snapshot);
  command.add_option("--since", options->since, "Compare with this solution, and not with the one before")
      ->check(positive_id());
  add_settled_flag(command, options->settled);
  add_allow_stale_flag(command, options->allow_stale);
  add_rows_option(command, options->rows);
  command.add_flag("--json", options->json, "Print all of them as JSON");
  command.callback([options] { alarms(*options); });
}

}  // namespace tieline::cli
