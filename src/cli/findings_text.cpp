#include "cli/findings_text.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

/// Such as "TATL at the to end: 60 s allowed". Empty unless it is of a limit at an end.
std::string passed_limit_text(const Json& found) {
  if (!found.contains("end")) {
    return "";
  }
  const std::string name =
      printable(found.value("limit_label", found.value("limit_name", "limit " + text_of(found.at("limit_element")))));
  return fmt::format("{} at the {} end: {} s allowed", name, text_of(found.at("end")), fixed(found.at("allowed_s"), 0));
}

int decimals_of(const Json& found) {
  return found.at("kind") == "flow" ? 1 : 4;
}

}  // namespace

std::string fixed(const Json& number, int decimals) {
  return number.is_null() ? "-" : fmt::format("{:.{}f}", number.get<double>(), decimals);
}

std::string outage_text(const Json& key, const Json& center, const Names& names) {
  if (key.is_null()) {
    return "base case";
  }
  const auto own = names.find(key);
  return own != names.end() ? printable(own->second) : fmt::format("{} of {}", text_of(key), text_of(center));
}

std::string name_of(const Json& row) {
  return printable(row.value("label", row.value("name", "")));
}

std::string with_name(const Json& row, const char* number) {
  const std::string name = name_of(row);
  return text_of(row.at(number)) + (name.empty() ? "" : " " + name);
}

std::string ends_of(const Json& row) {
  const auto end = [&](const char* field) {
    return row.value(field, Json()).is_null() ? "the border" : text_of(row.at(field));
  };
  return row.contains("from_bus") ? fmt::format("{} to {}", end("from_bus"), end("to_bus")) : "";
}

Table::Row violation_cells(const Json& found) {
  const bool flow = found.at("kind") == "flow";
  return {(flow ? "branch " : "bus ") + with_name(found, "element"), fixed(found.at("value"), decimals_of(found)),
          fixed(found.at("limit"), decimals_of(found)), found.value("unit", flow ? "MVA" : "pu")};
}

Table violation_table(std::span<const Json* const> violations, const Names& names, std::size_t rows) {
  const auto any_has = [&](const char* field) {
    return std::ranges::any_of(violations, [&](const Json* found) { return found->contains(field); });
  };
  const bool has_end_limits = any_has("end");
  const bool has_doubts = any_has("why");
  const auto extend = [&](Table::Row row, std::string passes, std::string why) {
    if (has_end_limits) {
      row.push_back(std::move(passes));
    }
    if (has_doubts) {
      row.push_back(std::move(why));
    }
    return row;
  };
  Table table(extend({"element", ">value", ">limit", "unit", ">base case", "outage", "ends"}, "passes", "why"));
  for (const Json* found : violations) {
    if (table.skips_row(rows)) {
      continue;
    }
    Table::Row row = violation_cells(*found);
    row.insert(
        row.end(),
        {fixed(found->at("base_value"), decimals_of(*found)),
         found->at("standing") == true ? "standing" : outage_text(found->at("contingency"), found->at("center"), names),
         ends_of(*found)});
    table.add(extend(std::move(row), passed_limit_text(*found), found->value("why", "")));
  }
  return table;
}

void print_compared(const Json& violations, const ComparedList& list, const Names& names, std::size_t rows) {
  for (const auto& [state, title] : {std::pair("new", list.new_title),
                                     {"unknown", "No longer listed, but NOT KNOWN TO BE GONE"},
                                     {"standing", list.standing_title},
                                     {"cleared", list.cleared_title}}) {
    std::vector<const Json*> found;
    for (const Json& violation : violations) {
      if (violation.at(list.field) == state) {
        found.push_back(&violation);
      }
    }
    Table table = violation_table(found, names, rows);
    table.skip(list.total(state) - found.size());
    if (!found.empty() || std::string_view(state) != "unknown") {
      table.print(title, rows);
    }
  }
}

}  // namespace tieline::cli
