#include "grid/model/outages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "grid/formats/csv.hpp"
#include "grid/formats/matpower/change_table.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/names.hpp"
#include "grid/model/numbering.hpp"
#include "grid/model/topology.hpp"
#include "grid/model/unit_limits.hpp"
#include "grid/model/validation.hpp"

namespace tieline::grid {
namespace {

enum Column : std::size_t { id_column, kind_column, element_column };

struct Kind {
  std::string_view word;
  Table table;
};

/// The first three are those of a MATPOWER case.
constexpr auto kinds = std::to_array<Kind>({{"branch", Table::branch},
                                            {"generator", Table::gen},
                                            {"dcline", Table::dcline},
                                            {"transformer", Table::transformer},
                                            {"switch", Table::switchgear},
                                            {"busbar", Table::bus},
                                            {"load", Table::load},
                                            {"shunt", Table::shunt},
                                            {"scheme", Table::scheme}});

const Kind& kind_of(Table table) {
  return *std::ranges::find(kinds, table, &Kind::table);
}

constexpr std::size_t longest_id = 200;
constexpr std::size_t most_elements = 1000;

std::string read_id(const CsvReader& csv) {
  std::string id(csv.text(id_column));
  if (id.empty() || id.size() > longest_id) {
    csv.fail(fmt::format("an outage needs an id of 1 to {} bytes", longest_id));
  }
  if (!is_one_line(id)) {
    csv.fail(fmt::format("the id {} is not one line of UTF-8 text; save the file as UTF-8", excerpt(id)));
  }
  return id;
}

/// The digits that end an id, as in branch-120.
std::string_view number_in(std::string_view id) {
  return id.substr(id.find_last_not_of("0123456789") + 1);
}

template <typename Item>
void add_once(std::vector<Item>& items, Item item) {
  if (std::ranges::find(items, item) == items.end()) {
    items.push_back(item);
  }
}

/// Gathers the rows of a list, in either format.
class ListBuilder {
 public:
  ListBuilder(const Grid& grid, std::string_view file_name) : grid_(grid), file_name_(file_name), finder_(grid) {
    if (grid.equipment) {
      for (std::int32_t position = 0; position < table_size(grid, Table::branch); ++position) {
        const auto tie = position - std::ssize(grid.branches);
        const std::int32_t transformer =
            tie < 0 ? grid.equipment->branches[position].transformer : grid.equipment->ties[tie].transformer;
        if (transformer != no_row) {
          windings_[transformer].push_back(position);
        }
      }
    }
  }

  void add(std::size_t line, std::string id, const Kind& kind, std::string_view element) {
    const auto [entry, is_new] = by_id_.try_emplace(std::move(id), outages_.size());
    Outage& outage = is_new ? outages_.emplace_back(Outage{.id = entry->first}) : outages_[entry->second];
    const TableRow row = find(line, kind, element);
    if (row.table == Table::transformer) {
      for (const std::int32_t winding : windings_[row.position]) {
        add(outage, {Table::branch, winding});
      }
    } else {
      add(outage, row);
    }
    const std::size_t count = outage.branches.size() + outage.ties.size() + outage.generators.size() +
                              outage.dc_lines.size() + outage.further.size();
    if (count > most_elements) {
      reject(file_name_, line, fmt::format("the outage '{}' has more than {} elements", outage.id, most_elements));
    }
  }

  std::vector<Outage> take() { return std::move(outages_); }

 private:
  TableRow find(std::size_t line, const Kind& kind, std::string_view element) {
    TableRow row{kind.table};
    std::optional<std::int32_t> position = finder_.find(row.table, element);
    if (!position && row.table == Table::branch && !parse_whole_number(element)) {
      row.table = Table::transformer;
      position = finder_.find(row.table, element);
    }
    if (!position || (row.table == Table::transformer && !windings_.contains(*position))) {
      reject(file_name_, line, finder_.why_not(kind.table, element, kind.word));
    }
    return {row.table, *position};
  }

  void add(Outage& outage, TableRow row) const {
    const auto branch_count = static_cast<std::int32_t>(grid_.branches.size());
    if (row.table == Table::branch && row.position >= branch_count) {
      add_once(outage.ties, row.position - branch_count);
    } else if (row.table == Table::branch) {
      add_once(outage.branches, row.position);
    } else if (row.table == Table::gen || row.table == Table::dcline) {
      add_once(row.table == Table::gen ? outage.generators : outage.dc_lines, row.position);
    } else {
      add_once(outage.further, row);
    }
  }

