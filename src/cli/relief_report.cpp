#include "cli/relief_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "cli/findings_text.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

/// Factors compare only within one of these.
struct Kind {
  const char* title;
  const char* unit;
  std::array<std::string_view, 2> fields;
  int decimals;
};
constexpr std::array kinds{Kind{"Units", "MW", {"pg"}, 1},
                           Kind{"Setpoints", "pu", {"vg"}, 4},
                           Kind{"Shunts", "MVAr", {"bs", "b"}, 1},
                           Kind{"Taps", "pu", {"tap"}, 4},
                           Kind{"Phase shifters", "degree", {"shift"}, 2},
                           Kind{"Loads", "MW", {"pd", "p"}, 1}};

bool is_of(const Kind& kind, const Json& control) {
  return std::ranges::count(kind.fields, text_of(control.at("field"))) > 0;
}

int decimals_of(const Json& control) {
  const auto* kind = std::ranges::find_if(kinds, [&](const Kind& each) { return is_of(each, control); });
  return kind == kinds.end() ? 0 : kind->decimals;
}

std::string control_text(const Json& control) {
  return text_of(control.at("table")) + " " + with_name(control, "element");
}

std::string factor_text(const Json& row) {
  return row.at("factor").is_null() ? "-" : fmt::format("{:+.3g}", row.at("factor").get<double>());
}

std::string state_text(const Json& relief, const Names& names) {
  return relief.at("contingency").is_null()
             ? "in the base case"
             : "after " + outage_text(relief.at("contingency"), relief.at("center"), names) +
                   (relief.at("stage") == "settled" ? ", once settled" : "");
}

std::string amount_text(const Json& relief, const char* name) {
  return fmt::format("{} {}", fixed(relief.at(name), relief.at("kind") == "flow" ? 1 : 4), text_of(relief.at("unit")));
}

void print_limits(const Json& violations, std::string_view title, const Names& names, std::size_t rows) {
  std::vector<const Json*> found;
  for (const Json& violation : violations) {
    found.push_back(&violation);
  }
  if (!found.empty()) {
    violation_table(found, names, rows).print(title, rows);
  }
}

std::string verdict_on(const Json& relief) {
  const bool is_cured = relief.at("cured") == true;
  if (relief.at("plan").at("moves").empty()) {
    const Json setback = relief.at("plan").value("setback", Json());
    return is_cured ? "It needs no plan."
           : setback.is_null() || setback == "other_controls"
               ? "NOT CURED: no plan helps that keeps this center's balance. Share it to ask a neighbour."
               : "NOT CURED: no plan was found. Share it to ask a neighbour.";
  }
  const std::string after = amount_text(relief, "after");
  if (is_cured) {
    return fmt::format(
        "CURED: an AC solve with this plan gives {}, and no new violation here now or in that state.\n"
        "Other outages and other centers are not assessed.",
        after);
  }
  return fmt::format("NOT CURED: an AC solve with this plan gives {}{}.", after,
                     relief.at("new_violations").empty() ? "" : ", and new violations");
}

void print_end(const Json& plan) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 4> setbacks{
      {{"no_solution", "A larger plan had no solution."},
       {"lost_load", "A larger plan lost more load."},
       {"other_stage", "A larger plan made it worse in the outage's other stage."},
       {"search_ended", "The search ended there, and another plan may do more."}}};
  for (const auto& [name, text] : setbacks) {
    if (plan.value("setback", Json()) == name) {
      fmt::print("{}\n", text);
    }
  }
  const Json unused = plan.value("unused", Json::array());
  std::vector<std::string_view> titles;
  for (const Kind& kind : kinds) {
    if (std::ranges::any_of(unused, [&](const Json& field) { return is_of(kind, {{"field", field}}); })) {
      titles.emplace_back(kind.title);
    }
  }
  if (!titles.empty()) {
    fmt::print("These would help, and the plan does not move them: {}.\n", fmt::join(titles, ", "));
  }
}

void print_plan(const Json& relief, const Names& names, std::size_t rows) {
  fmt::print("{}\n", verdict_on(relief));
  print_end(relief.at("plan"));
  Table table({"control", "field", ">from", ">to"});
  Json::array_t moves = relief.at("plan").at("moves");
  std::ranges::stable_sort(moves, std::greater{}, [](const Json& move) {
    return std::pair(move.at("field") != "pg", std::abs(move.at("to").get<double>() - move.at("from").get<double>()));
  });
  for (const Json& move : moves) {
    table.add({control_text(move), text_of(move.at("field")), fixed(move.at("from"), decimals_of(move)),
               fixed(move.at("to"), decimals_of(move))});
  }
  if (!moves.empty()) {
    constexpr std::size_t usual_moves = 20;
    table.print(fmt::format("Plan, with {} MW up and as much down", fixed(relief.at("plan").at("mw"), 1)),
                rows == 0 ? 0 : std::max(rows, usual_moves));
  }
  print_limits(relief.at("new_violations"), "NEW violations with the plan", names, rows);
  print_limits(relief.at("worsened"), "Violations that the plan makes worse", names, rows);
  print_limits(relief.at("obstacles"), "Limits that hold the plan back", names, rows);
}

void print_factors(const Json& relief, std::size_t rows) {
  const std::string factor = relief.value("unit", Json()).is_null() ? "factor" : text_of(relief.at("unit"));
  for (const Kind& kind : kinds) {
    Table table({"control", fmt::format(">{} per {}", factor, kind.unit), ">now", ">room down", ">room up"});
    bool has_any = false;
    for (const Json& row : relief.at("factors")) {
      if (is_of(kind, row) && !table.skips_row(rows)) {
        has_any = true;
        table.add({control_text(row), factor_text(row), fixed(row.at("value"), kind.decimals),
                   fixed(row.at("down"), kind.decimals), fixed(row.at("up"), kind.decimals)});
      }
    }
    if (has_any) {
      table.print(kind.title, rows);
    }
  }
  Json::array_t by_size = relief.at("ties");
  std::ranges::stable_sort(by_size, std::greater{},
                           [](const Json& tie) { return std::abs(tie.at("factor").get<double>()); });
  Table ties({"branch", "to", fmt::format(">{} per MW", factor)});
  for (const Json& tie : by_size) {
    ties.add({with_name(tie, "element"), text_of(tie.at("peer")), factor_text(tie)});
  }
  ties.print("Ties, for a MW injected at the border", rows);
}

}  // namespace

void print_relief(const Json& relief, const Names& names, std::size_t rows) {
  if (relief.at("element").is_null()) {
    fmt::print(
        "\n{} seeks to relieve an element of its own {}. Raising a control here with a negative factor lowers its "
        "value.\n",
        text_of(relief.at("asker")), state_text(relief, names));
  } else {
    fmt::print("\nRelief of {} {} {}: {}, {}.\n", relief.at("kind") == "flow" ? "branch" : "bus",
               with_name(relief, "element"), state_text(relief, names), amount_text(relief, "value"),
               relief.at("limit").is_null() ? "with no limit" : "against a limit of " + amount_text(relief, "limit"));
  }
  if (!relief.at("plan").is_null()) {
    print_plan(relief, names, rows);
  }
  print_factors(relief, rows);
}

}  // namespace tieline::cli
