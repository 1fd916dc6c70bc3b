#include "study/forecast.hpp"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/check.hpp"
#include "grid/formats/csv.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/admitted_changes.hpp"
#include "grid/model/counterparts.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/names.hpp"

namespace tieline::study {
namespace {

constexpr std::string_view file_name = "the forecast";
constexpr std::string_view title = "A forecast for model ";

/// Equipment with another name may have been renamed, but may also have taken the place of what was meant.
bool can_take(const grid::Reading& reading, const grid::Grid& given_for, const grid::Grid& studied, std::int32_t row) {
  const grid::Field field = reading.field;
  const grid::Table table = grid::info(field).table;
  const std::string_view meant = grid::name_at(given_for, table, reading.index);
  const std::string_view found = grid::name_at(studied, table, row);
  return (meant == found || meant.empty() || found.empty()) && (studied.equipment || !grid::is_of_equipment(field)) &&
         grid::belongs_to_peer(studied, field, row) == grid::belongs_to_peer(given_for, field, reading.index) &&
         !grid::is_at_far_end(studied, field, row) && !grid::is_fixed_on_tie(studied, field, row) &&
         (table != grid::Table::dcline || grid::has_dc_end(studied, field, row));
}

std::optional<std::string> meaning_of(std::string_view rows, const grid::Grid& given_for, const grid::Grid& studied) {
  try {
    return grid::write_snapshot(read_forecast(rows, given_for, studied), studied, grid::Coverage::study);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

StoredForecast StoredForecast::decode(std::string_view value) {
  constexpr std::size_t digits = 2 * sizeof(Digest::value);
  if (!value.starts_with(title) || value.find('\n') != title.size() + digits) {
    return {.rows = grid::without_byte_order_mark(value)};
  }
  return {Digest::from_bytes(absl::HexStringToBytes(std::string(value.substr(title.size(), digits)))),
          value.substr(title.size() + digits + 1)};
}

std::string StoredForecast::encode() const {
  return (model ? fmt::format("{}{}\n", title, model->hex()) : "").append(grid::without_byte_order_mark(rows));
}

grid::Snapshot read_forecast(std::string_view rows, const grid::Grid& given_for, const grid::Grid& studied) {
  const grid::Snapshot given = grid::read_admitted_changes(rows, file_name, given_for);
  grid::Counterparts counterparts(given_for, studied);
  grid::Readings moved(studied);
  for (const grid::Reading& reading : given.readings) {
    const grid::Table table = grid::info(reading.field).table;
    const std::optional<std::int32_t> row = counterparts.find(table, reading.index);
    if (!row || !can_take(reading, given_for, studied, *row)) {
      throw InputError(
          fmt::format("{}: the model has no {}", file_name, grid::designation(given_for, table, reading.index)));
    }
    moved.add({reading.field, *row, reading.value});
  }
  return moved.snapshot();
}

grid::Snapshot admit_forecast(std::string_view rows, const grid::Grid& in_use) {
  grid::read_changes(rows, file_name, in_use);
  return read_forecast(rows, in_use, in_use);
}

grid::Snapshot read_forecast_for_any(std::string_view rows, std::span<const grid::Grid* const> given_for,
                                     const grid::Grid& studied) {
  if (given_for.empty()) {
    return read_forecast(rows, studied, studied);
  }
  const grid::Grid& likeliest = *given_for.front();
  grid::Snapshot forecast = read_forecast(rows, likeliest, studied);
  const auto may_differ = [&](const grid::Grid* other) {
    return other == nullptr || (meaning_of(rows, *other, *other) &&
                                meaning_of(rows, *other, studied) != meaning_of(rows, likeliest, studied));
  };
  if (!forecast.readings.empty() && std::ranges::any_of(given_for.subspan(1), may_differ)) {
    throw InputError(fmt::format("{}: it is not known which model its numbers are of", file_name));
  }
  return forecast;
}

void refuse_bare_header(std::string_view rows) {
  if (!grid::CsvReader(rows, file_name, {"table", "element", "field", "value"}).next()) {
    throw InputError(
        fmt::format("{} has no rows, so it may be cut off; to take one back, send only the row 'end,,,'", file_name));
  }
}

void refuse_ambiguous_forecast(std::string_view rows, const grid::Grid& in_use, const grid::Grid& newest) {
  if (const auto as_newest = meaning_of(rows, newest, newest);
      as_newest && as_newest != meaning_of(rows, in_use, newest)) {
    throw InputError(
        fmt::format("{}: its numbers are other equipment in the newest model than in the latest solution's; give "
                    "names, or send it once the newest model has a solution",
                    file_name));
  }
}

}  // namespace tieline::study
