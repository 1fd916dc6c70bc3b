#include "solver_support/padding.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>

#include "solver_support/reported.hpp"

namespace tieline::solver::testing {
namespace {

/// Enough for a bus to count as loaded.
constexpr double trace_mvar = 1e-9;
/// On 100 MVA.
constexpr double spur_x_pu = 0.1;
constexpr double same_voltage_pu = 1e-4;
constexpr double no_power_mva = 1e-6;

struct Anchor {
  grid::BusIndex bus = 0;
  bool has_running_unit = false;
  bool is_reference = false;
};

/// By area. A bus with a running unit is preferred, since plants at any other could light a dark part.
std::map<int, Anchor> anchors_of(const grid::Grid& grid) {
  std::vector<bool> has_running_unit(grid.buses.size());
  for (const grid::Generator& unit : grid.generators) {
    has_running_unit[unit.bus] = has_running_unit[unit.bus] || unit.in_service;
  }
  std::map<int, Anchor> anchors;
  for (grid::BusIndex bus = 0; bus < std::ssize(grid.buses); ++bus) {
    if (const grid::BusType type = grid.buses[bus].type; type != grid::BusType::isolated) {
      const Anchor own{bus, has_running_unit[bus], type == grid::BusType::reference};
      Anchor& best = anchors.try_emplace(grid.buses[bus].area, own).first->second;
      best = std::max(best, own, [](const Anchor& one, const Anchor& other) {
        return std::pair(one.has_running_unit, one.is_reference) <
               std::pair(other.has_running_unit, other.is_reference);
      });
    }
  }
  return anchors;
}

/// Gives a named model its own copy of `equipment`, with a row for each bus, unit and branch.
void equip(grid::Grid& grid, grid::Equipment equipment) {
  if (grid.equipment) {
    equipment.nodes.resize(grid.buses.size());
    equipment.units.resize(grid.generators.size());
    equipment.branches.resize(grid.branches.size());
    grid.equipment = std::make_shared<const grid::Equipment>(std::move(equipment));
  }
}

int next_element(const auto& rows) {
  return rows.empty() ? 1 : rows.back().element + 1;
}

}  // namespace

PaddedGrid::PaddedGrid(grid::Grid grid, const Padding& padding)
    : padding_(padding),
      whole_(std::move(grid)),
      equipment_(whole_.equipment ? *whole_.equipment : grid::Equipment()),
      last_number_(std::ranges::max(whole_.buses, {}, &grid::Bus::number).number) {
  const std::map<int, Anchor> anchors = anchors_of(whole_);
  const int last_area = std::ranges::max(whole_.buses, {}, &grid::Bus::area).area;
  std::vector<Anchor> spurs;
  for (const auto& [area, anchor] : anchors) {
    if (padding.plants + padding.loaded_buses + padding.idle_buses > 0) {
      spurs.push_back({hang(anchor.bus, area, spur_x_pu), anchor.has_running_unit});
      if (anchor.has_running_unit && padding.plants > 0) {
        add_plant(spurs.back().bus);
      }
    }
  }
  const int borders = std::min(padding.centers - 1, padding.ties);
  const double tie_x_pu = spur_x_pu * padding.ties / std::max(borders * borders, 1);
  std::vector<grid::BusIndex> row;
  for (int center = 0; borders > 0 && center <= borders; ++center) {
    row.push_back(row.empty() ? hang(anchors.begin()->second.bus, last_area + 1, spur_x_pu)
                              : hang(row.back(), last_area + 1 + center, tie_x_pu));
  }
  equip(core_ = whole_, equipment_);

  for (const Anchor& spur : spurs) {
    for (int count = 1; spur.has_running_unit && count < padding.plants; ++count) {
      add_plant(spur.bus);
    }
    for (int count = 0; count < padding.loaded_buses; ++count) {
      add_load(spur.bus, spur.has_running_unit ? padding.plant_mva * padding.plants / padding.loaded_buses : 0);
    }
    for (int count = 0; count < padding.idle_buses; ++count) {
      hang(spur.bus, whole_.buses[spur.bus].area, spur_x_pu);
    }
  }
  for (int count = borders; count < padding.ties; ++count) {
    join(row[count % borders], row[count % borders + 1], tie_x_pu);
  }
  equip(whole_, equipment_);
  if (padding.plant_mva > 0) {
    core_ = whole_;
  }
}

grid::BusIndex PaddedGrid::hang(grid::BusIndex host, int area, double x_pu) {
  const grid::Bus& like = whole_.buses[host];
  whole_.buses.push_back({.number = ++last_number_,
                          .area = area,
                          .vm_pu = like.vm_pu,
                          .va_deg = like.va_deg,
                          .base_kv = like.base_kv,
                          .vmax_pu = 0,
                          .vmin_pu = 0});
  hosts_.push_back(host);
  const auto bus = static_cast<grid::BusIndex>(whole_.buses.size() - 1);
  join(host, bus, x_pu);
  return bus;
}

void PaddedGrid::join(grid::BusIndex from, grid::BusIndex to, double x_pu) {
  whole_.branches.push_back({next_element(whole_.branches), from, to, {.x_pu = x_pu * whole_.base_mva / 100}});
}

void PaddedGrid::add_plant(grid::BusIndex spur) {
  const grid::BusIndex bus = hang(spur, whole_.buses[spur].area, spur_x_pu);
  whole_.buses[bus].type = grid::BusType::pv;
  const double mva = padding_.plant_mva;
  // They reach their limits one after another, between 0.97 and 1.05 pu.
  const double vg_pu = mva > 0 ? 0.97 + 0.08 * std::fmod(bus * std::numbers::phi, 1) : 1;
  whole_.generators.push_back({.element = next_element(whole_.generators),
                               .bus = bus,
                               .pg_mw = mva,
                               .qmax_mvar = mva,
                               .qmin_mvar = 0 - mva,
                               .vg_pu = vg_pu,
                               .pmax_mw = 1.5 * mva});
}

void PaddedGrid::add_load(grid::BusIndex spur, double p_mw) {
  const grid::BusIndex bus = hang(spur, whole_.buses[spur].area, spur_x_pu);
  if (whole_.equipment) {
    equipment_.loads.push_back(
        {.element = next_element(equipment_.loads), .bus = bus, .p_mw = p_mw, .q_mvar = trace_mvar});
  } else {
    whole_.buses[bus].pd_mw = p_mw;
    whole_.buses[bus].qd_mvar = trace_mvar;
  }
}

void PaddedGrid::reduce_to_core(AreaReport& report) const {
  require(report.buses.size() == whole_.buses.size(), "not every bus is reported once");
  const std::vector<Phasor> voltages = voltages_of(report, whole_);
  for (std::size_t bus = core_.buses.size(); bus < whole_.buses.size(); ++bus) {
    const Phasor of_spur = voltages[hosts_.rbegin()[whole_.buses.size() - 1 - bus]];
    require(std::abs(voltages[bus] - of_spur) < same_voltage_pu, "padded bus {} is at {:.5f} pu, {:.1e} from its spur",
            whole_.buses[bus].number, std::abs(voltages[bus]), std::abs(voltages[bus] - of_spur));
  }
  const int first_unit = next_element(core_.generators);
  for (const GeneratorReport& unit : report.generators) {
    require(unit.element < first_unit || std::abs(unit.power_mva) < no_power_mva, "padded unit {} makes power",
            unit.element);
  }
  const std::int64_t first_number = last_number_ + 1 - std::ssize(whole_.buses) + std::ssize(core_.buses);
  const int first_branch = next_element(core_.branches);
  std::erase_if(report.buses, [&](const BusReport& row) { return row.bus >= first_number; });
  std::erase_if(report.generators, [&](const GeneratorReport& row) { return row.element >= first_unit; });
  std::erase_if(report.branches, [&](const BranchReport& row) { return row.element >= first_branch; });
  std::erase_if(report.ties, [&](const TieReport& row) { return std::cmp_greater_equal(raw(row.id), first_branch); });
}

}  // namespace tieline::solver::testing
