#include "cli/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace tieline::cli {
namespace {

/// In letters. The bytes of UTF-8 that continue one begin with the bits 10.
std::size_t width_of(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return byte >> 6 != 2; });
}

}  // namespace

void Table::print(std::string_view title, std::size_t most_rows) const {
  if (rows_.empty()) {
    fmt::print("\n{}: none\n", title);
    return;
  }
  const auto shown = std::span(rows_).first(most_rows == 0 ? rows_.size() : std::min(rows_.size(), most_rows));
  const auto holds_numbers = [&](std::size_t column) { return headings_[column].starts_with('>'); };
  Row names;
  std::vector<std::size_t> widths;
  for (std::size_t column = 0; column < headings_.size(); ++column) {
    widths.push_back(names.emplace_back(headings_[column].substr(holds_numbers(column) ? 1 : 0)).size());
    for (const Row& row : shown) {
      widths[column] = std::max(widths[column], width_of(row[column]));
    }
  }
  const std::size_t count = rows_.size() + skipped_;
  // Printed in one piece, since standard output is flushed at each call that ends a line.
  std::string text =
      fmt::format("\n{}: {}{}\n", title, count,
                  shown.size() < count ? fmt::format(" (the first {}; --rows 0 lists all)", shown.size()) : "");
  const auto add_line = [&](const Row& row) {
    const std::ptrdiff_t start = std::ssize(text);
    for (std::size_t column = 0; column < row.size(); ++column) {
      const std::size_t gap = widths[column] - width_of(row[column]);
      const std::size_t before = holds_numbers(column) ? gap : 0;
      text.append(2 + before, ' ').append(row[column]).append(gap - before, ' ');
    }
    std::replace(text.begin() + start, text.end(), '\n', ' ');  // A user's text stays in its cell.
    text.erase(text.find_last_not_of(' ') + 1).push_back('\n');
  };
  add_line(names);
  std::ranges::for_each(shown, add_line);
  fmt::print("{}", text);
}

}  // namespace tieline::cli
