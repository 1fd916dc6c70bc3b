#include <fmt/format.h>

#include <sstream>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/findings_text.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct CausesOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  std::string notice;
  bool names = false;
  bool settled = false;
  std::size_t rows = 5;
  bool json = false;
};

void print_causes(const Json& answer, const Names& names, std::size_t rows) {
  fmt::print("{} in solution {}, measured {} ago. Violations in the base case, which no outage causes: {}\n",
             text_of(answer.at("center")), text_of(answer.at("snapshot")), age_text(answer.at("age_s")),
             text_of(answer.at("base_violations")));
  fmt::print("{}", caution_lines(answer));
  bool has_notices = false;
  for (const Json& cause : answer.at("causes")) {
    Table table({"outage", ">violations", "the worst", ">value", ">limit", "unit", ">lost MW"});
    for (const Json& effect : cause.at("effects")) {
      Table::Row row = {outage_text(effect.at("contingency"), cause.at("center"), names),
                        text_of(effect.at("violations"))};
      if (const Json& worst = effect.at("worst"); worst.is_null()) {
        const Json& margin = effect.at("margin");
        row.insert(row.end(), {margin.is_null() ? "" : "COLLAPSE, margin " + fixed(margin, 2), "", "", ""});
      } else {
        std::ranges::move(violation_cells(worst), std::back_inserter(row));
      }
      row.push_back(fixed(effect.at("lost_load_mw"), 1));
      table.add(std::move(row));
    }
    table.skip(cause.at("outages").get<std::size_t>() - cause.at("effects").size());
    const bool is_own = cause.at("notice").is_null();
    table.print(is_own ? "This center's own outages" : "Outages of " + text_of(cause.at("center")), rows);
    has_notices = has_notices || !is_own;
  }
  if (has_notices) {
    fmt::print("\nThose centers cannot see this. --notice CENTER writes a text that you can send.\n");
  } else if (!caution_lines(answer).empty()) {
    fmt::print("\nNo other center's outage is listed, but that does not cover the cautions above.\n");
  } else {
    fmt::print("\nNo other center's outage is known to endanger this one.\n");
  }
}

void print_notice(const Json& answer, const std::string& owner) {
  if (answer.at("center") == owner) {
    throw InputError(fmt::format("{} is this center, and a notice is for another", owner));
  }
  if (answer.at("causes").empty()) {
    throw std::runtime_error(fmt::format("in solution {}, no outage of {} is known to endanger this center",
                                         text_of(answer.at("snapshot")), owner));
  }
  std::istringstream lines(answer.at("causes").front().at("notice").get<std::string>());
  for (std::string line; std::getline(lines, line);) {
    fmt::print("{}\n", printable(line));
  }
}

void causes(const CausesOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::read, ReplicaDiscovery::Default::first_center);
  const std::string query =
      fmt::format("/causes?names={}&stage={}{}{}", options.names, options.settled ? "settled" : "instant",
                  options.notice.empty() ? "" : "&center=" + escape(options.notice),
                  options.rows == 0 || options.json ? "" : fmt::format("&limit={}", options.rows));
  const Json answer = read_solution(replica_client, options.snapshot, query, Client::usual_timeout);
  if (options.json) {
    fmt::print("{}\n", answer.dump());
  } else if (!options.notice.empty()) {
    print_notice(answer, options.notice);
  } else {
    const std::string own = solution_path(answer.at("snapshot")) + "/area?lists=contingencies";
    print_causes(answer, titles_in(expect(replica_client.get(own, Client::usual_timeout))), options.rows);
  }
}

}  // namespace

void add_causes(CLI::App& app) {
  auto options = std::make_shared<CausesOptions>();
  CLI::App& command =
      *app.add_subcommand("causes", "Say whose outages endanger a center, or write one of them a notice");
  options->where.declare(command);
  add_solution_id(command, options->snapshot);
  CLI::Option* notice = command.add_option("--notice", options->notice, "Print a notice to send to this center");
  command.add_flag("--names", options->names, "Let the notice name your equipment")->needs(notice);
  add_settled_flag(command, options->settled);
  add_rows_option(command, options->rows);
  command.add_flag("--json", options->json, "Print all of them as JSON");
  command.callback([options] { causes(*options); });
}

}  // namespace tieline::cli
