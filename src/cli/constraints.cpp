// The live list, its acknowledgements and a shift's handover.

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/findings_text.hpp"
#include "cli/options.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct ConstraintsOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  std::string since;
  bool unfold = false;
  bool allow_stale = false;
  std::size_t rows = 10;
  bool json = false;
};

struct AcknowledgeOptions {
  ReplicaDiscovery where;
  std::vector<std::string> ids;
  bool all = false;
  bool solved = false;
  std::uint64_t snapshot = 0;
  std::uint64_t turn = 0;
  std::string note;
};

/// Such as "109.3% of 250 MVA" or "0.8912 pu (0.9)".
std::string stress_text(const Json& value, const Json& limit, const Json& unit) {
  if (value.is_null()) {
    return "-";
  }
  if (unit == "pu") {
    return fmt::format("{} pu{}", fixed(value, 4), limit.is_null() ? "" : fmt::format(" ({:g})", limit.get<double>()));
  }
  return limit.is_null() ? fmt::format("{} {}", fixed(value, 1), text_of(unit))
                         : fmt::format("{:.1f}% of {:.4g} {}", 100 * value.get<double>() / limit.get<double>(),
                                       limit.get<double>(), text_of(unit));
}

std::string stress_text(const Json& row, const std::string& state) {
  return stress_text(row.at(state + "_value"), row.at(state + "_limit"), row.at(state + "_unit"));
}

std::string outage_title(const Json& row) {
  if (row.value("contingency", Json()).is_null()) {
    return "";
  }
  const std::string title = row.at("contingency_title").is_null()
                                ? outage_text(row.at("contingency"), row.at("center"), {})
                                : text_of(row.at("contingency_title"));
  return row.value("stage", Json()) == "settled" ? title + ", once settled" : title;
}

std::string peak_text(const Json& peak) {
  const std::string outage = peak.is_null() ? "" : outage_title(peak);
  return peak.is_null() ? "-"
                        : stress_text(peak.at("value"), peak.at("limit"), peak.at("unit")) +
                              (outage.empty() ? "" : " after " + outage);
}

/// To the second.
std::string time_text(const Json& time) {
  constexpr std::size_t length = std::string_view("2026-01-31T12:00:00").size();
  return time.is_null() ? "" : text_of(time).substr(0, length) + "Z";
}

