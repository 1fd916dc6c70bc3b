#pragma once

// The one judge of whether a violation that a solution does not list is gone. The comparison of two solutions and the
// book of alarms both ask it.

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "api/stages.hpp"

namespace tieline::api {

class EquipmentNames;

/// Why a violation that is no longer listed has not been shown to be gone.
enum class Doubt : std::uint8_t {
  no_solution,
  outage_removed,
  not_solved_here,
  in_base_case,
  too_many,
  darkens_buses,
  element_removed,
  limit_removed,
  other_settings,
  estimated
};
inline constexpr std::array<std::string_view, 10> doubt_names = {
    "no_solution",   "outage_removed",  "not_solved_here", "in_base_case",   "too_many",
    "darkens_buses", "element_removed", "limit_removed",   "other_settings", "estimated"};

/// Some of an element's limits, each as a bit: a flow's as in solver::Rated, and the two sides of a voltage's band.
/// Alarms store them.
using Limits = std::uint32_t;
Limits limit_passed_by(const solver::ViolationReport& violation);

/// What an outage cuts off.
struct Darkening {
  bool splits = false;
  std::uint32_t buses = 0;  ///< Of this center.

  [[nodiscard]] bool exceeds(Darkening other) const { return (splits && !other.splits) || buses > other.buses; }
  [[nodiscard]] Darkening with(Darkening other) const { return {splits || other.splits, std::max(buses, other.buses)}; }
};

/// It keeps none of the violations, and any thread may ask it.
class Judge {
 public:
  /// `area` is the base case's, with both stages. `listed` is either stage of it by true buses. The model must outlive
  /// the judge.
  Judge(const peer::Assessment& assessment, const node::AreaRead& area, const solver::AreaReport& listed,
        EquipmentNames& names);

  /// There is none only if that limit was judged again, and holds.
  [[nodiscard]] std::optional<Doubt> doubt(grid::TableRow row, const solver::ViolationReport& earlier,
                                           Stage stage) const;

  // The parts of that.

  /// Without any limits `passed`, it only asks that the element has one.
  [[nodiscard]] std::optional<Doubt> about_element(grid::TableRow row, Limits passed, bool after_outage) const;
  /// For `known`, the asker must look at the outage's own state.
  [[nodiscard]] std::optional<Doubt> about_outage(solver::OutageKey outage, Stage stage, Darkening known = {}) const;
  [[nodiscard]] std::optional<Doubt> about_base_case(grid::TableRow row, Limits passed) const;

  /// The more of both stages.
  [[nodiscard]] Darkening darkening(solver::OutageKey outage) const;
  /// In any state of this solution.
  [[nodiscard]] bool is_energised(const std::vector<solver::BusReport>& buses, grid::TableRow row) const;
  /// A branch with a dark end, while nothing that it could feed is dark or unsolved.
  [[nodiscard]] bool is_switched_out(grid::TableRow row) const;
  /// A node's position among a report's buses.
  [[nodiscard]] grid::BusIndex piece_of(grid::BusIndex node) const { return pieces_[node]; }

 private:
  struct Line {
    solver::Rated rated;
    bool carries_power = false;
  };

  struct State {
    bool is_solved = false;
    Darkening darkening;
  };

  [[nodiscard]] std::pair<grid::Table, std::int32_t> element_at(grid::TableRow row) const {
    return {row.table, row.table == grid::Table::bus ? piece_of(row.position) : row.position};
  }
  [[nodiscard]] Limits limits_of(grid::TableRow row, bool after_outage) const;

  const grid::Grid& model_;
  std::vector<solver::BusReport> buses_;
  std::vector<grid::BusIndex> pieces_;                                    ///< By node.
  std::vector<Line> lines_;                                               ///< By position in Table::branch.
  absl::flat_hash_map<solver::OutageKey, std::array<State, 2>> outages_;  ///< By stage.
  absl::flat_hash_map<std::pair<grid::Table, std::int32_t>, Limits> passed_in_base_case_;
  bool lists_all_;
  bool has_blackout_;
};

}  // namespace tieline::api
