#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/check.hpp"
#include "cli/commands.hpp"
#include "cli/findings_text.hpp"
#include "cli/options.hpp"
#include "cli/outage_names.hpp"
#include "cli/outages_text.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/table.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

struct ShowOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  bool area = false;
  bool ties = false;
  bool contingencies = false;
  std::string contingency;
  bool last_state = false;
  bool settled = false;
  bool allow_stale = false;
  std::size_t rows = 10;
  bool json = false;
};

/// The items of `list`, highest `weight` first.
template <typename Weight>
std::vector<const Json*> worst_first(const Json& list, const Weight& weight) {
  std::vector<std::pair<double, const Json*>> weighed;
  for (const Json& item : list) {
    weighed.emplace_back(-weight(item), &item);
  }
  std::ranges::sort(weighed);
  std::vector<const Json*> items;
  std::ranges::transform(weighed, std::back_inserter(items), [](const auto& pair) { return pair.second; });
  return items;
}

void print_heading(const Json& read) {
  const Json& solution = read.at("solution");
  const Json& counts = solution.at("contingencies");
  fmt::print("Solution {}, measured {} ago{}, combined by {}\n", text_of(solution.at("snapshot")),
             age_text(read.at("age_s")), read.at("possibly_stale") == true ? " (A NEWER ONE MAY EXIST)" : "",
             combiner_text(solution.at("combiner")));
  fmt::print("{} areas and {} ties, worst tie mismatch {:.1e} pu\n", solution.at("areas").size(),
             solution.at("ties").size(), solution.at("max_tie_mismatch_pu").get<double>());
  fmt::print("{} outages: {} solved, {} without a solution; {} darken buses, {} overload a tie\n",
             text_of(counts.at("total")), text_of(counts.at("solved")), text_of(counts.at("no_solution")),
             text_of(counts.at("islanding")), text_of(counts.at("overloading")));
  print_settled_counts(solution);
}

void print_violations(const Json& area, const Names& names, std::size_t rows) {
  // How far past its limit, in the steps by which a violation counts as worse: 2% of a rating, or 0.005 pu.
  const auto severity = [](const Json& found) {
    const double excess = std::abs(found.at("value").get<double>() - found.at("limit").get<double>());
    return found.at("kind") == "flow" ? excess / found.at("limit").get<double>() / 0.02 : excess / 0.005;
  };
  violation_table(worst_first(area.at("violations"), severity), names, rows).print("Violations, worst first", rows);
}

void print_devices(const Json& area, const Names& names, std::size_t rows) {
  const auto device_text = [](const Json& row) { return text_of(row.at("kind")) + " " + with_name(row, "element"); };
  Table moves({"outage", "device", ">from", ">to", "remark"});
  for (const Json* move :
       worst_first(area.at("moves"), [](const Json& each) { return each.at("hunting") == true ? 1 : 0; })) {
    moves.add({outage_text(move->at("contingency"), move->at("center"), names), device_text(*move),
               fixed(move->at("base_position"), 0), fixed(move->at("position"), 0),
               move->at("hunting") == true    ? "HUNTING"
               : move->at("kind") == "scheme" ? "fires"
                                              : ""});
  }
  if (!area.at("moves").empty()) {
    moves.print("Devices here that move", rows);
  }
  Table outside({"device", ">position", ">value", ">low", ">high", "unit"});
  bool has_any = false;
  for (const Json& device : area.at("devices")) {
    if (const int decimals = device.at("unit") == "pu" ? 4 : 1; device.at("status") == "out_of_band") {
      outside.add({device_text(device), fixed(device.at("position"), 0), fixed(device.at("value"), decimals),
                   fixed(device.at("low"), decimals), fixed(device.at("high"), decimals), text_of(device.at("unit"))});
      has_any = true;
    }
  }
  if (has_any) {
    outside.print("Devices outside their bands", rows);
  }
}

