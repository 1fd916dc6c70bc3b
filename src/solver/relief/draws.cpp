#include "solver/relief/draws.hpp"

#include "grid/model/fields.hpp"
#include "grid/model/moves.hpp"
#include "grid/model/topology.hpp"
#include "solver/controls/moves.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

using grid::Table;

Draw difference(grid::BusIndex bus, const grid::Bus& more, const grid::Bus& less, double step) {
  const Complex by_voltage = more.current_load_mva - less.current_load_mva;
  return {bus, (Complex(more.pd_mw - less.pd_mw, more.qd_mvar - less.qd_mvar) - by_voltage) / step, by_voltage / step,
          Complex(more.gs_mw - less.gs_mw, less.bs_mvar - more.bs_mvar) / step};
}

/// The buses that the moves alter, once the element's field has changed by `step`.
std::map<grid::BusIndex, grid::Bus> altered_buses(grid::Grid grid, std::span<const grid::Move> moves,
                                                  grid::TableRow worked, double step) {
  const auto placement = std::make_shared<grid::Placement>(*grid.placement);
  const auto equipment = std::make_shared<grid::Equipment>(*placement->equipment);
  if (worked.table == Table::load) {
    grid::Load& load = equipment->loads[worked.position];
    grid::Bus& bus = grid.buses[placement->bus_of_load[worked.position]];
    grid::add_load(load, bus, -1);
    load.p_mw += step;
    grid::add_load(load, bus);
  } else {
    equipment->shunts[worked.position].b_mvar += step;
    grid.buses[placement->bus_of_shunt[worked.position]].bs_mvar += step;
  }
  placement->equipment = equipment;
  grid.placement = placement;
  return grid::Movables(grid).altered_by(moves).buses;
}

}  // namespace

Draw draw_of(grid::Field field, grid::BusIndex bus, const grid::Load& load) {
  grid::Bus more;
  if (field == grid::Field::bus_bs || field == grid::Field::shunt_b) {
    more.bs_mvar = 1;
  } else {
    grid::add_load({.p_mw = 1, .p_current = load.p_current, .p_impedance = load.p_impedance}, more);
  }
  return difference(bus, more, {}, 1);
}

std::vector<grid::TableRow> worked_by(const grid::Grid& grid, std::span<const grid::Move> moves) {
  std::vector<grid::TableRow> worked;
  if (!fires_scheme(moves)) {
    return worked;
  }
  const grid::Movables movables(grid);
  for (const auto& [device, to] : moves) {
    for (const grid::ResolvedAction& action : device.table == Table::scheme ? movables.actions_of(device.position)
                                                                            : std::span<const grid::ResolvedAction>()) {
      if (const Table table = grid::info(action.field).table; table == Table::load || table == Table::shunt) {
        worked.push_back({table, action.row});
      }
    }
  }
  sort_unique(worked);
  return worked;
}

std::vector<Draw> draws_after(const grid::Grid& grid, std::span<const grid::Move> moves, grid::TableRow worked) {
  const double step = 1e-6 * grid.working_base_mva;
  const auto less = altered_buses(grid, moves, worked, -step);
  std::vector<Draw> draws;
  for (const auto& [bus, more] : altered_buses(grid, moves, worked, step)) {
    const auto found = less.find(bus);
    draws.push_back(difference(bus, more, found == less.end() ? grid.buses[bus] : found->second, 2 * step));
  }
  return draws;
}

}  // namespace tieline::solver
