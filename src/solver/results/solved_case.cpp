#include "solver/results/solved_case.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "grid/model/gauge_loops.hpp"
#include "grid/model/moved_state.hpp"
#include "grid/model/pockets.hpp"
#include "solver/area/disjoint_sets.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::solver {
namespace {

using grid::BusType;

constexpr double at_set_point_pu = 1e-6;

void take_state(grid::Grid& area, const AreaReport& report) {
  const auto lit = [&](grid::BusIndex bus) { return report.buses[bus].energised; };
  std::vector<bool> holding(area.buses.size());
  for (std::size_t index = 0; index < area.generators.size(); ++index) {
    grid::Generator& unit = area.generators[index];
    unit.in_service = unit.in_service && lit(unit.bus);
    unit.pg_mw = report.generators[index].power_mva.real();
    unit.qg_mvar = report.generators[index].power_mva.imag() - report.generators[index].across_switches_mvar;
    if (report.generators[index].regulates_in_group ||
        (unit.in_service && unit.regulates && unit.regulated_bus() == unit.bus &&
         std::abs(report.buses[unit.bus].vm_pu - unit.vg_pu) < at_set_point_pu)) {
      holding[unit.bus] = true;
    }
  }
  for (grid::BusIndex index = 0; index < std::ssize(area.buses); ++index) {
    grid::Bus& bus = area.buses[index];
    bus.type = !lit(index) ? BusType::isolated : holding[index] ? bus.type : BusType::pq;
    bus.vm_pu = lit(index) ? report.buses[index].vm_pu : 1;
    bus.va_deg = report.buses[index].va_deg;
    const std::complex<double> by_current = (bus.vm_pu - 1) * std::exchange(bus.current_load_mva, 0);
    bus.pd_mw += by_current.real();
    bus.qd_mvar += by_current.imag();
  }
  for (grid::Branch& branch : area.branches) {
    branch.circuit.in_service = branch.circuit.in_service && lit(branch.from) && lit(branch.to);
    if (branch.circuit.is_switch) {
      branch.circuit.x_pu *= report.least_impedance_pu / grid::switch_reactance_of(area);
    }
    if (std::hypot(branch.circuit.r_pu, branch.circuit.x_pu) < report.least_impedance_pu) {
      branch.circuit.r_pu = 0;
      branch.circuit.x_pu = report.least_impedance_pu;
    }
  }
}

/// MATPOWER's branch has only its charging.
void move_branch_shunts_to_buses(grid::Grid& area) {
  const auto add_shunt = [&](grid::BusIndex bus, std::complex<double> pu) {
    area.buses[bus].gs_mw += area.base_mva * pu.real();
    area.buses[bus].bs_mvar += area.base_mva * pu.imag();
  };
  for (grid::Branch& branch : area.branches) {
    const grid::Circuit whole = branch.circuit;
    grid::Circuit& plain = branch.circuit;
    plain.g_pu = plain.g_asym_pu = plain.b_asym_pu = 0;
    if (whole.in_service) {
      add_shunt(branch.from, (whole.shunt_pu(true) - plain.shunt_pu(true)) / (whole.tap * whole.tap));
      add_shunt(branch.to, whole.shunt_pu(false) - plain.shunt_pu(false));
    }
  }
}

void add_injections(grid::Grid& area, const AreaReport& report) {
  const auto inject = [&](grid::BusIndex bus, std::complex<double> mva) {
    area.generators.push_back({.element = area.generators.empty() ? 1 : area.generators.back().element + 1,
                               .bus = bus,
                               .pg_mw = mva.real(),
                               .qg_mvar = mva.imag(),
                               .qmax_mvar = mva.imag(),
                               .qmin_mvar = mva.imag(),
                               .vg_pu = area.buses[bus].vm_pu,
                               .in_service = report.buses[bus].energised,
                               .pmax_mw = mva.real(),
                               .pmin_mw = mva.real()});
  };
  for (std::size_t index = 0; index < area.ties.size(); ++index) {
    inject(area.ties[index].bus, -report.ties[index].power_mva);
  }
  for (std::size_t index = 0; index < area.dc_terminals.size(); ++index) {
    inject(area.dc_terminals[index].bus, report.dc_terminals[index].power_mva);
  }
  area.ties.clear();
  area.dc_terminals.clear();
}

/// An energised island has a unit or a tie, and so a generator.
void choose_references(grid::Grid& area) {
  DisjointSets islands(static_cast<int>(area.buses.size()));
  for (const grid::Branch& branch : area.branches) {
    if (branch.circuit.in_service) {
      islands.join(branch.from, branch.to);
    }
  }
  const auto merit = [&](const grid::Generator* unit) {
    return std::tuple(area.buses[unit->bus].type, std::abs(unit->pmax_mw));
  };
  std::map<int, const grid::Generator*> best;
  for (const grid::Generator& unit : area.generators) {
    if (unit.in_service) {
      const grid::Generator*& chosen = best.try_emplace(islands.find(unit.bus), &unit).first->second;
      chosen = merit(&unit) > merit(chosen) ? &unit : chosen;
    }
  }
  for (grid::Bus& bus : area.buses) {
    bus.type = bus.type == BusType::reference ? BusType::pv : bus.type;
    bus.reference_rank = 0;
  }
  for (const auto& [island, unit] : best) {
    area.buses[unit->bus].type = BusType::reference;
  }
  // Programs differ on which of a bus's units gives its set point.
  for (grid::Generator& unit : area.generators) {
    if (const grid::Bus& bus = area.buses[unit.bus]; unit.in_service && bus.type != BusType::pq) {
      unit.vg_pu = bus.vm_pu;
    }
  }
}

}  // namespace

grid::Grid solved_case(const AreaSolver& solver, const grid::Snapshot& snapshot, const AreaReport& report,
                       std::optional<OutageKey> outage) {
  auto [prepared, area] = at_snapshot(solver, snapshot);
  for (std::size_t index = 0; index < area.generators.size(); ++index) {
    if (grid::Generator& unit = area.generators[index]; report.generators[index].feeds_pocket && !unit.in_service) {
      grid::start_outsider(unit, area);
    }
  }
  if (!report.moves.empty()) {
    const auto placement = std::make_shared<grid::Placement>(*area.placement);
    placement->is_cut_off = report.is_cut_off;
    area.placement = placement;
    grid::Movables(area).altered_by(report.moves).apply_to(area);
  }
  const auto& keys = solver.keys();
  if (const auto own = std::ranges::find(keys, outage); own != keys.end()) {
    grid::take_out(grid::without_trips(prepared->model().outages[own - keys.begin()]), area);
  }
  area.buses.resize(report.buses.size());
  area.controllers.clear();
  take_state(area, report);
  grid::remove_idle_outsiders(area);
  move_branch_shunts_to_buses(area);
  add_injections(area, report);
  choose_references(area);
  return std::move(area);
}

}  // namespace tieline::solver
