#pragma once

// A forecast's rows are those of the model that it was given for. A study may be of another, in which the same numbers
// are other equipment.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/digest.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::study {

/// As a note holds it. The model is in a title row, which release 0.7.0 skips.
struct StoredForecast {
  std::optional<Digest> model;  ///< Unset if that release took the forecast.
  std::string_view rows;

  static StoredForecast decode(std::string_view value);
  [[nodiscard]] std::string encode() const;
};

/// The readings for the same equipment in the `studied` model. Throws InputError if that model lacks some of it.
grid::Snapshot read_forecast(std::string_view rows, const grid::Grid& given_for, const grid::Grid& studied);
/// The same for a new one, whose text is judged here and never again.
grid::Snapshot admit_forecast(std::string_view rows, const grid::Grid& in_use);

/// The same for a forecast that was given for one of these models, the likeliest first, or with none for `studied`.
/// Also throws if another of them is null, or takes the rows for other equipment.
grid::Snapshot read_forecast_for_any(std::string_view rows, std::span<const grid::Grid* const> given_for,
                                     const grid::Grid& studied);

/// Throws InputError if the file lacks even the row `end`, which alone takes a forecast back.
void refuse_bare_header(std::string_view rows);

/// Throws InputError if the rows fit both models, but as different equipment.
void refuse_ambiguous_forecast(std::string_view rows, const grid::Grid& in_use, const grid::Grid& newest);

}  // namespace tieline::study