std::string remark_on(const Json& row) {
  static const std::map<std::string, std::string> doubts = {
      {"no_solution", "an outage that violated it has NO SOLUTION"},
      {"not_solved_here", "it is DARK OR UNSOLVED"},
      {"darkens_buses", "an outage that violated it DARKENS more buses, or may darken it"},
      {"in_base_case", "the base case passes its limit for outages"},
      {"switched_out", "it is switched out"},
      {"not_solved_since", "only a solution can show that it is gone"},
      {"outage_removed", "an outage that violated it has left the list"},
      {"limit_removed", "it no longer has the limit that it passed"},
      {"element_removed", "the model no longer has it"}};
  std::vector<std::string> parts;
  if (const Json why = row.value("why", Json()); !why.is_null()) {
    const auto known = doubts.find(text_of(why));
    parts.push_back(known == doubts.end() ? text_of(why) : known->second);
  }
  if (row.value("only_estimated", false)) {
    parts.emplace_back("raised by an estimate");
  }
  if (row.value("level", "") == "warning" && row.contains("peak_now")) {
    parts.push_back("was " + peak_text(row.at(row.at("peak_now").is_null() ? "peak_after_outage" : "peak_now")));
  }
  if (const Json by = row.value("acknowledged_by", Json()); !by.is_null()) {
    parts.push_back(row.at("note").is_null() ? text_of(by) : text_of(by) + ": " + text_of(row.at("note")));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

/// An element, or the buses of a pocket that have one level, with the worst at that level first.
using Line = std::vector<const Json*>;

std::vector<Line> lines_of(const Json& rows, bool folds) {
  std::vector<Line> lines;
  std::map<Json, std::size_t> pockets;
  for (const Json& row : rows) {
    const bool is_folded = folds && !row.at("pocket").is_null() && row.at("level") != "warning";
    const std::size_t place =
        is_folded ? pockets.try_emplace(Json::array({row.at("pocket"), row.at("level")}), lines.size()).first->second
                  : lines.size();
    (place == lines.size() ? lines.emplace_back() : lines[place]).push_back(&row);
  }
  return lines;
}

std::string_view section_of(const Json& row) {
  if (row.at("level") != "warning") {
    return row.at("level") == "now" ? "Violated now" : "Violated after an outage";
  }
  if (!row.value("why", Json()).is_null()) {
    return "NOT KNOWN to be within its limits";
  }
  return row.value("alarm", Json()).is_null() ? "Near a limit" : "Within its limits again";
}

/// Of the member that is furthest past its limit in that state, or nearest to it.
std::string worst_text(const Line& line, const std::string& state) {
  const Json& first = *line.front();
  const double sign = text_of(first.at("pocket")).ends_with("-low") ? -1 : 1;
  const auto past = [&](const Json* row) {
    const Json& value = row->at(state + "_value");
    const Json& limit = row->at(state + "_limit");
    return value.is_null() || limit.is_null() ? std::nullopt
                                              : std::optional(sign * (value.get<double>() - limit.get<double>()));
  };
  const bool decides_level = (state == "base") == (first.at("level") == "now");
  return stress_text(decides_level ? first : *std::ranges::max(line, {}, past), state);
}

std::string most_outages_text(const Line& line) {
  const auto count = [](const Json* row) {
    return row->at("outages").is_null() ? SIZE_MAX : row->at("outages").get<std::size_t>();
  };
  return text_of(std::ranges::max(line, {}, count)->at("outages"));
}

Table::Row cells_of(const Line& line, bool is_live) {
  const Json& row = *line.front();
  const auto awaits = [](const Json* each) { return each->value("alarm", Json()) == "unacknowledged"; };
  const std::size_t others = line.size() - 1;
  Table::Row cells{text_of(row.at("title")) + (others == 0 ? "" : fmt::format(" and {} more", others)),
                   row.at("kv").is_null() ? "" : fmt::format("{:g}", row.at("kv").get<double>()),
                   worst_text(line, "base"),
                   worst_text(line, "worst"),
                   outage_title(row),
                   most_outages_text(line),
                   text_of(row.at("place"))};
  if (is_live) {
    cells.insert(cells.begin(), std::ranges::any_of(line, awaits) ? "UNACKNOWLEDGED" : text_of(row.at("alarm")));
    cells.insert(cells.end(), {text_of(row.at(others == 0 ? "id" : "pocket")), remark_on(row)});
  }
  return cells;
}

std::string source_text(const Json& answer) {
  return answer.value("source", "") == "estimate"
             ? fmt::format("an ESTIMATE of snapshot {}, without {} and its outages, which may miss a collapse",
                           text_of(answer.at("snapshot")), text_of(answer.at("absent")))
             : "solution " + text_of(answer.at("snapshot"));
}

void print_list(const Json& answer, const ConstraintsOptions& options) {
  fmt::print("{} in {}, measured {} ago{}\n", text_of(answer.at("center")), source_text(answer),
             age_text(answer.at("age_s")), answer.at("possibly_stale") == true ? " (A NEWER LIST MAY EXIST)" : "");
  const bool is_live = answer.contains("alarms");
  if (is_live) {
    const Json& alarms = answer.at("alarms");
    fmt::print("Alarms: {} unacknowledged, {} returned, {} acknowledged{}\n", text_of(alarms.at("unacknowledged")),
               text_of(alarms.at("returned")), text_of(alarms.at("acknowledged")),
               answer.contains("turn") ? ", as of turn " + text_of(answer.at("turn")) : "");
  }
  // The present state first, then what outages do here, and then what they do anywhere.
  Json cautions = answer.at("cautions");
  const auto rest =
      std::find_if(cautions.begin(), cautions.end(), [](const Json& each) { return each.at("level") != "alarm"; });
  cautions.insert(rest, answer.at("risks").begin(), answer.at("risks").end());
  fmt::print("{}", caution_lines({{"cautions", cautions}}));
  const std::vector<Line> lines = lines_of(answer.at("constraints"), !options.unfold);
  for (const std::string_view section :
       {"Violated now", "Violated after an outage", "NOT KNOWN to be within its limits", "Within its limits again",
        "Near a limit"}) {
    Table::Row headings{"element", ">kV", ">now", ">at worst", "after", ">outages", "where"};
    if (is_live) {
      headings.insert(headings.begin(), "alarm");
      headings.insert(headings.end(), {"id", "remarks"});
    }
    Table table(std::move(headings));
    std::size_t elements = 0;
    bool is_folded = false;
    for (const Line& line : lines) {
      if (section_of(*line.front()) == section) {
        elements += line.size();
        is_folded = is_folded || line.size() > 1;
        if (!table.skips_row(options.rows)) {
          table.add(cells_of(line, is_live));
        }
      }
    }
    if (elements > 0 || section.starts_with("Violated")) {
      table.print(is_folded ? fmt::format("{}: {}. Lines", section, elements) : std::string(section), options.rows);
    }
  }
}

void print_handover(const Json& answer) {
  fmt::print("Handover of {} from {} to {}, with {}\n", text_of(answer.at("center")), time_text(answer.at("since")),
             time_text(answer.at("measured_at")), answer.at("snapshot") == 0 ? "no solution yet" : source_text(answer));
  if (const Json until = answer.value("incomplete_until", Json()); !until.is_null()) {
    fmt::print("INCOMPLETE: alarms up to {} may be missing, since not all solutions could be taken in\n",
               time_text(until));
  }
  const Table::Row headings{"since",   ">open for",      "element",         ">kV",
                            ">raised", ">at worst, now", "after an outage", "acknowledgements"};
  for (const auto& [state, title] : {std::pair("unacknowledged", "UNACKNOWLEDGED"),
                                     {"returned", "Returned, and NOT ACKNOWLEDGED"},
                                     {"acknowledged", "Acknowledged, and not ended"},
                                     {"ended", "Ended"}}) {
    Table table(headings);
    for (const Json& alarm : answer.at("alarms")) {
      if (alarm.at("alarm") != state) {
        continue;
      }
      std::vector<std::string> said;
      for (const Json& each : alarm.at("acknowledgements")) {
        said.push_back(fmt::format("{} at {}{}", text_of(each.at("by")), time_text(each.at("time")),
                                   each.at("note").is_null() ? "" : ": " + text_of(each.at("note"))));
      }
      const std::string remark = remark_on(alarm);
      table.add({time_text(alarm.at("since")), age_text(alarm.at("duration_s")),
                 text_of(alarm.at("title")) + (remark.empty() ? "" : " (" + remark + ")"),
                 alarm.at("kv").is_null() ? "" : fmt::format("{:g}", alarm.at("kv").get<double>()),
                 text_of(alarm.at("times_raised")), peak_text(alarm.at("peak_now")),
                 peak_text(alarm.at("peak_after_outage")), fmt::format("{}", fmt::join(said, "; "))});
    }
    table.print(title, 0);
  }
}

void constraints(const ConstraintsOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::read, ReplicaDiscovery::Default::first_center);
  const std::string query = fmt::format("/constraints?allow_stale={}", options.allow_stale);
  const std::string path =
      options.since.empty() ? "/v1" + query : "/v1/constraints/handover?since=" + escape(options.since);
  replica_client.find_one_that_answers();
  const Json answer = options.snapshot == 0
                          ? expect(replica_client.get(path, Client::usual_timeout))
                          : read_solution(replica_client, options.snapshot, query, Client::usual_timeout);
  if (options.json) {
    fmt::print("{}\n", answer.dump());
  } else if (options.since.empty()) {
    print_list(answer, options);
  } else {
    print_handover(answer);
  }
}

/// With the alarms of each pocket in its place.
Json ids_to_acknowledge(ReplicaClient& replica_client, const AcknowledgeOptions& options) {
  const auto is_pocket = [](const std::string& id) { return id.ends_with("-low") || id.ends_with("-high"); };
  Json ids = Json::array();
  std::vector<std::string> pockets;
  for (const std::string& id : options.ids) {
    is_pocket(id) ? pockets.push_back(id) : ids.push_back(id);
  }
  if (!options.all && pockets.empty()) {
    return ids;
  }
  const Json rows = expect(replica_client.get("/v1/constraints", Client::usual_timeout)).at("constraints");
  for (const std::string& pocket : pockets) {
    if (std::none_of(rows.begin(), rows.end(), [&](const Json& row) { return row.at("pocket") == pocket; })) {
      throw InputError(fmt::format("the live list has no pocket {} now; nothing was acknowledged", printable(pocket)));
    }
  }
  for (const Json& row : rows) {
    const bool is_named = row.at("level") != "warning" && std::ranges::count(pockets, text_of(row.at("pocket"))) > 0;
    if (is_named || (options.all && !row.at("alarm").is_null() && row.at("alarm") != "acknowledged")) {
      ids.push_back(row.at("id"));
    }
  }
  return ids;
}

/// In parts, since a body has a limit. Gives the answers as one.
Json send_acknowledgement(ReplicaClient& replica_client, Json given, const Json& ids) {
  constexpr double patience_s = 30;
  constexpr std::ptrdiff_t most_in_a_call = 10'000;
  Json all;
  for (auto first = ids.begin(); all.is_null() || first != ids.end();) {
    const auto last = first + std::min(most_in_a_call, ids.end() - first);
    given["constraints"] = Json(std::exchange(first, last), last);
    const std::string body = given.dump(-1, ' ', false, Json::error_handler_t::replace);
    const Json answer = expect(replica_client.insist(
        [&](Client& client) { return client.send("PUT", "/v1/constraints/acknowledgement", "application/json", body); },
        for_seconds(patience_s)));
    for (const char* result : {"acknowledged", "raised_since", "without_alarm"}) {
      Json& so_far = *all.emplace(result, Json::array()).first;
      so_far.insert(so_far.end(), answer.at(result).begin(), answer.at(result).end());
    }
  }
  return all;
}

void acknowledge(const AcknowledgeOptions& options) {
  if (options.ids.empty() && !options.all) {
    throw InputError("name the alarms by the ids that `tieline constraints` prints, or give --all");
  }
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::submit, ReplicaDiscovery::Default::only_center);
  replica_client.find_one_that_answers();
  Json given{{"snapshot", options.snapshot}, {"note", options.note}};
  if (options.solved) {
    given["study"] = nullptr;
  }
  if (options.turn != 0) {
    given["turn"] = options.turn;
  }
  const Json answer = send_acknowledgement(replica_client, given, ids_to_acknowledge(replica_client, options));
  fmt::print("Acknowledged: {}\n", answer.at("acknowledged").size());
  std::vector<std::string> flaws;
  if (const Json& later = answer.at("raised_since"); !later.empty()) {
    flaws.push_back(fmt::format("raised since snapshot {}, so look at them again, and give that list's --turn: {}",
                                options.snapshot, text_of(later)));
  }
  if (const Json& none = answer.at("without_alarm"); !none.empty()) {
    flaws.push_back("without an alarm: " + text_of(none));
  }
  if (!flaws.empty()) {
    throw std::runtime_error(fmt::format("NOT acknowledged, since they are {}", fmt::join(flaws, "; and ")));
  }
}