  const Grid& grid_;
  std::string_view file_name_;
  RowFinder finder_;
  std::map<std::int32_t, std::vector<std::int32_t>> windings_;  ///< By transformer.
  std::vector<Outage> outages_;
  std::unordered_map<std::string, std::size_t> by_id_;
};

const Kind& read_kind(const CsvReader& csv, const Grid& grid) {
  const std::string_view cell = is_word(csv.text(kind_column), "gen") ? "generator" : csv.text(kind_column);
  const std::span known = std::span(kinds).first(grid.equipment ? kinds.size() : 3);
  const auto kind = std::ranges::find_if(known, [&](const Kind& each) { return is_word(cell, each.word); });
  if (kind == known.end()) {
    csv.fail(fmt::format("kind is {}; it must be branch, generator{} or dcline", excerpt(cell),
                         grid.equipment ? ", transformer, switch, busbar, load, shunt" : ""));
  }
  return *kind;
}

/// A file that stops after the letters "end" may have been cut inside an id.
bool is_end_row(const CsvReader& csv) {
  return is_word(csv.text(id_column), "end") && !csv.ends_file(id_column) && csv.text(kind_column).empty() &&
         csv.text(element_column).empty();
}

/// Reads the ids of a CSV list, and what they say about the rows.
class IdReader {
 public:
  explicit IdReader(const CsvReader& csv) : csv_(csv) {}

  std::string read() {
    std::string id = read_id(csv_);
    const auto [entry, is_new] = run_ons_.try_emplace(id, csv_.run_on(id_column));
    if (entry->second != csv_.run_on(id_column)) {
      csv_.fail(fmt::format("the id {} of several rows could go on after its comma; put the whole id in quotes",
                            excerpt(id)));
    }
    returns_ = !is_new && id != last_;
    has_other_numbers_ = has_other_numbers_ || (!number_in(id).empty() && number_in(id) != csv_.text(element_column));
    last_ = id;
    return id;
  }

  /// Whether the list's ids end with their element's number, and so does this one.
  [[nodiscard]] bool confirms_element() const { return !has_other_numbers_ && !number_in(last_).empty(); }

  /// Another outage that the row could belong to, if its id was cut.
  [[nodiscard]] std::string rival() const {
    if (const auto next = run_ons_.upper_bound(last_); next != run_ons_.end() && next->first.starts_with(last_)) {
      return "the outage " + excerpt(next->first);
    }
    return returns_ ? "a new outage with a longer id" : "";
  }

