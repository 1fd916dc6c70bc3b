#include "solver_support/open_ties.hpp"

#include <algorithm>
#include <numbers>

#include "solver_support/dice.hpp"
#include "solver_support/whole_network.hpp"

namespace tieline::solver::testing {

OpenTies::OpenTies(const grid::Grid& grid, std::uint64_t seed) {
  Dice dice(seed * 3 + 1);
  for (int index = 0; const auto& [element, from, to, circuit] : grid.branches) {
    const auto is_isolated = [&](int bus) { return grid.buses[bus].type == grid::BusType::isolated; };
    if (grid.buses[from].area != grid.buses[to].area && circuit.in_service && circuit.b_pu != 0 && !is_isolated(from) &&
        !is_isolated(to) && dice.chance(0.25)) {
      ends_.push_back({index, element, dice.chance(0.5)});
    }
    ++index;
  }
}

void OpenTies::open_in(PerCenter<grid::Model>& models) const {
  for (auto& [center, model] : models) {
    for (grid::HalfTie& half : model.grid.ties) {
      half.circuit.in_service &= std::ranges::none_of(
          ends_, [&](const End& end) { return end.element == half.element && end.is_from_end == half.from_end; });
    }
  }
}

grid::Grid OpenTies::with_open_ends(grid::Grid grid) const {
  for (const End& end : ends_) {
    grid::BusIndex& bus = end.is_from_end ? grid.branches[end.branch].from : grid.branches[end.branch].to;
    grid.buses.push_back({.number = first_open_end + end.branch,
                          .area = grid.buses[bus].area,
                          .base_kv = grid.buses[bus].base_kv,
                          .vmax_pu = 0,
                          .vmin_pu = 0});
    bus = static_cast<int>(grid.buses.size()) - 1;
  }
  return grid;
}

void OpenTies::add_open_ends(AreaReport& report, const grid::Grid& grid) const {
  constexpr double degrees = 180 / std::numbers::pi;
  for (const End& end : ends_) {
    const auto& [element, from, to, circuit] = grid.branches[end.branch];
    const bool is_live = std::ranges::any_of(report.ties, [&](const TieReport& row) {
      return std::cmp_equal(raw(row.id), end.element) && row.power_mva != 0.0;
    });
    const BusReport closed =
        *std::ranges::find(report.buses, grid.buses[end.is_from_end ? to : from].number, &BusReport::bus);
    const LineModel line = line_model(circuit, grid.base_mva);
    const Phasor ratio = std::polar(circuit.tap, line.shift);
    const Phasor gain =
        line.series / (line.series + Phasor(0, line.half_charging)) * (end.is_from_end ? ratio : 1.0 / ratio);
    report.buses.push_back({grid.buses[end.is_from_end ? from : to].number, is_live,
                            is_live ? closed.vm_pu * std::abs(gain) : 0,
                            is_live ? closed.va_deg + std::arg(gain) * degrees : 0});
  }
}

}  // namespace tieline::solver::testing
