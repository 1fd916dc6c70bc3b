#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/file.hpp"
#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/options.hpp"
#include "cli/outage_names.hpp"
#include "cli/replica_discovery.hpp"
#include "cli/wording.hpp"
#include "grid/formats/csv.hpp"

namespace tieline::cli {
namespace {

namespace fs = std::filesystem;

struct ExportOptions {
  ReplicaDiscovery where;
  std::uint64_t snapshot = 0;
  std::string contingency;
  bool settled = false;
  std::string csv_folder;
  std::string case_file;
};

using Columns = std::vector<std::string>;

const std::map<std::string, Columns>& tables() {
  static const std::map<std::string, Columns> all = {
      {"solution",
       {"snapshot", "center", "contingency", "name", "measured_at", "age_s", "partial", "lost_load_mw",
        "lost_generation_mw", "unsolved_load_mw", "slack_mw", "unrated_branches", "connected", "stage"}},
      {"cautions", {"kind", "level", "count", "message"}},
      {"contingencies", {"id", "key"}},
      {"dc_terminals", {"line", "bus", "running", "p_mw", "q_mvar", "peer", "name", "label"}},
      {"measurements",
       {"table", "element", "field", "measured", "solved", "difference", "tolerance", "unit", "fits", "name", "label"}},
      {"unsolved_buses", {"bus", "name", "label", "voltage_level", "substation"}},
      {"buses", {"bus", "vm_pu", "va_deg", "name", "label", "voltage_level", "substation"}},
      {"generators", {"element", "p_mw", "q_mvar", "name", "label"}},
      {"branches",
       {"element", "p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar", "name", "label", "from_bus", "to_bus",
        "from_name", "to_name", "limit", "unit", "loading_percent"}},
      {"ties",
       {"id", "p_mw", "q_mvar", "element", "name", "label", "from_bus", "to_bus", "from_name", "to_name", "limit",
        "unit", "loading_percent"}},
      {"violations", {"contingency",      "name",      "center",        "kind",        "element",       "value",
                      "base_value",       "limit",     "standing",      "unit",        "element_name",  "label",
                      "from_bus",         "to_bus",    "from_name",     "to_name",     "end",           "limit_name",
                      "limit_duration_s", "allowed_s", "limit_element", "limit_label", "voltage_level", "substation"}},
      {"losses", {"contingency", "name", "center", "lost_load_mw", "dark_buses", "lost_generation_mw"}},
      {"no_solution", {"contingency", "name", "center", "reason", "margin", "unstudied", "hurried"}},
      {"devices",
       {"kind", "element", "position", "base_position", "status", "value", "low", "high", "unit", "name", "label"}},
      {"moves",
       {"contingency", "name", "center", "kind", "element", "position", "base_position", "hunting", "element_name",
        "label"}},
      {"unconnected", {"contingency", "name", "center"}},
      {"gave_way", {"contingency", "name", "center", "margin", "bus", "vm_pu", "base_vm_pu", "element_name", "label"}}};
  return all;
}

/// A spreadsheet runs text that starts like a formula, and makes a number or a date of some that starts with a digit,
/// such as the key 12345678901234e5. An apostrophe before it keeps it text.
std::string cell(const Json& value) {
  if (!value.is_string()) {
    return value.is_null() ? "" : value.dump();
  }
  const std::string_view text = value.get_ref<const std::string&>();
  std::string marked = text.find_first_of("=+-@\t\r\n .'\"0123456789") == 0 ? "'" : "";
  for (std::size_t at = 0; at < text.size(); ++at) {
    marked += text[at];
    // A spreadsheet that splits at one of these sees our quotes in the middle of a cell, where they protect nothing.
    if (text[at] == ';' || text[at] == '\t' || text[at] == '|') {
      const std::size_t next = text.find_first_not_of("\t\r\n \"", at + 1);
      marked += next != std::string_view::npos && text.find_first_of("=+-@", next) == next ? "'" : "";
    }
  }
  const std::string written = grid::csv_cell(marked);
  return written == marked && marked.find_first_of(";\t|") != std::string::npos ? '"' + marked + '"' : written;
}

/// In a table with outages, `name` is the outage's.
void add_outage_names(Json& rows, const Names& names) {
  for (Json& row : rows) {
    if (row.contains("contingency")) {
      if (row.contains("name")) {
        row["element_name"] = row.at("name");
      }
      const auto own = names.find(text_of(row.at("contingency")));
      row["name"] = own == names.end() ? Json() : Json(own->second);
    }
  }
}

Columns without_unused_names(Columns columns, const Json& rows) {
  const bool has_outages = std::ranges::count(columns, "contingency") > 0;
  std::erase_if(columns, [&](const std::string& column) {
    const bool is_of_model = column.ends_with("_name") || column.ends_with("label") || column == "limit_element" ||
                             column == "voltage_level" || column == "substation" || (column == "name" && !has_outages);
    return is_of_model && std::none_of(rows.begin(), rows.end(), [&](const Json& row) { return row.contains(column); });
  });
  return columns;
}

void write_tables(Json area, const Json& solution, const fs::path& folder) {
  const Names names = names_in(area);
  const Json& areas = solution.at("areas");
  Json figures{{"measured_at", solution.at("measured_at")},
               {"partial",
                std::any_of(areas.begin(), areas.end(), [](const Json& each) { return each.at("partial") == true; })}};
  for (const auto& [name, value] : area.items()) {
    if (!value.is_array()) {
      figures[name] = value;
    }
  }
  area["solution"] = Json::array({std::move(figures)});
  Json& gave_way = area["gave_way"] = Json::array();
  for (const Json& outage : area.at("no_solution")) {
    for (const Json& bus : outage.at("gave_way")) {
      gave_way.push_back(bus);
      for (const char* field : {"contingency", "center", "margin"}) {
        gave_way.back()[field] = outage.at(field);
      }
    }
  }
  if (!fs::is_directory(folder)) {
    create_synced_folders(folder);
    fs::permissions(folder, fs::perms::owner_all);
  }
  // Only one table names its solution, so a failure part of the way must not leave those of two.
  const auto draft_of = [&](const std::string& table) { return folder / (table + ".csv.new"); };
  const absl::Cleanup remove_drafts = [&] {
    for (std::error_code ignored; const auto& [table, columns] : tables()) {
      fs::remove(draft_of(table), ignored);
    }
  };
  for (const auto& [table, all_columns] : tables()) {
    add_outage_names(area[table], names);  // An outage's state has no measurements.
    const Columns columns = without_unused_names(all_columns, area.at(table));
    // Without a byte-order mark, Excel reads names in the system's own encoding.
    std::string text = fmt::format("\xEF\xBB\xBF{}\r\n", fmt::join(columns, ","));
    for (Json& row : area.at(table)) {
      for (const std::string& column : columns) {
        text.append(cell(row[column])).append(&column == &columns.back() ? "\r\n" : ",");
      }
    }
    write_file(draft_of(table), text, FileMode::owner_only);
  }
  for (const auto& [table, columns] : tables()) {
    rename_synced(draft_of(table), folder / (table + ".csv"));
  }
}

void export_solution(const ExportOptions& options) {
  const node::Role role = options.case_file.empty() ? node::Role::read : node::Role::admin;
  ReplicaClient replica_client = options.where.replica_client(role, ReplicaDiscovery::Default::only_center);
  const Json outline =
      read_solution(replica_client, options.snapshot, "/area?lists=contingencies", Client::usual_timeout);
  const std::string id = text_of(outline.at("snapshot"));
  const Json solution =
      expect(replica_client.get(solution_path(outline.at("snapshot")), Client::usual_timeout)).at("solution");
  fmt::print(stderr, "{}", caution_lines(outline));
  const std::string query =
      (options.settled ? "?stage=settled" : "?stage=instant") +
      (options.contingency.empty() ? "" : "&contingency=" + key_of(options.contingency, names_in(outline)));
  const auto path_of = [&](std::string_view part) { return fmt::format("/v1/solutions/{}/{}{}", id, part, query); };
  if (options.case_file.empty()) {
    const Json area = read_area(
        replica_client, path_of("area"),
        "contingencies,buses,generators,branches,ties,losses,no_solution,unconnected,unsolved_buses,devices,moves,"
        "dc_terminals,measurements");
    write_tables(area, solution, options.csv_folder);
    if (area.contains("unlisted")) {
      throw std::runtime_error("the tables are written, but violations.csv has the base case's alone: " +
                               text_of(area.at("unlisted")));
    }
  } else {
    const Json answer = expect(replica_client.get(path_of("case"), Client::usual_timeout));
    write_file(options.case_file, answer.at("case").get<std::string>(), FileMode::owner_only);
  }
  fmt::print("Wrote {}'s part of solution {} to {}{}\nIt was measured {} ago\n", text_of(outline.at("center")), id,
             options.csv_folder, options.case_file, age_text(outline.at("age_s")));
}

}  // namespace

void add_export(CLI::App& app) {
  auto options = std::make_shared<ExportOptions>();
  CLI::App& command = *app.add_subcommand("export", "Write a center's part of a solution as CSV or a MATPOWER case");
  options->where.declare(command);
  add_solution_id(command, options->snapshot);
  command.add_option("--contingency", options->contingency, "The state after this outage: an own name, or any key");
  add_settled_flag(command, options->settled);
  CLI::App& format = *command.add_option_group("Format")->require_option(1);
  format.add_option("--csv", options->csv_folder, "A folder, for one file per table");
  format.add_option("--matpower", options->case_file,
                    "A case file, with the ties as injections. Needs the admin token");
  command.callback([options] { export_solution(*options); });
}

}  // namespace tieline::cli
