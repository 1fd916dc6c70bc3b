#include "grid/model/revision.hpp"

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <string>

#include "grid/formats/matpower/case_fields.hpp"
#include "grid/model/numbering.hpp"
#include "grid/model/schema.hpp"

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
  std::vector<TableRow> further;
  for (const Table table : {Table::bus, Table::switchgear, Table::load, Table::shunt, Table::scheme}) {
    for (std::int32_t position = 0; grid.equipment && position < table_size(grid, table); ++position) {
      further.push_back({table, position});
    }
  }
  return element_set({.branches = positions(grid.branches),
                      .ties = positions(grid.ties),
                      .generators = positions(grid.generators),
                      .dc_lines = positions(grid.dc_terminals),
                      .further = further},
                     grid);
}

template <typename Row>
bool is_renumbered(const std::vector<Row>& rows) {
  return !rows.empty() && rows.back().element != std::ssize(rows);
}

/// For a table of named models. A row is known by its name, or else its number, or else all its values.
TableRevision compare_named(std::string_view title, const TableSchema& table, const Grid& earlier, const Grid& later) {
  struct Print {
    std::size_t identity = 0;
    std::size_t content = 0;
  };
  const auto identity_of = [](const Grid& grid, Table of, std::int32_t row) {
    const std::string_view name = name_at(grid, of, row);
    return name.empty() ? static_cast<std::size_t>(number_at(grid, of, row)) : std::hash<std::string_view>()(name);
  };
  const auto prints_of = [&](const Grid& grid) {
    std::vector<Print> prints(grid.equipment ? table.size(grid) : 0);
    for (std::int32_t row = 0; row < std::ssize(prints); ++row) {
      std::size_t& content = prints[row].content;
      boost::hash_combine(content, grid.base_mva);
      for (const Column& column : std::span(table.columns).subspan(table.has_numbers() ? 1 : 0)) {
        if (column.kind == Column::Kind::text) {
          boost::hash_combine(content, std::hash<std::string_view>()(column.get_text(grid, row)));
        } else if (const double value = column.get(grid, row); column.kind != Column::Kind::reference || value < 0) {
          boost::hash_combine(content, value);
        } else {
          boost::hash_combine(content, identity_of(grid, column.target, static_cast<std::int32_t>(value)));
        }
      }
      prints[row].identity = table.has_numbers() ? identity_of(grid, table.table, row) : content;
    }
    return prints;
  };
  return compare_rows(title, prints_of(earlier), prints_of(later), &Print::identity,
                      [](const Print& a, const Print& b) { return a.content == b.content; });
}

std::vector<TableRevision> compare_named(const Grid& earlier, const Grid& later) {
  constexpr auto titles = std::to_array<std::pair<Table, std::string_view>>({{Table::bus, "buses"},
                                                                             {Table::gen, "generators"},
                                                                             {Table::branch, "branches"},
                                                                             {Table::tie, "ties"},
                                                                             {Table::dcline, "dc_terminals"},
                                                                             {Table::switchgear, "switches"},
                                                                             {Table::load, "loads"},
                                                                             {Table::shunt, "shunts"},
                                                                             {Table::tap, "taps"},
                                                                             {Table::limit, "limits"}});
  std::vector<TableRevision> tables;
  tables.reserve(titles.size());
  for (const auto& [table, title] : titles) {
    tables.push_back(compare_named(title, schema_of(table), earlier, later));
  }
  return tables;
}

}  // namespace

std::vector<TableRevision> compare(const Model& earlier, const Model& later) {
  const auto same_outage = [&](const Outage& old_outage, const Outage& outage) {
    return element_set(old_outage, earlier.grid) == element_set(outage, later.grid);
  };
  const TableRevision outages = compare_rows("outages", earlier.outages, later.outages, &Outage::id, same_outage);
  if (later.grid.equipment) {
    std::vector<TableRevision> tables = compare_named(earlier.grid, later.grid);
    tables.push_back(outages);
    return tables;
  }
  const Grid before = on_buses_of(earlier.grid, later.grid);
  const Grid& after = later.grid;
  // Impedances are per unit, so another base changes every one.
  const auto same_circuit = [&](const auto& old_row, const auto& row) {
    return before.base_mva == after.base_mva && old_row == row;
  };
  return {compare_rows("buses", before.buses, after.buses, &Bus::number),
          compare_rows("generators", before.generators, after.generators, &Generator::element),
          compare_rows("branches", before.branches, after.branches, &Branch::element, same_circuit),
          compare_rows("ties", before.ties, after.ties, &HalfTie::id, same_circuit),
          compare_rows("dc_terminals", before.dc_terminals, after.dc_terminals, &DcTerminal::element),
          outages};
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
