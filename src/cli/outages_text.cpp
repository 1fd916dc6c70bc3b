#include "cli/outages_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cli/findings_text.hpp"
#include "cli/wording.hpp"

namespace tieline::cli {
namespace {

void print_unsolved(const Json& area, const Names& names, std::size_t rows) {
  constexpr std::size_t most_buses = 4;
  Table table({"outage", "reason", ">margin", "buses here that gave way"});
  for (const Json& entry : area.at("no_solution")) {
    std::vector<std::string> buses;
    for (const Json& weak : entry.at("gave_way")) {
      if (buses.size() == most_buses) {
        buses.emplace_back("...");
        break;
      }
      buses.push_back(with_name(weak, "bus"));
    }
    table.add({outage_text(entry.at("contingency"), entry.at("center"), names),
               entry.at("margin").is_null() ? verdict_text(entry) : text_of(entry.at("reason")),
               fixed(entry.at("margin"), 2), fmt::format("{}", fmt::join(buses, ", "))});
  }
  table.print("Outages without a solution, the smallest margin first", rows);
}

void print_unconnected(const Json& area, const Names& names, std::size_t rows) {
  Table table({"outage"});
  for (const Json& entry : area.at("unconnected")) {
    table.add({outage_text(entry.at("contingency"), entry.at("center"), names)});
  }
  if (!area.at("unconnected").empty()) {
    table.print("Solved outages that may end in another legal state", rows);
  }
}

void print_losses(const Json& area, const Names& names, std::size_t rows) {
  Json::array_t losses = area.at("losses");
  std::ranges::stable_sort(losses, std::greater{},
                           [](const Json& loss) { return std::abs(loss.at("lost_load_mw").get<double>()); });
  Table table({"outage", ">lost MW", ">dark buses", ">lost generation MW"});
  for (const Json& loss : losses) {
    table.add({outage_text(loss.at("contingency"), loss.at("center"), names), fixed(loss.at("lost_load_mw"), 1),
               text_of(loss.at("dark_buses")), fixed(loss.at("lost_generation_mw"), 1)});
  }
  table.print("Outages that darken buses here", rows);
}

}  // namespace

std::string verdict_text(const Json& outage) {
  if (const Json& unstudied = outage.at("unstudied"); !unstudied.is_null()) {
    return unstudied == "de_energised" ? "not studied, in a dark part" : "not studied, in an island with no solution";
  }
  if (outage.value("hurried", false)) {
    return "undetermined, out of time";
  }
  const Json& margin = outage.at("margin");
  return text_of(outage.at("reason")) + (margin.is_null() ? "" : ", margin " + fixed(margin, 2));
}

void print_settled_counts(const Json& solution) {
  if (solution.contains("settled")) {
    const Json& settled = solution.at("settled");
    fmt::print("{} outages move devices. Once those have settled: {} without a solution, {} overload a tie\n",
               text_of(settled.at("moving")), text_of(settled.at("no_solution")), text_of(settled.at("overloading")));
  }
}

void print_troubled_outages(const Json& area, std::size_t rows) {
  const Names names = titles_in(area);
  print_unsolved(area, names, rows);
  print_unconnected(area, names, rows);
  print_losses(area, names, rows);
}

}  // namespace tieline::cli
