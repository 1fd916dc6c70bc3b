#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/findings_text.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct HistoryOptions {
  ReplicaDiscovery where;
  std::string branch;
  std::string bus;
  std::string until;
  std::uint64_t before = 0;
  std::size_t count = 10;
  bool json = false;
};

/// The rows of `list`, page after page.
Json read_pages(ReplicaClient& replica_client, const std::string& path, const char* list,
                const HistoryOptions& options) {
  constexpr std::size_t longest_page = 1000;
  Json rows = Json::array();
  Json before = options.before == 0 ? Json() : Json(options.before);
  do {
    Json page = expect(
        replica_client.get(fmt::format("{}&limit={}{}{}", path, std::min(longest_page, options.count - rows.size()),
                                       before.is_null() ? "" : "&before=" + text_of(before),
                                       options.until.empty() ? "" : "&until=" + escape(options.until)),
                           Client::usual_timeout));
    std::move(page.at(list).begin(), page.at(list).end(), std::back_inserter(rows));
    before = page.at("next");
  } while (!before.is_null() && rows.size() < options.count);
  return rows;
}

std::string cautions_cell(const Json& alarms) {
  const auto unknown = [&](const char* part) { return alarms.at(part).at("unknown").get<std::size_t>(); };
  const std::size_t count = unknown("base_case") + unknown("after_outages");
  const std::string words = caution_words(alarms);
  return count == 0 ? words : fmt::format("{} not known to be gone{}{}", count, words.empty() ? "" : ", ", words);
}

void print_solutions(const Json& solutions) {
  Table table({">solution", "measured at", "model", ">violations now", ">after outages", ">new", ">cleared",
               ">own unsolved", ">margin", "measurements", "cautions"});
  for (const Json& solution : solutions) {
    Table::Row row = {text_of(solution.at("snapshot")), text_of(solution.at("measured_at")),
                      text_of(solution.at("model_version"))};
    if (const Json& alarms = solution.at("alarms"); alarms.is_null()) {
      row.insert(row.end(), {"not readable", "", "", "", "", "", "", ""});
    } else {
      const Json& base = alarms.at("base_case");
      const Json& after = alarms.at("after_outages");
      const auto sum = [](std::uint64_t first, std::uint64_t second) { return std::to_string(first + second); };
      row.insert(row.end(), {sum(base.at("new"), base.at("standing")), sum(after.at("new"), after.at("standing")),
                             sum(base.at("new"), after.at("new")), sum(base.at("cleared"), after.at("cleared")),
                             text_of(alarms.at("no_solution")), fixed(alarms.at("smallest_margin"), 2),
                             text_of(alarms.at("fit").at("status")), cautions_cell(alarms)});
    }
    table.add(std::move(row));
  }
  table.print("Solutions, newest first", 0);
}

/// An outage may have left the list since, so each is looked up in a solution that had it.
Names names_in_trend(ReplicaClient& replica_client, const Json& points) {
  Names names;
  Json own_center;
  for (const Json& point : points) {
    const Json& key = point.at("contingency");
    if (key.is_null() || names.contains(key) ||
        (!own_center.is_null() && point.value("center", Json()) != own_center)) {
      continue;
    }
    const Response read =
        replica_client.get(solution_path(point.at("snapshot")) + "/area?lists=contingencies", Client::usual_timeout);
    if (read.ok()) {
      const Json area = expect(read);
      own_center = area.at("center");
      names.merge(names_in(area));
    }
  }
  return names;
}

/// One page cannot tell, since the next may have it.
void refuse_unknown_element(const Json& points, const HistoryOptions& options) {
  const auto some_say = [&](bool is_there) {
    return std::any_of(points.begin(), points.end(),
                       [&](const Json& each) { return each.value("in_model", Json()) == is_there; });
  };
  if (some_say(false) && !some_say(true)) {
    throw std::runtime_error(fmt::format("this center has no {} \"{}\" in these {} solutions",
                                         options.bus.empty() ? "branch" : "bus",
                                         printable(options.branch + options.bus), points.size()));
  }
}

void print_trend(const Json& points, const HistoryOptions& options, const Names& names) {
  const bool is_branch = options.bus.empty();
  const int decimals = is_branch ? 1 : 4;
  Table table({">solution", "measured at", ">base case", ">worst violation after an outage", "outage"});
  for (const Json& point : points) {
    const Json& outage = point.at("contingency");
    const char* stage = point.value("stage", Json()) == "settled" ? ", once settled" : "";
    table.add({text_of(point.at("snapshot")), text_of(point.at("measured_at")),
               point.at("read") == true ? fixed(point.at("value"), decimals) : "not readable",
               fixed(point.at("after_outage"), decimals),
               outage.is_null() ? "" : outage_text(outage, point.value("center", Json()), names) + stage});
  }
  table.print(is_branch ? fmt::format("Loading of branch {} in percent", printable(options.branch))
                        : fmt::format("Voltage of bus {} in pu", printable(options.bus)),
              0);
}

void history(const HistoryOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::read, ReplicaDiscovery::Default::first_center);
  const bool is_trend = !options.branch.empty() || !options.bus.empty();
  const std::string element = options.bus.empty() ? "branch=" + escape(options.branch) : "bus=" + escape(options.bus);
  const Json rows = is_trend ? read_pages(replica_client, "/v1/trend?" + element, "points", options)
                             : read_pages(replica_client, "/v1/solutions?alarms=true", "solutions", options);
  refuse_unknown_element(rows, options);
  if (options.json) {
    for (const Json& row : rows) {
      fmt::print("{}\n", row.dump());
    }
  } else if (is_trend) {
    print_trend(rows, options, names_in_trend(replica_client, rows));
  } else {
    print_solutions(rows);
  }
}

}  // namespace

void add_history(CLI::App& app) {
  auto options = std::make_shared<HistoryOptions>();
  CLI::App& command = *app.add_subcommand("history", "List past solutions, or one element's values in them");
  options->where.declare(command);
  CLI::Option* branch = command.add_option("--branch", options->branch, "This branch's loading, by number or name");
  command.add_option("--bus", options->bus, "This bus's voltage, by number or name")->excludes(branch);
  command.add_option("--until", options->until, "Only those measured by then, such as 2026-01-31T12:00:00Z");
  command.add_option("--before", options->before, "Only those with a lower ID")->check(positive_id());
  command.add_option("--count", options->count, "How many solutions")->check(positive_id())->capture_default_str();
  command.add_flag("--json", options->json, "Print one JSON object per line");
  command.callback([options] { history(*options); });
}

}  // namespace tieline::cli