void print_measurements(const Json& area, std::size_t rows) {
  if (!area.contains("measurements") || area.at("measurements").empty()) {
    return;
  }
  Table table({"element", "field", ">measured", ">solved", ">difference", "unit", "fits"});
  for (const Json& each : area.at("measurements")) {
    if (const int decimals = each.at("unit") == "pu" ? 4 : 1; !table.skips_row(rows)) {
      table.add({text_of(each.at("table")) + " " + with_name(each, "element"), text_of(each.at("field")),
                 fixed(each.at("measured"), decimals), fixed(each.at("solved"), decimals),
                 fixed(each.at("difference"), decimals), text_of(each.at("unit")),
                 each.at("fits") == true ? "yes" : "NO"});
    }
  }
  table.print("Measurements, the furthest first", rows);
}

void print_findings(const Json& area, std::size_t rows) {
  const Names names = titles_in(area);
  const Json& outage = area.at("contingency");
  fmt::print("\n{}, {}{}: slack {} MW, lost load {} MW, {} unrated branches\n", text_of(area.at("center")),
             outage.is_null() ? "base case" : "after outage " + outage_text(outage, "another center", names),
             area.at("stage") != "settled" ? ""
             : outage.is_null()            ? " and settled outages"
                                           : ", settled",
             fixed(area.at("slack_mw"), 1), fixed(area.at("lost_load_mw"), 1), text_of(area.at("unrated_branches")));
  if (area.at("lost_generation_mw") != 0) {
    fmt::print("Lost generation: {} MW\n", fixed(area.at("lost_generation_mw"), 1));
  }
  if (outage.is_null()) {
    print_troubled_outages(area, rows);
  }
  print_devices(area, names, rows);
  print_measurements(area, rows);
  print_violations(area, names, rows);
  if (!outage.is_null()) {
    fmt::print("These are this center's alone. Others may have some, which only they can see.\n");
  }
}

/// One row per item, with the named fields, and its ends, loading and name if the items have them.
void print_list(const Json& list, std::string_view title, const Table::Row& fields, std::size_t rows) {
  const bool has_ends = !list.empty() && list.front().contains("from_bus");
  const bool has_names = std::any_of(list.begin(), list.end(), [](const Json& item) { return !name_of(item).empty(); });
  Table::Row headings;
  std::ranges::transform(fields, std::back_inserter(headings), [](const std::string& field) { return ">" + field; });
  if (has_ends) {
    headings.insert(headings.end(), {"ends", ">limit", ">loading"});
  }
  if (has_names) {
    headings.emplace_back("name");
  }
  Table table(headings);
  for (const Json& item : list) {
    if (table.skips_row(rows)) {
      continue;
    }
    Table::Row row{text_of(item.at(fields.front()))};
    std::transform(fields.begin() + 1, fields.end(), std::back_inserter(row),
                   [&](const std::string& field) { return fixed(item.at(field), field.ends_with("vm_pu") ? 4 : 2); });
    if (has_ends) {
      const bool is_rated = !item.at("limit").is_null();
      row.insert(row.end(),
                 {ends_of(item), is_rated ? fixed(item.at("limit"), 0) + " " + text_of(item.at("unit")) : "-",
                  is_rated ? fixed(item.at("loading_percent"), 0) + "%" : "-"});
    }
    if (has_names) {
      row.push_back(name_of(item));
    }
    table.add(std::move(row));
  }
  table.print(title, rows);
}

void print_last_state(const Json& area, std::size_t rows) {
  const Json& unsolved = area.at("no_solution");
  const Json& entry = *std::find_if(unsolved.begin(), unsolved.end(),
                                    [&](const Json& each) { return each.at("contingency") == area.at("contingency"); });
  fmt::print("\nOutage {} has NO SOLUTION: {}\n",
             outage_text(entry.at("contingency"), entry.at("center"), titles_in(area)), verdict_text(entry));
  fmt::print("{}, in the last state that held, with a share of {} of that outage\n", text_of(area.at("center")),
             fixed(area.at("share"), 2));
  print_list(entry.at("gave_way"), "Buses here that gave way, the fastest first", {"bus", "base_vm_pu", "vm_pu"}, rows);
}