void add_acknowledge(CLI::App& app) {
  auto options = std::make_shared<AcknowledgeOptions>();
  CLI::App& command = *app.add_subcommand("acknowledge", "Acknowledge alarms of the live list");
  options->where.declare(command);
  CLI::Option* ids = command.add_option("ids", options->ids, "Of constraints or pockets, as `constraints` prints them");
  command.add_flag("--all", options->all, "Every alarm that awaits it")->excludes(ids);
  command.add_option("--snapshot", options->snapshot, "That of the list which you have seen; nothing later is covered")
      ->required()
      ->check(positive_id());
  command.add_flag("--solved", options->solved, "That list was of its solution, and not of an estimate before it");
  command.add_option("--turn", options->turn, "That of the list too. Default: the first list of that snapshot")
      ->check(positive_id());
  command.add_option("--note", options->note, "For your colleagues, and the handover");
  command.callback([options] { acknowledge(*options); });
}

}  // namespace

void add_constraints(CLI::App& app) {
  auto options = std::make_shared<ConstraintsOptions>();
  CLI::App& command =
      *app.add_subcommand("constraints", "List a center's elements that are near or past a limit, with their alarms");
  options->where.declare(command);
  CLI::Option* id =
      command.add_option("id", options->snapshot, "A solution. Default: the live list")->check(positive_id());
  command.add_option("--since", options->since, "Print the handover of a shift that began at this time")->excludes(id);
  command.add_flag("--unfold", options->unfold, "Give each bus of a pocket a line of its own");
  add_allow_stale_flag(command, options->allow_stale);
  add_rows_option(command, options->rows);
  command.add_flag("--json", options->json, "Print all of them as JSON");
  command.callback([options] { constraints(*options); });
  add_acknowledge(app);
}

}  // namespace tieline::cli