 private:
  const CsvReader& csv_;
  std::map<std::string, std::string> run_ons_;  ///< By id.
  std::string last_;
  bool returns_ = false;  ///< To an outage other than that of the row before.
  bool has_other_numbers_ = false;
};

OutageList read_csv_list(std::string_view text, std::string_view file_name, const Grid& grid) {
  CsvReader csv(text, file_name, {"id", "kind", "element"});
  IdReader ids(csv);
  ListBuilder builder(grid, file_name);
  OutageList list;
  while (csv.next()) {
    // Rows may be added after it, and the list is then open again.
    list.closed = is_end_row(csv);
    if (list.closed) {
      continue;
    }
    std::string id = ids.read();
    const Kind& kind = read_kind(csv, grid);
    const std::string_view element = csv.text(element_column);
    builder.add(csv.line(), std::move(id), kind, element);
    list.last_line = csv.line();
    if (csv.ends_file(id_column)) {
      list.rival_ending = ids.rival();
    } else if (csv.ends_file(element_column)) {
      if (const std::optional<std::int64_t> number = parse_whole_number(element)) {
        list.unended = {kind.word, *number};
        const auto longer = longer_number(grid, kind.table, *number);
        list.rival_ending = longer && !ids.confirms_element() ? fmt::format("{} {}", kind.word, *longer) : "";
      }
      if (const auto longer = longer_name(grid, kind.table, element); longer && csv.text(id_column) != element) {
        list.rival_ending = fmt::format("{} {}", kind.word, excerpt(*longer));
      }
    }
  }
  list.outages = builder.take();
  return list;
}

}  // namespace

std::vector<ListedElement> elements_of(const Outage& outage, const Grid& grid) {
  std::vector<ListedElement> elements;
  const auto add = [&](std::string_view kind, const std::vector<std::int32_t>& positions, const auto& table) {
    for (const std::int32_t position : positions) {
      elements.push_back({kind, table[position].element});
    }
  };
  add(kind_of(Table::branch).word, outage.branches, grid.branches);
  add(kind_of(Table::branch).word, outage.ties, grid.ties);
  add(kind_of(Table::gen).word, outage.generators, grid.generators);
  add(kind_of(Table::dcline).word, outage.dc_lines, grid.dc_terminals);
  for (const auto& [table, position] : outage.further) {
    elements.push_back({kind_of(table).word, number_at(grid, table, position)});
  }
  return elements;
}

OutageList read_outage_list(std::string_view text, std::string_view file_name, const Grid& grid) {
  if (!is_change_table(text, file_name)) {
    return read_csv_list(text, file_name, grid);
  }
  ListBuilder builder(grid, file_name);
  for (const ChangeRow& row : read_change_table(text, file_name)) {
    builder.add(row.line, row.label, kind_of(row.is_branch ? Table::branch : Table::gen), std::to_string(row.element));
  }
  return {.outages = builder.take(), .closed = true};
}

void refuse_empty(const OutageList& list, std::string_view file_name) {
  if (list.outages.empty() && !list.closed) {
    reject(file_name, 0,
           "the list has no outage, so it may be cut off; if none is meant, close it with the row 'end,,'");
  }
}

void refuse_unended(const OutageList& list, std::string_view file_name) {
  if (!list.rival_ending.empty()) {
    reject(file_name, list.last_line,
           fmt::format("the file stops with no line end, so it may be cut off, and this row could have named {}; if "
                       "it is whole, end the line",
                       list.rival_ending));
  }
}

std::vector<Outage> read_outages(std::string_view text, std::string_view file_name, const Grid& grid) {
  OutageList list = read_outage_list(text, file_name, grid);
  refuse_empty(list, file_name);
  refuse_unended(list, file_name);
  return std::move(list.outages);
}

std::string write_outages(std::span<const Outage> outages, const Grid& grid) {
  std::string text = "id,kind,element\n";
  for (const Outage& outage : outages) {
    const std::string id = csv_cell(outage.id);
    for (const auto& [kind, number] : elements_of(outage, grid)) {
      fmt::format_to(std::back_inserter(text), "{},{},{}\n", id, kind, number);
    }
  }
  return outages.empty() ? text + "end,,\n" : text;
}

std::vector<Outage> all_single_outages(const Grid& grid) {
  std::vector<Outage> outages;
  outages.reserve(grid.branches.size() + grid.ties.size() + grid.generators.size());
  std::unordered_set<std::string> taken;
  // Names are unique only within their table.
  const auto add = [&](Table table, std::int32_t position) -> Outage& {
    std::string id(name_at(grid, table, position));
    const std::string_view kind = kind_of(table).word;
    const auto is_numbered = [&](const Kind& other) { return id.starts_with(fmt::format("{}-", other.word)); };
    if (id.empty() || std::ranges::any_of(kinds, is_numbered) || !taken.insert(id).second) {
      id = fmt::format("{}-{}", kind, number_at(grid, table, position));
    }
    return outages.emplace_back(std::move(id));
  };
  std::map<std::int32_t, std::size_t> of_transformer;
  const auto add_branch = [&](std::int32_t position, std::int32_t transformer) -> Outage& {
    if (transformer == no_row) {
      return add(Table::branch, position);
    }
    const auto [entry, is_new] = of_transformer.try_emplace(transformer, outages.size());
    return is_new ? add(Table::transformer, transformer) : outages[entry->second];
  };
  const auto branch_count = static_cast<std::int32_t>(grid.branches.size());
  for (std::int32_t i = 0; i < branch_count; ++i) {
    add_branch(i, grid.equipment ? grid.equipment->branches[i].transformer : no_row).branches.push_back(i);
  }
  for (std::int32_t i = 0; i < grid.ties.size(); ++i) {
    // A transformer is listed by the center that has its star point.
    const std::int32_t transformer = grid.equipment ? grid.equipment->ties[i].transformer : no_row;
    if (transformer == no_row ? grid.ties[i].from_end : grid.buses[grid.ties[i].bus].hidden) {
      add_branch(branch_count + i, transformer).ties.push_back(i);
    }
  }
  for (std::int32_t i = 0; i < grid.generators.size(); ++i) {
    add(Table::gen, i).generators = {i};
  }
  Numbering dc_lines(grid, Table::dcline);
  for (const DcTerminal& terminal : grid.dc_terminals) {
    if (terminal.end == DcEnd::from) {
      const std::int32_t first = dc_lines.find(terminal.element).value();
      add(Table::dcline, first).dc_lines = {first};
    }
  }
  return outages;
}

}  // namespace tieline::grid
