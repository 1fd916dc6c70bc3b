#include "grid/model/idle_devices.hpp"

#include <algorithm>

#include "grid/model/dc_lines.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

/// By node, whether it is joined to nothing but bays.
std::vector<bool> cut_off_bays(const Grid& grid) {
  const Topology parts = connected_parts(grid, false);
  std::vector<bool> reaches_out(parts.node_of.size());
  for (std::size_t node = 0; node < grid.buses.size(); ++node) {
    if (!grid.equipment->nodes[node].bay) {
      reaches_out[parts.bus_of[node]] = true;
    }
  }
  std::vector<bool> is_cut_off(grid.buses.size());
  for (std::size_t node = 0; node < grid.buses.size(); ++node) {
    is_cut_off[node] = !reaches_out[parts.bus_of[node]];
  }
  return is_cut_off;
}

/// The unit that stands for the terminal's converter while its line is off, if any.
Generator* stand_in_for(Grid& grid, const DcTerminal& terminal) {
  for (std::size_t row = 0; row < grid.generators.size(); ++row) {
    if (grid.equipment->units[row].dc_line == terminal.element && grid.generators[row].bus == terminal.bus) {
      return &grid.generators[row];
    }
  }
  return nullptr;
}

/// A converter gives its reactive power once. Only the base case finds whether a line to another center runs, so the
/// solver rests those units.
void rest_stand_ins(Grid& grid) {
  for (const DcTerminal& terminal : grid.dc_terminals) {
    if (Generator* unit = terminal.in_service && terminal.peer == CenterId{} ? stand_in_for(grid, terminal) : nullptr) {
      unit->in_service = false;
    }
  }
}

/// A voltage source converter at the other end goes on giving reactive power. A line with a dark end would be out, so
/// the end that is cut off then stands beside it, and does nothing.
void stop_line(DcTerminal& cut_off, DcTerminal& other, bool stops_other) {
  if (stops_other || other.qmax_mvar <= other.qmin_mvar || (other.vm_pu == 0 && other.q_mvar == 0)) {
    cut_off.in_service = other.in_service = false;
    return;
  }
  cut_off.bus = other.bus;
  cut_off.q_mvar = cut_off.vm_pu = 0;
  cut_off.p_mw = other.p_mw = cut_off.loss0_mw = other.loss0_mw = 0;
}

void rest_bays(Grid& grid, Equipment& equipment) {
  const std::vector<bool> is_cut_off = cut_off_bays(grid);
  const auto rest = [&](auto& devices) {
    for (auto& device : devices) {
      device.in_service = device.in_service && !is_cut_off[device.bus];
    }
  };
  rest(equipment.loads);
  rest(equipment.shunts);
  rest(grid.generators);
  for (std::int32_t end = 0; end < std::ssize(grid.dc_terminals); ++end) {
    DcTerminal& terminal = grid.dc_terminals[end];
    if (const auto ends = ends_of(grid, end); terminal.in_service && is_cut_off[terminal.bus] && ends.size() == 2) {
      DcTerminal& other = grid.dc_terminals[ends.front() == end ? ends.back() : ends.front()];
      stop_line(terminal, other, is_cut_off[other.bus] || stand_in_for(grid, other) != nullptr);
    }
  }
}

}  // namespace

void rest_idle_devices(Grid& grid, Equipment& equipment) {
  if (std::ranges::any_of(equipment.nodes, &NodeDetail::bay)) {
    rest_bays(grid, equipment);
  }
  if (std::ranges::any_of(equipment.units, &UnitControl::dc_line)) {
    rest_stand_ins(grid);
  }
  for (Generator& unit : grid.generators) {
    if (equipment.nodes[unit.bus].by_output && !unit.regulates && unit.pg_mw == 0 && unit.qg_mvar == 0) {
      unit.in_service = false;
    }
  }
}

std::vector<bool> idle_ties(const Grid& stated) {
  if (std::ranges::count(stated.ties, CenterId{}, &HalfTie::peer) == 0) {
    return std::vector<bool>(stated.ties.size());
  }
  const Topology parts = connected_parts(stated, true);
  std::vector<bool> is_used(parts.node_of.size());
  const auto use = [&](BusIndex node, bool does) { is_used[parts.bus_of[node]] = is_used[parts.bus_of[node]] || does; };
  for (BusIndex node = 0; node < std::ssize(stated.buses); ++node) {
    use(node, stated.buses[node].pd_mw != 0 || stated.buses[node].qd_mvar != 0);
  }
  const auto use_all = [&](const auto& devices) {
    std::ranges::for_each(devices, [&](const auto& device) { use(device.bus, true); });
  };
  use_all(stated.equipment->loads);
  use_all(stated.generators);
  use_all(stated.dc_terminals);
  std::vector<int> live_ties(is_used.size());
  for (const HalfTie& tie : stated.ties) {
    live_ties[parts.bus_of[tie.bus]] += tie.circuit.in_service ? 1 : 0;
  }
  std::vector<bool> is_idle;
  is_idle.reserve(stated.ties.size());
  for (const HalfTie& tie : stated.ties) {
    const BusIndex part = parts.bus_of[tie.bus];
    is_idle.push_back(tie.peer == CenterId{} && (!tie.circuit.in_service || (!is_used[part] && live_ties[part] == 1)));
  }
  return is_idle;
}

}  // namespace tieline::grid
