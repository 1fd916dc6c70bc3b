#include "grid/model/names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

#include "grid/formats/csv_numbers.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/fields.hpp"

namespace tieline::grid {
namespace {

std::uint32_t hash_of(std::string_view name) {
  return static_cast<std::uint32_t>(std::hash<std::string_view>()(name));
}

std::string_view text_at(const Grid& grid, std::array<NameList, table_count> Names::* lists, Table table,
                         std::size_t position) {
  if (!grid.names) {
    return {};
  }
  const bool is_tie = table == Table::branch && position >= grid.branches.size();
  return ((*grid.names).*lists)[raw(is_tie ? Table::tie : table)][position - (is_tie ? grid.branches.size() : 0)];
}

std::string in_brackets(const Grid& grid, Table table, std::int32_t position) {
  const std::string_view own = name_at(grid, table, position);
  const std::string_view label = label_at(grid, table, position);
  return own.empty() && label.empty() ? ""
                                      : fmt::format(" ({}{}{})", own, own.empty() || label.empty() ? "" : ", ", label);
}

}  // namespace

void NameList::set(std::size_t row, std::string_view name) {
  if (!name.empty()) {
    ends_.resize(row, static_cast<std::uint32_t>(letters_.size()));
    ends_.push_back(static_cast<std::uint32_t>(letters_.append(name).size()));
  }
}

const NameList::Index& NameList::index() const {
  std::call_once(index_->is_built, [this] {
    auto& rows = index_->rows_by_hash;
    rows.reserve(ends_.size());
    for (std::int32_t row = 0; row < std::ssize(ends_); ++row) {
      if (!(*this)[row].empty()) {
        rows.emplace_back(hash_of((*this)[row]), row);
      }
    }
    // Equal names then stand together, whatever else has their hash.
    std::ranges::sort(rows, [this](const auto& a, const auto& b) {
      return a.first != b.first ? a.first < b.first
                                : std::pair((*this)[a.second], a.second) < std::pair((*this)[b.second], b.second);
    });
  });
  return *index_;
}

std::optional<std::int32_t> NameList::find(std::string_view name, std::int32_t from) const {
  const auto& rows = index().rows_by_hash;
  const std::uint32_t hash = hash_of(name);
  const auto found = std::ranges::partition_point(rows, [&](const auto& row) {
    return row.first != hash ? row.first < hash : std::pair((*this)[row.second], row.second) < std::pair(name, from);
  });
  return found != rows.end() && (*this)[found->second] == name ? std::optional(found->second) : std::nullopt;
}

std::vector<std::array<std::int32_t, 2>> NameList::repeats() const {
  const auto& rows = index().rows_by_hash;
  std::vector<std::array<std::int32_t, 2>> found;
  for (std::size_t next = 1; next < rows.size(); ++next) {
    if (rows[next - 1].first == rows[next].first && (*this)[rows[next - 1].second] == (*this)[rows[next].second]) {
      found.push_back({rows[next - 1].second, rows[next].second});
    }
  }
  std::ranges::sort(found);
  return found;
}

std::shared_ptr<const Names> bus_names(const std::vector<std::string>& names) {
  const auto made = std::make_shared<Names>();
  for (std::size_t bus = 0; bus < names.size(); ++bus) {
    made->identifiers[raw(Table::bus)].set(bus, names[bus]);
  }
  return made->identifiers[raw(Table::bus)].empty() ? nullptr : made;
}

std::shared_ptr<const Names> names_of_buses(const Grid& grid, const Grid& model) {
  if (!model.names) {
    return nullptr;
  }
  Numbering numbering(model, Table::bus);
  std::vector<std::string> names;
  for (const Bus& bus : grid.buses) {
    const std::optional<std::int32_t> position = numbering.find(bus.number);
    names.emplace_back(position ? name_at(model, Table::bus, *position) : "");
  }
  return bus_names(names);
}

std::string_view name_at(const Grid& grid, Table table, std::int32_t position) {
  return text_at(grid, &Names::identifiers, table, position);
}

std::string_view label_at(const Grid& grid, Table table, std::int32_t position) {
  return text_at(grid, &Names::labels, table, position);
}

bool has_names(const Grid& grid, Table table) {
  return grid.names &&
         (!grid.names->identifiers[raw(table)].empty() || (table == Table::branch && has_names(grid, Table::tie)));
}

std::string designation(const Grid& grid, Table table, std::int32_t position) {
  return fmt::format("{} {}{}", name(table), number_at(grid, table, position), in_brackets(grid, table, position));
}

std::string number_and_name(const Grid& grid, Table table, std::int64_t number) {
  const auto position = grid.names ? Numbering(grid, table).find(number) : std::nullopt;
  return fmt::format("{}{}", number, position ? in_brackets(grid, table, *position) : "");
}

bool is_plain_number(std::string_view cell) {
  return !cell.starts_with('0') && std::ranges::all_of(cell, [](char each) { return each >= '0' && each <= '9'; });
}

bool is_one_line(std::string_view text) {
  bool is_ascii = true;
  for (const unsigned char letter : text) {
    if (letter < ' ' || letter == 0x7f) {
      return false;
    }
    is_ascii = is_ascii && letter < 0x80;
  }
  // The conversion drops whatever is not UTF-8.
  return is_ascii || boost::locale::conv::utf_to_utf<char>(std::string(text)) == text;
}

std::optional<std::string_view> longer_name(const Grid& grid, Table table, std::string_view name) {
  const std::int32_t size = has_names(grid, table) ? table_size(grid, table) : 0;
  for (std::int32_t position = 0; position < size; ++position) {
    if (const std::string_view other = name_at(grid, table, position); other != name && other.starts_with(name)) {
      return other;
    }
  }
  return std::nullopt;
}

std::optional<std::int32_t> RowFinder::find(Table table, std::string_view cell) {
  const std::optional<std::int64_t> number = parse_whole_number(cell);
  const auto numbered = number ? by_number(table, *number) : std::nullopt;
  if (numbered && (!grid_.equipment || is_plain_number(cell))) {
    return numbered;
  }
  const auto named = grid_.names && !cell.empty() ? by_name(table, cell) : std::nullopt;
  if (!named) {
    return numbered;
  }
  return table == Table::dcline ? by_number(table, number_at(grid_, table, *named)) : named;
}

std::optional<std::int32_t> RowFinder::by_name(Table table, std::string_view name) {
  const NameList& names = grid_.names->identifiers[raw(table)];
  if (!grid_.equipment) {  // A MATPOWER case may repeat its names.
    const auto first = names.find(name);
    return first && !names.find(name, *first + 1) ? first : std::nullopt;
  }
  // Most files keep the model's order.
  std::int32_t& last = last_named_[raw(table)];
  const auto found = names[last] == name ? last : names[last + 1] == name ? last + 1 : names.find(name);
  if (found) {
    return last = *found;
  }
  const auto tie = table == Table::branch ? by_name(Table::tie, name) : std::nullopt;
  return tie ? std::optional(*tie + static_cast<std::int32_t>(grid_.branches.size())) : std::nullopt;
}

std::string RowFinder::why_not(Table table, std::string_view cell, std::string_view called) const {
  if (const auto number = parse_whole_number(cell)) {
    return fmt::format("the model has no {} {}", called, *number);
  }
  if (!has_names(grid_, table) && !grid_.equipment) {
    return fmt::format("element is {}, which is not a plain whole number", excerpt(cell));
  }
  return grid_.names->identifiers[raw(table)].find(cell)
             ? fmt::format("more than one {} has the name {}; give its number", called, excerpt(cell))
             : fmt::format("the model has no {} {}", called, excerpt(cell));
}

}  // namespace tieline::grid
