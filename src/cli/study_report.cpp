#include "cli/study_report.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/files.hpp"
#include "cli/commands.hpp"
#include "cli/findings_text.hpp"
#include "cli/options.hpp"
#include "cli/outages_text.hpp"
#include "cli/relief_report.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

constexpr double patience_s = 10;

Response read(ReplicaClient& replica_client, const std::string& path, Client::Timeout timeout = Client::usual_timeout) {
  replica_client.find_one_that_answers();
  return replica_client.insist([&](Client& client) { return client.get(path, timeout); }, for_seconds(patience_s));
}

// The study's own deadline ends this. The waits are short, so that a paused replica is soon left for another.
Json await_end(ReplicaClient& replica_client, const std::string& path) {
  Json study;
  do {
    study = expect(read(replica_client, path + "?wait=1", std::chrono::seconds(7)));
  } while (study.at("state") == "pending");
  return study;
}

void print_changes(const std::string& text) {
  constexpr std::size_t most_rows = 6;
  const std::vector<std::string> lines = absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  if (!lines.empty()) {
    const auto rows = std::span(lines).subspan(1);
    const std::string shown = fmt::format("{}", fmt::join(rows.first(std::min(rows.size(), most_rows)), "; "));
    fmt::print("With changes: {}{}.\n", rows.empty() ? "NONE, but for a header" : printable(shown),
               rows.size() > most_rows ? fmt::format("; and {} more", rows.size() - most_rows) : "");
  }
}

/// Another center wrote it, and a second line could pass for this program's.
std::string sharing_text(const Json& study) {
  std::string title = text_of(study.at("title"));
  std::ranges::replace(title, '\n', '?');
  return fmt::format("by {}: {}", text_of(study.at("asker")), title);
}

void print_heading(const Json& study, bool is_settled) {
  fmt::print("{} {} of snapshot {}. It is not a solution.\n", study.at("advisory") == true ? "ADVISORY study" : "Study",
             text_of(study.at("study")), text_of(study.at("snapshot")));
  if (!study.value("title", Json()).is_null()) {
    fmt::print("Shared {}\n", sharing_text(study));
  }
  if (const Json with = study.value("with", Json()); !with.is_null()) {
    fmt::print("It is with study {}.\n", text_of(with));
  }
  for (const auto& [center, age_s] : study.at("equivalent_age_s").items()) {
    fmt::print("{} is absent{}.\n", center,
               age_s.is_null()
                   ? ""
                   : fmt::format(": its equivalent is {} old, and its outages are not studied", age_text(age_s)));
  }
  if (!study.at("forecast_for").is_null()) {
    const Json& without = study.at("without_forecast");
    fmt::print("It looks ahead to {}{}.\n", text_of(study.at("forecast_for")),
               without.empty() ? "" : ", with NO FORECAST from " + text_of(without));
  }
  if (study.at("state") == "failed") {
    fmt::print("It has failed: {}.\n", text_of(study.at("message")));
    return;
  }
  print_changes(study.at("changes"));
  const bool shows_all_changes = study.value("with", Json()).is_null() && !text_of(study.at("changes")).empty();
  if (const Json centers = study.value("changed_by", Json()); !centers.empty() && !shows_all_changes) {
    fmt::print("It has the changes of {}, which stay with their centers.\n", text_of(centers));
  }
  const Json& counts = study.at(is_settled ? "settled" : "contingencies");
  const char* status = study.at("advisory") == true ? "estimated" : "solved";
  fmt::print("Measured {} ago. Outages{}: {} {}, {} without a solution.\n", age_text(study.at("age_s")),
             is_settled ? ", once settled" : "", text_of(counts.at(status)), status, text_of(counts.at("no_solution")));
  if (!is_settled) {
    print_settled_counts(study);
  }
  if (const int beyond = study.value("outages_beyond_bound", 0); beyond > 0) {
    fmt::print("NOT SHOWN: {} outages, which with these changes move the shared slack too far.\n", beyond);
  }
}

void print_area(const Json& study, const Json& area, const StudyView& view) {
  print_heading(study, view.settled);
  fmt::print("{}", caution_lines(area));
  if (!view.contingency) {
    print_troubled_outages(area, view.rows);
  }
  fmt::print("\n{}\n", study.value("scope", "Other centers are NOT ASSESSED."));
}

void print_violations(const Json& area, std::size_t rows) {
  std::vector<const Json*> found;
  for (const Json& violation : area.at("violations")) {
    found.push_back(&violation);
  }
  std::ranges::stable_sort(found, std::greater{}, [](const Json* each) {
    return std::abs(each->at("value").get<double>() / each->at("limit").get<double>() - 1);
  });
  violation_table(found, names_in(area), rows).print("Violations", rows);
}