void print_state(const Json& area, std::size_t rows) {
  print_list(area.at("ties"), "Ties", {"id", "p_mw", "q_mvar"}, rows);
  if (!area.at("dc_terminals").empty()) {
    print_list(area.at("dc_terminals"), "DC terminals", {"line", "p_mw", "q_mvar"}, rows);
  }
  print_list(area.at("buses"), "Buses", {"bus", "vm_pu", "va_deg"}, rows);
  print_list(area.at("generators"), "Generators", {"element", "p_mw", "q_mvar"}, rows);
  print_list(area.at("branches"), "Branches", {"element", "p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar"}, rows);
}

/// Only ratings are public. Limits at an end are known for this center's own ties.
void print_ties(const Json& solution, const Json& area, std::size_t rows) {
  std::map<std::uint32_t, double> own;
  for (const Json& tie : area.at("ties")) {
    const Json& percent = tie.at("loading_percent");
    own[tie.at("id")] = percent.is_null() ? -1 : percent.get<double>();
  }
  const auto public_loading = [](const Json& tie) {
    const auto mva = [&](const char* p, const char* q) {
      return std::hypot(tie.at(p).get<double>(), tie.at(q).get<double>());
    };
    const Json& limit = tie.at("base_limit_mva");
    return limit.is_null() || tie.at("unsolved") == true
               ? -1
               : 100 * std::max(mva("p_from_mw", "q_from_mvar"), mva("p_to_mw", "q_to_mvar")) / limit.get<double>();
  };
  const auto loading = [&](const Json& tie) {
    const auto found = own.find(tie.at("id"));
    return std::max(public_loading(tie), found == own.end() ? -1 : found->second);
  };
  Table table({">tie", "from", "to", ">MW", ">MVAr", ">loading", "breakers"});
  for (const Json* tie : worst_first(solution.at("ties"), loading)) {
    const int closed = (tie->at("from_closed") == true ? 1 : 0) + (tie->at("to_closed") == true ? 1 : 0);
    table.add({text_of(tie->at("id")), text_of(tie->at("from_center")), text_of(tie->at("to_center")),
               fixed(tie->at("p_from_mw"), 1), fixed(tie->at("q_from_mvar"), 1),
               tie->at("unsolved") == true ? "unsolved"
               : loading(*tie) < 0         ? (own.contains(tie->at("id")) ? "unrated" : "not public")
                                           : fmt::format("{:.0f}%", loading(*tie)),
               std::array{"open", "OPEN AT ONE END", "closed"}.at(closed)});
  }
  table.print("Ties, most loaded first", rows);
}

void print_outages(const Json& outages, const Names& names, std::size_t rows) {
  const auto is_unsettled = [](const Json& outage) {
    return outage.contains("settled") && outage.at("settled").at("status") != "solved";
  };
  const auto gravity = [&](const Json& outage) {
    return outage.at("status") != "solved" || is_unsettled(outage)
               ? HUGE_VAL
               : static_cast<double>(outage.at("overloaded_ties").size()) +
                     (outage.at("islanding") == true ? 0.25 : 0) + (outage.at("connected") == false ? 0.5 : 0);
  };
  Table table({"outage", "result", "overloaded ties"});
  for (const Json* outage : worst_first(outages, gravity)) {
    if (table.skips_row(rows)) {
      continue;
    }
    table.add({outage_text(outage->at("key"), outage->at("center"), names),
               outage->at("status") != "solved" ? "NO SOLUTION: " + verdict_text(*outage)
               : is_unsettled(*outage)
                   ? "NO SOLUTION once settled: " + verdict_text(outage->at("settled"))
                   : fmt::format("solved{}{}", outage->at("connected") == false ? ", NOT CONNECTED" : "",
                                 outage->at("islanding") == true ? ", darkens buses" : ""),
               text_of(outage->at("overloaded_ties"))});
  }
  table.print("Outages, gravest first", rows);
}

