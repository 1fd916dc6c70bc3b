#include "grid/formats/csv_splits.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

std::size_t leading_digits(std::string_view cell) {
  return std::ranges::find_if_not(cell, absl::ascii_isdigit) - cell.begin();
}

/// Whether the two cells, with only a comma between them, spell a number.
bool could_be_one_number(std::string_view whole, std::string_view rest) {
  return !whole.empty() && absl::ascii_isdigit(whole.back()) && whole.find('.') == std::string_view::npos &&
         std::to_address(whole.end()) + 1 == std::to_address(rest.begin()) && leading_digits(rest) > 0 &&
         parse_number(rest);
}

bool could_group_thousands(std::string_view whole, std::string_view rest) {
  const std::string_view digits = whole.substr(whole.find_first_of("0123456789"));
  return digits.size() <= 3 && digits.front() != '0' && leading_digits(digits) == digits.size() &&
         leading_digits(rest) == 3;
}

}  // namespace

SplitNumbers::SplitNumbers(std::string_view file_name, std::vector<std::size_t> read_places, std::size_t width)
    : file_name_(file_name), read_places_(std::move(read_places)), width_(width) {
  for (std::size_t place : read_places_) {
    while (std::ranges::count(read_places_, place) > 0) {
      ++place;
    }
    remark_places_.push_back(place);
  }
}

void SplitNumbers::take_row(std::span<const std::string_view> cells, std::size_t line) {
  // The end marker is written by other code than the rows are.
  if (std::ranges::any_of(read_places_, [&](auto place) { return place >= cells.size() || cells[place].empty(); })) {
    return;
  }
  // A row that someone has typed may lack its remark, whatever the other rows have.
  if (const std::optional<Suspect> suspect = examine(cells, line)) {
    refuse(*suspect);
  }
}

void SplitNumbers::take_sparse_row(std::span<const std::string_view> cells, std::size_t line) {
  examine(cells, line);
}

std::optional<SplitNumbers::Suspect> SplitNumbers::examine(std::span<const std::string_view> cells, std::size_t line) {
  for (std::size_t column = 0; column < read_places_.size(); ++column) {
    const std::size_t place = read_places_[column];
    const std::size_t remark = remark_places_[column];
    if (remark >= cells.size() || cells[remark].empty() || !could_be_one_number(cells[place], cells[place + 1])) {
      continue;
    }
    const auto suspect = [&] { return Suspect{line, fmt::format("{},{}", cells[place], cells[place + 1])}; };
    if (cells.size() > width_) {
      refuse(suspect());
    }
    if (could_group_thousands(cells[place], cells[place + 1]) && parse_number(cells[remark])) {
      std::optional<Suspect>& first = like(cells[remark]).first_suspect;
      first = first ? first : suspect();
      return suspect();
    }
  }
  for (const std::size_t remark : remark_places_) {
    if (remark < std::min(cells.size(), width_) && parse_number(cells[remark])) {
      like(cells[remark]).has_sure_ones = true;
    }
  }
  return std::nullopt;
}

void SplitNumbers::require_certain() const {
  // A program that writes every cell, empty ones too, gives a row with a split number one cell more than the header.
  for (const auto& [first_suspect, has_sure_ones] : remarks_) {
    if (first_suspect && !has_sure_ones) {
      refuse(*first_suspect);
    }
  }
}

void SplitNumbers::refuse(const Suspect& suspect) const {
  reject(file_name_, suspect.line,
         fmt::format("{} could be one number, or two cells; write numbers without commas, give every row the header's "
                     "number of cells, and put remarks that are numbers in quotes",
                     excerpt(suspect.number)));
}

}  // namespace tieline::grid