void print_differences(const Json& differences, const Names& names, std::size_t rows) {
  fmt::print("\n{} against solution {}:\n", text_of(differences.at("center")),
             text_of(differences.at("compared_with")));
  if (!differences.value("same_settings", true)) {
    fmt::print(
        "That was solved under OTHER SETTINGS of the slack or the reactive limits, which may cause all of this.\n");
  }
  const auto total = [&](const char* state) { return differences.at("violation_counts").at(state).get<std::size_t>(); };
  print_compared(differences.at("violations"),
                 {"change", "New violations", "Violations in both", "Cleared violations", total}, names, rows);
  const auto print = [&](const char* list, const char* title, Table table, const auto& cells) {
    const Json listed = differences.value(list, Json::array());
    for (const Json& row : listed) {
      table.add(cells(row));
    }
    if (!listed.empty()) {
      table.print(title, rows);
    }
  };
  print("outages", "Outages with another verdict", Table({"outage", "study", "published"}), [&](const Json& row) {
    return Table::Row{outage_text(row.at("key"), row.at("center"), names),
                      text_of(row.at(row.at("reason").is_null() ? "status" : "reason")),
                      !row.value("was_assessed", true)       ? "not assessed"
                      : row.at("published_reason").is_null() ? "had a solution"
                                                             : text_of(row.at("published_reason"))};
  });
  print("losses", "Outages that lose more or less load here", Table({"outage", ">MW", ">published"}),
        [&](const Json& row) {
          return Table::Row{outage_text(row.at("key"), row.at("center"), names), fixed(row.at("lost_load_mw"), 1),
                            fixed(row.at("published_lost_load_mw"), 1)};
        });
  print("branches", "Greatest changes of flow in the base case",
        Table({"branch", ">MW", ">published", ">loading %", ">published", "ends"}), [](const Json& row) {
          return Table::Row{with_name(row, "element"),
                            fixed(row.at("p_mw"), 1),
                            fixed(row.at("published_p_mw"), 1),
                            fixed(row.at("loading_percent"), 1),
                            fixed(row.at("published_loading_percent"), 1),
                            ends_of(row)};
        });
  print("buses", "Greatest changes of voltage in the base case", Table({"bus", ">pu", ">published"}),
        [](const Json& row) {
          return Table::Row{with_name(row, "bus"), fixed(row.at("vm_pu"), 4), fixed(row.at("published_vm_pu"), 4)};
        });
}

std::string kind_of(const Json& study) {
  const std::string kind = study.at("advisory") == true         ? "ADVISORY, without " + text_of(study.at("absent"))
                           : study.value("has_relief", false)   ? "relief"
                           : study.at("forecast_for").is_null() ? "what-if"
                                                                : "ahead to " + text_of(study.at("forecast_for"));
  return kind + (study.at("has_changes") == true ? ", with changes" : "");
}

}  // namespace

void StudyView::declare(CLI::App& command) {
  command.add_option("--contingency", contingency, "Show the violations after this outage: a name or a key");
  add_settled_flag(command, settled);
  add_rows_option(command, rows);
  command.add_flag("--json", json, "Print the study as JSON, with its area and differences");
}

void report_study(ReplicaClient& replica_client, const std::string& id, const StudyView& view) {
  const std::string path = "/v1/studies/" + escape(id);
  Json study = await_end(replica_client, path);
  if (study.at("state") == "failed") {
    view.json ? fmt::print("{}\n", study.dump()) : print_heading(study, view.settled);
    throw Exit{ExitCode::incomplete};
  }
  const char* stage = view.settled ? "settled" : "instant";
  const auto read_area = [&](const std::string& more) {
    return expect(read(replica_client, fmt::format("{}/area?stage={}{}", path, stage, more)));
  };
  const Json outline = read_area("&lists=contingencies,losses,no_solution,unconnected");
  const std::string outage = view.contingency ? "&contingency=" + key_of(*view.contingency, names_in(outline)) : "";
  const std::size_t limit = view.json || view.rows == 0 ? INT64_MAX : view.rows;
  const Response compared = read(replica_client, fmt::format("{}/differences?stage={}&limit={}", path, stage, limit));
  const Json differences = compared.status == 404 || compared.status == 410 ? Json() : expect(compared);
  const bool has_relief = study.value("has_relief", false);
  const Response relieved = has_relief ? read(replica_client, path + "/relief") : Response();
  const bool has_no_state = relieved.status == 409;
  const Json relief = has_relief && !has_no_state ? expect(relieved) : Json();
  if (view.json) {
    study["relief"] = relief;
    study["area"] = read_area(outage);
    study["differences"] = differences;
    fmt::print("{}\n", study.dump());
  } else if (view.contingency || differences.is_null()) {
    const Json area = read_area(outage + "&lists=contingencies,losses,no_solution,unconnected,violations");
    print_area(study, area, view);
    print_violations(area, view.rows);
  } else {
    print_area(study, outline, view);
    if (!has_relief || study.at("has_changes") == true || !study.at("forecast_for").is_null()) {
      print_differences(differences, names_in(outline), view.rows);
    }
  }
  if (has_no_state) {
    throw std::runtime_error("nothing can be relieved: " + printable(relieved.message()));
  }
  if (has_relief && !view.json) {
    print_relief(relief, names_in(outline), view.rows);
  }
  if (view.plan_file) {
    write_file(*view.plan_file, relief.at("plan").at("changes").get<std::string>());
  }
}

void print_study_list(const Json& studies, std::size_t rows) {
  Table table({"study", "asked", ">snapshot", "state", ">outages", "kind", "shared"});
  for (const Json& study : studies) {
    table.add({text_of(study.at("study")), text_of(study.at("asked_at")), text_of(study.at("snapshot")),
               text_of(study.at("state")) + (study.at("reason").is_null() ? "" : ": " + text_of(study.at("reason"))),
               study.at("chosen_outages").is_null() ? "all" : text_of(study.at("chosen_outages")), kind_of(study),
               study.value("title", Json()).is_null() ? "" : sharing_text(study)});
  }
  table.print("Studies", rows);
}

}  // namespace tieline::cli