/// A part is asked for by ID, so only `read` knows whether that ID may be stale. Parsing costs ten times the call.
void print_json(const Response& part, const Json& read) {
  if (part.ok() && read.at("possibly_stale") == false) {
    fmt::print("{}\n", part.body);
    return;
  }
  Json answer = expect(part);
  answer["possibly_stale"] = true;
  fmt::print("{}\n", answer.dump());
}

void show(const ShowOptions& options) {
  ReplicaClient replica_client =
      options.where.replica_client(node::Role::read, ReplicaDiscovery::Default::first_center);
  const Json read = read_solution(replica_client, options.snapshot, fmt::format("?allow_stale={}", options.allow_stale),
                                  std::chrono::seconds(5));
  const auto fetch = [&](const std::string& part) {
    const std::string stale = !options.allow_stale                  ? ""
                              : part.find('?') == std::string::npos ? "?allow_stale=true"
                                                                    : "&allow_stale=true";
    return replica_client.get(solution_path(read.at("solution").at("snapshot")) + "/" + part + stale,
                              Client::usual_timeout);
  };
  const auto get = [&](const std::string& part) { return expect(fetch(part)); };
  const std::string stage = options.settled ? "stage=settled" : "stage=instant";
  std::string area = "area?" + stage;
  if (!options.contingency.empty()) {
    const Json own = get("area?lists=contingencies");
    area += "&contingency=" + key_of(options.contingency, names_in(own), titles_in(own)) +
            (options.last_state ? "&last_state=true" : "");
  }
  if (options.json) {
    if (options.area || !options.contingency.empty()) {
      print_json(fetch(area), read);
    } else if (options.contingencies) {
      print_json(fetch("contingencies?" + stage), read);
    } else {
      fmt::print("{}\n", read.dump());
    }
    return;
  }
  print_heading(read);
  if (options.ties || options.contingencies) {
    const Json own = get("area?lists=contingencies,ties");
    fmt::print("{}", caution_lines(own));
    options.ties
        ? print_ties(read.at("solution"), own, options.rows)
        : print_outages(get("contingencies?order=margin&" + stage).at("contingencies"), titles_in(own), options.rows);
  } else {
    const Json state =
        read_area(replica_client,
                  fmt::format("{}/{}&allow_stale={}", solution_path(read.at("solution").at("snapshot")), area,
                              options.allow_stale),
                  fmt::format("contingencies,losses,no_solution,unconnected,devices,moves,measurements{}",
                              options.area ? ",buses,generators,branches,ties,dc_terminals" : ""));
    fmt::print("{}", caution_lines(state));
    (options.last_state ? print_last_state : print_findings)(state, options.rows);
    if (options.area) {
      print_state(state, options.rows);
    }
  }
}

}  // namespace

void add_show(CLI::App& app) {
  auto options = std::make_shared<ShowOptions>();
  CLI::App& command = *app.add_subcommand("show", "Show a solution, and what it means for one center");
  options->where.declare(command);
  add_solution_id(command, options->snapshot);
  CLI::Option* area = command.add_flag("--area", options->area, "Also the center's voltages, outputs and flows");
  CLI::Option* outage =
      command.add_option("--contingency", options->contingency,
                         "The state after one outage: this center's name or title for it, or any center's key");
  command.add_flag("--last-state", options->last_state, "Of a collapse: the last state that held on the way")
      ->needs(outage);
  add_settled_flag(command, options->settled);
  CLI::Option* ties = command.add_flag("--ties", options->ties, "Every tie's flow instead")->excludes(area, outage);
  command.add_flag("--contingencies", options->contingencies, "Every center's outages instead")
      ->excludes(area, outage, ties);
  add_allow_stale_flag(command, options->allow_stale);
  add_rows_option(command, options->rows);
  command.add_flag("--json", options->json, "Print the solution, or the chosen part, as JSON");
  command.callback([options] { show(*options); });
}

}  // namespace tieline::cli
