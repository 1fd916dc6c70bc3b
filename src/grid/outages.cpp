#include "grid/outages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <iterator>
#include <map>
#include <unordered_map>

#include "grid/change_table.hpp"
#include "grid/csv.hpp"
#include "grid/fields.hpp"
#include "grid/numbering.hpp"
#include "grid/text.hpp"

namespace tieline::grid {
namespace {

enum Column : std::size_t { id_column, kind_column, element_column };

constexpr std::string_view branch_kind = "branch";
constexpr std::string_view generator_kind = "generator";
constexpr std::string_view dc_line_kind = "dcline";
constexpr std::size_t longest_id = 200;
constexpr std::size_t most_elements = 1000;

std::string read_id(const CsvReader& csv) {
  std::string id(csv.text(id_column));
  if (id.empty() || id.size() > longest_id) {
    csv.fail(fmt::format("an outage needs an id of 1 to {} bytes", longest_id));
  }
  const bool has_control = std::ranges::any_of(id, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; });
  // The conversion drops whatever is not UTF-8.
  if (has_control || boost::locale::conv::utf_to_utf<char>(id) != id) {
    csv.fail(fmt::format("the id {} is not one line of UTF-8 text; save the file as UTF-8", excerpt(id)));
  }
  return id;
}

/// The digits that end an id, as in branch-120.
std::string_view number_in(std::string_view id) {
  return id.substr(id.find_last_not_of("0123456789") + 1);
}

void add_once(std::vector<std::int32_t>& positions, std::int32_t position) {
  if (std::ranges::find(positions, position) == positions.end()) {
    positions.push_back(position);
  }
}

/// Gathers the rows of a list, in either format.
class ListBuilder {
 public:
  ListBuilder(const Grid& grid, std::string_view file_name)
      : grid_(grid),
        file_name_(file_name),
        generators_(grid, Table::gen),
        branches_(grid, Table::branch),
        dc_lines_(grid, Table::dcline) {}

  void add(std::size_t line, std::string id, const ListedElement& element) {
    const auto [entry, is_new] = by_id_.try_emplace(std::move(id), outages_.size());
    Outage& outage = is_new ? outages_.emplace_back(Outage{.id = entry->first}) : outages_[entry->second];
    const bool is_branch = element.kind == branch_kind;
    const bool is_dc_line = element.kind == dc_line_kind;
    const auto position = (is_branch ? branches_ : is_dc_line ? dc_lines_ : generators_).find(element.number);
    if (!position) {
      reject(file_name_, line, fmt::format("the model has no {} {}", element.kind, element.number));
    }
    const auto branch_count = static_cast<std::int32_t>(grid_.branches.size());
    if (is_branch && *position >= branch_count) {
      add_once(outage.ties, *position - branch_count);
    } else {
      add_once(is_branch ? outage.branches : is_dc_line ? outage.dc_lines : outage.generators, *position);
    }
    if (outage.branches.size() + outage.ties.size() + outage.generators.size() + outage.dc_lines.size() >
        most_elements) {
      reject(file_name_, line, fmt::format("the outage '{}' has more than {} elements", outage.id, most_elements));
    }
  }

  std::vector<Outage> take() { return std::move(outages_); }

 private:
  const Grid& grid_;
  std::string_view file_name_;
  Numbering generators_;
  Numbering branches_;
  Numbering dc_lines_;
  std::vector<Outage> outages_;
  std::unordered_map<std::string, std::size_t> by_id_;
};

std::string_view read_kind(const CsvReader& csv) {
  const std::string_view kind = csv.text(kind_column);
  if (is_word(kind, branch_kind)) {
    return branch_kind;
  }
  if (is_word(kind, dc_line_kind)) {
    return dc_line_kind;
  }
  if (!is_word(kind, generator_kind) && !is_word(kind, "gen")) {
    csv.fail(fmt::format("kind is {}; it must be branch, generator or dcline", excerpt(kind)));
  }
  return generator_kind;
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
    const ListedElement element{read_kind(csv), csv.integer(element_column)};
    builder.add(csv.line(), std::move(id), element);
    list.last_line = csv.line();
    if (csv.ends_file(id_column)) {
      list.rival_ending = ids.rival();
    } else if (csv.ends_file(element_column)) {
      list.unended = element;
      const auto longer = longer_number(grid, table_named(element.kind).value(), element.number);
      list.rival_ending = longer && !ids.confirms_element() ? fmt::format("{} {}", element.kind, *longer) : "";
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
  add(branch_kind, outage.branches, grid.branches);
  add(branch_kind, outage.ties, grid.ties);
  add(generator_kind, outage.generators, grid.generators);
  add(dc_line_kind, outage.dc_lines, grid.dc_terminals);
  return elements;
}

OutageList read_outage_list(std::string_view text, std::string_view file_name, const Grid& grid) {
  if (!is_change_table(text, file_name)) {
    return read_csv_list(text, file_name, grid);
  }
  ListBuilder builder(grid, file_name);
  for (const ChangeRow& row : read_change_table(text, file_name)) {
    builder.add(row.line, row.label, {row.is_branch ? branch_kind : generator_kind, row.element});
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
  for (std::int32_t i = 0; i < grid.branches.size(); ++i) {
    outages.push_back({.id = fmt::format("branch-{}", grid.branches[i].element), .branches = {i}});
  }
  for (std::int32_t i = 0; i < grid.ties.size(); ++i) {
    if (grid.ties[i].from_end) {
      outages.push_back({.id = fmt::format("branch-{}", grid.ties[i].element), .ties = {i}});
    }
  }
  for (std::int32_t i = 0; i < grid.generators.size(); ++i) {
    outages.push_back({.id = fmt::format("generator-{}", grid.generators[i].element), .generators = {i}});
  }
  Numbering dc_lines(grid, Table::dcline);
  for (const DcTerminal& terminal : grid.dc_terminals) {
    if (terminal.end == DcEnd::from) {
      outages.push_back(
          {.id = fmt::format("dcline-{}", terminal.element), .dc_lines = {dc_lines.find(terminal.element).value()}});
    }
  }
  return outages;
}

}  // namespace tieline::grid
