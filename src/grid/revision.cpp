#include "grid/revision.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <string>

#include "grid/case_fields.hpp"
#include "grid/numbering.hpp"

namespace tieline::grid {
namespace {

using Elements = std::set<ListedElement>;

Elements element_set(const Outage& outage, const Grid& grid) {
  const std::vector<ListedElement> elements = elements_of(outage, grid);
  return {elements.begin(), elements.end()};
}

template <typename Row, typename Name, typename Same = std::equal_to<>>
TableRevision compare_rows(std::string_view table, const std::vector<Row>& earlier, const std::vector<Row>& later,
                           const Name& name, const Same& same = {}) {
  std::multimap<std::decay_t<std::invoke_result_t<Name, const Row&>>, const Row*> unmatched;
  for (const Row& row : earlier) {
    unmatched.emplace(std::invoke(name, row), &row);
  }
  TableRevision revision{.table = table, .rows = later.size()};
  for (const Row& row : later) {
    if (const auto [match, end] = unmatched.equal_range(std::invoke(name, row)); match != end) {
      revision.changed += same(*match->second, row) ? 0 : 1;
      unmatched.erase(match);
    } else {
      ++revision.added;
    }
  }
  revision.removed = unmatched.size();
  return revision;
}

/// `grid` with its rows pointing at the positions that their buses have in `other`, or at -1.
Grid on_buses_of(Grid grid, const Grid& other) {
  Numbering buses(other, Table::bus);
  const auto move = [&]<typename Row>(std::vector<Row>& rows, BusIndex Row::* end) {
    for (Row& row : rows) {
      row.*end = buses.find(grid.buses[row.*end].number).value_or(-1);
    }
  };
  move(grid.generators, &Generator::bus);
  move(grid.branches, &Branch::from);
  move(grid.branches, &Branch::to);
  move(grid.ties, &HalfTie::bus);
  move(grid.dc_terminals, &DcTerminal::bus);
  return grid;
}

/// Every element that a list could name.
Elements all_elements(const Grid& grid) {
  const auto positions = [](const auto& rows) {
    std::vector<std::int32_t> all(rows.size());
    std::iota(all.begin(), all.end(), 0);
    return all;
  };
  return element_set({.branches = positions(grid.branches),
                      .ties = positions(grid.ties),
                      .generators = positions(grid.generators),
                      .dc_lines = positions(grid.dc_terminals)},
                     grid);
}

template <typename Row>
bool is_renumbered(const std::vector<Row>& rows) {
  return !rows.empty() && rows.back().element != std::ssize(rows);
}

}  // namespace

std::vector<TableRevision> compare(const Model& earlier, const Model& later) {
  const Grid before = on_buses_of(earlier.grid, later.grid);
  const Grid& after = later.grid;
  // Impedances are per unit, so another base changes every one.
  const auto same_circuit = [&](const auto& old_row, const auto& row) {
    return before.base_mva == after.base_mva && old_row == row;
  };
  const auto same_outage = [&](const Outage& old_outage, const Outage& outage) {
    return element_set(old_outage, before) == element_set(outage, after);
  };
  return {compare_rows("buses", before.buses, after.buses, &Bus::number),
          compare_rows("generators", before.generators, after.generators, &Generator::element),
          compare_rows("branches", before.branches, after.branches, &Branch::element, same_circuit),
          compare_rows("ties", before.ties, after.ties, &HalfTie::id, same_circuit),
          compare_rows("dc_terminals", before.dc_terminals, after.dc_terminals, &DcTerminal::element),
          compare_rows("outages", earlier.outages, later.outages, &Outage::id, same_outage)};
}

bool is_beginning_of(const OutageList& list, const Grid& grid, const Model& earlier) {
  const Elements existing = all_elements(grid);
  std::size_t next = 0;
  bool lacks_some = false;
  for (const Outage& outage : earlier.outages) {
    Elements expected = element_set(outage, earlier.grid);
    std::erase_if(expected, [&](const ListedElement& element) { return !existing.contains(element); });
    if (next < list.outages.size() && list.outages[next].id == outage.id) {
      // The rows of one outage need not stand together, so a cut can take some from any outage.
      for (const ListedElement& element : element_set(list.outages[next++], grid)) {
        const auto is_cut_from = [&](const ListedElement& whole) {
          return whole.kind == element.kind && std::to_string(whole.number).starts_with(std::to_string(element.number));
        };
        if (expected.erase(element) == 0 && !(element == list.unended && std::ranges::any_of(expected, is_cut_from))) {
          return false;
        }
      }
    } else if (next < list.outages.size() && !expected.empty()) {
      return false;
    }
    lacks_some = lacks_some || !expected.empty();
  }
  return lacks_some && next == list.outages.size();
}

std::string_view lost_table(const CaseFile& file, const Grid& earlier) {
  const auto lacks = [&](std::string_view table) { return !file.closed && !file.tables.contains(std::string(table)); };
  if (!earlier.ties.empty() && lacks("tie")) {
    return "tie";
  }
  for (const bool whole_line : {true, false}) {
    const auto is_of_kind = [&](const DcTerminal& terminal) {
      return whole_line == (std::ranges::count(earlier.dc_terminals, terminal.element, &DcTerminal::element) > 1);
    };
    // Either table may hold a line with both ends here.
    if (std::ranges::any_of(earlier.dc_terminals, is_of_kind) &&
        std::ranges::none_of(file.grid.dc_terminals, is_of_kind) && lacks(whole_line ? "dcline" : "dc_terminal")) {
      return whole_line ? "dcline" : "dc_terminal";
    }
  }
  for (const auto& [field, member] : branch_shunt_fields) {
    const auto has_one = [&, member = member](const Branch& branch) { return branch.circuit.*member != 0; };
    if (std::ranges::any_of(earlier.branches, has_one) && lacks(field)) {
      return field;
    }
  }
  if (std::ranges::any_of(earlier.buses, &Bus::reference_rank) && lacks("reference_rank")) {
    return "reference_rank";
  }
  if (is_renumbered(earlier.generators) && lacks("gen_id")) {
    return "gen_id";
  }
  return is_renumbered(earlier.branches) && lacks("branch_id") ? "branch_id" : "";
}

}  // namespace tieline::grid
