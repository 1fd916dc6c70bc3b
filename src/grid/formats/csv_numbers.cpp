#include "grid/formats/csv_numbers.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>

#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

/// Whether the mark at `place` could group thousands, as in 1,234 or -12.500.
bool could_group_thousands(std::string_view number, std::size_t place) {
  const std::size_t first = absl::ascii_isdigit(number.front()) ? 0 : 1;
  return place > first && place - first <= 3 && number[first] != '0' && number.size() - place == 4 &&
         std::all_of(number.begin() + place + 1, number.end(), absl::ascii_isdigit);
}

std::optional<std::int64_t> whole_number_with_decimals(std::string text) {
  constexpr double largest_exact = 1e15;
  std::ranges::replace(text, ',', '.');
  const std::size_t mark = text.find('.');
  const auto value = parse_number(text);
  if (!value || (mark != std::string::npos && could_group_thousands(text, mark)) || *value != std::floor(*value) ||
      std::abs(*value) > largest_exact) {
    return std::nullopt;
  }
  const auto whole = static_cast<std::int64_t>(*value);
  const auto digits_written = std::ranges::count_if(text.substr(0, text.find_first_of("eE")), absl::ascii_isdigit);
  const auto digits_needed = std::ssize(std::to_string(std::abs(whole)));
  return (text.front() != '0' || whole == 0) && digits_written >= digits_needed ? std::optional(whole) : std::nullopt;
}

}  // namespace

std::optional<std::int64_t> parse_whole_number(std::string_view cell) {
  const auto is_numeral = [](char letter) {
    return absl::ascii_isdigit(letter) || std::strchr("+-.,eE", letter) != nullptr;
  };
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), value);
  if (error == std::errc() && end == cell.data() + cell.size()) {
    return value;
  }
  return std::ranges::all_of(cell, is_numeral) ? whole_number_with_decimals(std::string(cell)) : std::nullopt;
}

std::optional<double> DecimalReader::read(std::string_view cell, std::string_view remark, std::size_t line) {
  constexpr std::string_view minus_sign = "\xE2\x88\x92";  // As Nordic spreadsheets write it.
  std::string respelled;
  if (cell.starts_with(minus_sign)) {
    cell = respelled.append("-").append(cell.substr(minus_sign.size()));
  }
  const std::size_t place =
      std::ranges::find_if(cell, [](char letter) { return letter == '.' || letter == ','; }) - cell.begin();
  const bool comma = place < cell.size() && cell[place] == ',';
  const auto value = comma ? parse_number(std::string(cell).replace(place, 1, ".")) : parse_number(cell);
  if (value && place < cell.size()) {
    note_mark(cell, place, line);
  } else if (value && separator_ == ',' && !first_split_ && !remark.empty() && absl::ascii_isdigit(remark.front()) &&
             remark.find('.') == std::string_view::npos && parse_number(remark)) {
    first_split_ = {line, fmt::format("{},{}", cell, remark)};
  }
  return value;
}

void DecimalReader::note_mark(std::string_view number, std::size_t place, std::size_t line) {
  if (mark_ == 0) {
    mark_ = number[place];
    // Spreadsheets pair decimal commas with semicolons, and decimal points with the other separators.
    mark_is_decimal_ = (mark_ == ',') == (separator_ == ';');
    first_marked_ = {line, std::string(number)};
  }
  if (number[place] != mark_) {
    reject(file_name_, line,
           fmt::format("{} and {} on line {} use different decimal marks; use one, and no thousands separators",
                       excerpt(number), excerpt(first_marked_.number), first_marked_.line));
  }
  mark_is_decimal_ = mark_is_decimal_ || !could_group_thousands(number, place);
}

void DecimalReader::require_certain() const {
  if (mark_ != 0 && !mark_is_decimal_) {
    reject(file_name_, first_marked_.line,
           fmt::format("the '{}' in {} could mark decimals or thousands; write numbers without thousands separators, "
                       "and one of them with other than three decimals",
                       mark_, excerpt(first_marked_.number)));
  }
  if (first_split_ && mark_ != '.') {
    reject(file_name_, first_split_->line,
           fmt::format("{} could be one number, or a number and a remark; write numbers with decimal points",
                       excerpt(first_split_->number)));
  }
}

}  // namespace tieline::grid
