#include "grid/model/idle_devices.hpp"

#include <algorithm>

#include "base/rules.hpp"
#include "grid/model/dc_lines.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

/// By node, whether it is joined to nothing but bays. What lies behind a closed tie is unknown here.
std::vector<bool> cut_off_bays(const Grid& grid, Rules rules) {
  const Topology parts = connected_parts(grid, false);
  std::vector<bool> reaches_out(parts.node_of.size());
  for (std::size_t node = 0; node < grid.buses.size(); ++node) {
    if (!grid.equipment->nodes[node].bay) {
      reaches_out[parts.bus_of[node]] = true;
    }
  }
  for (const HalfTie& tie : grid.ties) {
    if (tie.circuit.in_service && rule::ties_reach_out_of_bays(rules)) {
      reaches_out[parts.bus_of[tie.bus]] = true;
    }
  }
  std::vector<bool> is_cut_off(grid.buses.size());
  for (std::size_t node = 0; node < grid.buses.size(); ++node) {
    is_cut_off[node] = !reaches_out[parts.bus_of[node]];
  }
  return is_cut_off;
}

/// A converter gives its reactive power once. Only the base case finds whether a line to another center runs, so the
/// solver rests those units.
void rest_stand_ins(Grid& grid) {
  for (const DcTerminal& terminal : grid.dc_terminals) {
    if (const auto unit = stand_in_for(grid, terminal); unit && terminal.in_service && terminal.peer == CenterId{}) {
      grid.generators[*unit].in_service = false;
    }
  }
}

/// The base case stops a line between centers. See solver/islands/dc_lines.hpp.
void stop_lines(Grid& grid, const std::vector<bool>& is_cut_off, Rules rules) {
  for (DcTerminal& terminal : grid.dc_terminals) {
    terminal.is_switched_off = terminal.in_service && is_cut_off[terminal.bus];
  }
  for (std::int32_t end = 0; end < std::ssize(grid.dc_terminals); ++end) {
    DcTerminal& cut_off = grid.dc_terminals[end];
    if (const auto ends = ends_of(grid, end); cut_off.is_switched_off && ends.size() == 2) {
      DcTerminal& other = grid.dc_terminals[ends.front() == end ? ends.back() : ends.front()];
      cut_off.in_service = false;
      other.in_service = run_alone(other, grid);
      if (other.is_alone && !rule::converters_run_alone(rules)) {
        other.is_alone = false;
        cut_off.in_service = true;
        cut_off.bus = other.bus;
        cut_off.p_mw = cut_off.q_mvar = cut_off.vm_pu = cut_off.loss0_mw = 0;
      }
    }
  }
}

void rest_bays(Grid& grid, Equipment& equipment, Rules rules) {
  const std::vector<bool> is_cut_off = cut_off_bays(grid, rules);
  const auto rest = [&](auto& devices) {
    for (auto& device : devices) {
      device.in_service = device.in_service && !is_cut_off[device.bus];
    }
  };
  rest(equipment.loads);
  rest(equipment.shunts);
  rest(grid.generators);
  stop_lines(grid, is_cut_off, rules);
}

}  // namespace

void rest_idle_devices(Grid& grid, Equipment& equipment, Rules rules) {
  if (std::ranges::any_of(equipment.nodes, &NodeDetail::bay)) {
    rest_bays(grid, equipment, rules);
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
