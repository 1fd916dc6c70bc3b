#pragma once

// A base case against the measurements in this center's snapshot.
//
// The slack spreads one center's wrong data over every center's ties, so flows that differ do not say whose data it is.
// The balance does. What a center's own readings would export is its solved export less its share of the slack:
//
//   imbalance = sum over its ties of (solved - measured) - slack
//
// Another center's error changes both terms alike, but for the losses of what it sends through this one, and for what
// it darkens here or has drawn at another voltage.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "api/equipment_names.hpp"
#include "api/json_writer.hpp"

namespace tieline::api {

struct Measurement {
  grid::Reading measured;
  double solved = 0;  ///< NaN in an island that has no solution. A dark bus has 0.
  double tolerance = 0;

  [[nodiscard]] bool fits() const { return std::abs(solved - measured.value) <= tolerance; }
};

struct Fit {
  enum class Status : std::uint8_t { unchecked, fits, differs, unbalanced };
  static constexpr std::array<std::string_view, 4> status_names = {"unchecked", "fits", "differs", "unbalanced"};

  Status status = Status::unchecked;
  std::size_t measurements = 0;
  std::size_t differing = 0;
  std::optional<double> imbalance_mw;  ///< It needs the MW of every live tie.
  std::optional<std::string> warning;
};

/// `report` is the base case's. Those furthest past their tolerance come first.
std::vector<Measurement> measurements_in(const grid::Grid& model, const grid::Snapshot& readings,
                                         const solver::AreaReport& report, EquipmentNames& names);
Fit fit_of(const std::vector<Measurement>& measurements, const grid::Grid& model, const grid::Snapshot& readings,
           const solver::AreaReport& report);

/// The member `fit`.
void write_fit(JsonWriter& json, const Fit& fit);
/// Fields of the object at hand.
void write_measurement(JsonWriter& json, const Measurement& measurement, const grid::Grid& model,
                       EquipmentNames& names);

}  // namespace tieline::api
