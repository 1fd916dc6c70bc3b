#include "solver/controls/devices.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "solver/area/pieces.hpp"

namespace tieline::solver {

using grid::Table;

Devices::Devices(grid::Grid grid, peer::Scope scope, Physics physics)
    : grid_(std::move(grid)), scope_(std::move(scope)), physics_(physics), movables_(grid_) {}

void Devices::watch(const Network& base, std::span<const Complex> voltages, Thresholds& thresholds) {
  watches_ = find_watches(grid_, movables_, base, voltages);
  vm_low_ = thresholds.vm_low;
  vm_high_ = thresholds.vm_high;
  for (const Watch& watch : watches_) {
    (watch.gauge || watch.device.table == Table::scheme ? probed_ : by_bus_).push_back(&watch);
    if (watch.gauge) {
      thresholds.watched_flows.emplace(
          watch.gauge->line,
          WatchedFlow{*watch.gauge, std::min(watch.band.high - watch.base_value, watch.base_value - watch.band.low)});
    } else {
      thresholds.vm_low[watch.bus] = std::max(thresholds.vm_low[watch.bus], watch.band.low);
      thresholds.vm_high[watch.bus] = std::min(thresholds.vm_high[watch.bus], watch.band.high);
    }
  }
  std::ranges::stable_sort(by_bus_, {}, &Watch::bus);
  for (int line = 0; line < std::ssize(grid_.branches); ++line) {
    if (const grid::Branch& branch = grid_.branches[line]; branch.circuit.is_switch) {
      switches_.insert({{branch.from, line}, {branch.to, line}});
    }
  }
}

const Watch* Devices::watch_of(grid::TableRow device) const {
  const auto found = std::ranges::lower_bound(watches_, device, {}, &Watch::device);
  return found != watches_.end() && found->device == device ? &*found : nullptr;
}

// The base solution's scope names the pieces of the network as it was, so all switching comes after it.
Network Devices::network_after(const Network& base, std::span<const grid::Move> moves) const {
  const grid::Alteration altered = movables_.altered_by(moves);
  grid::Grid grid = grid_;
  altered.apply_to(grid);
  for (const auto& [line, circuit] : altered.circuits) {
    circuit_at(grid, line).in_service = circuit_at(grid_, line).in_service;
  }
  for (const auto& [unit, generator] : altered.generators) {
    grid.generators[unit].in_service = grid_.generators[unit].in_service;
  }
  Network network = build_network(grid, physics_);
  confine(network, scope_, grid, physics_);
  require(network.energised == base.energised, "moves start from the base solution's island");
  for (const auto& [line, circuit] : altered.circuits) {
    network.lines[line].live = circuit.in_service;
  }
  for (const auto& [unit, generator] : altered.generators) {
    network.units[unit].running = generator.in_service;
  }
  apply(network, {});
  return network;
}

SteppedAdmittances Devices::admittances_after(const Network& base, std::span<const grid::Move> moves) const {
  const grid::Alteration altered = movables_.altered_by(moves);
  SteppedAdmittances stepped;
  for (const auto& [index, circuit] : altered.circuits) {
    Line& line = stepped.lines[index] = line_with(grid_, base, index, circuit);
    // The open far half of a tie stands in its y_tt.
    line.y_tt += base.lines[index].y_tt - line_with(grid_, base, index, circuit_at(grid_, index)).y_tt;
    line.live = base.lines[index].live;
  }
  for (const auto& [index, bus] : altered.buses) {
    const grid::Bus& before = grid_.buses[index];
    stepped.shunts[index] = Complex(bus.gs_mw - before.gs_mw, bus.bs_mvar - before.bs_mvar) / base.base_mva;
  }
  return stepped;
}

double Devices::shed_mw(const Network& after, std::span<const grid::Move> moves) const {
  double sum_mw = 0;
  for (const auto& [bus, mw] : movables_.altered_by(moves).shed_mw) {
    sum_mw += after.energised[bus] != 0 ? mw : 0;
  }
  return std::max(sum_mw, 0.0);
}

bool Devices::is_live(const Watch& watch, const StateProbe& state, std::span<const grid::Move> moves) const {
  if (watch.device.table == Table::shunt) {
    return state.is_lit(watch.site) && movables_.setting(grid::Field::shunt_status, watch.device.position, moves) > 0;
  }
  return watch.device.table == Table::scheme || state.line(watch.site).live;
}

Node Devices::first_joined(Node bus, const StateProbe& state) const {
  std::vector<Node> reached{bus};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (auto [each, end] = switches_.equal_range(reached[next]); each != end; ++each) {
      const Line line = state.line(each->second);
      if (const Node far = line.from + line.to - each->first; line.live && std::ranges::count(reached, far) == 0) {
        reached.push_back(far);
      }
    }
  }
  return std::ranges::min(reached);
}

void Devices::read(const StateProbe& state, std::span<const grid::Move> moves, center::OutageFindings& findings) const {
  if (watches_.empty()) {
    return;
  }
  const auto note = [&](const Watch& watch, double value) {
    if (watch.band.way_from(value) != 0 && is_live(watch, state, moves)) {
      center::DeviceReading& reading = *findings.add_readings();
      save_device(watch.device, *reading.mutable_device());
      reading.set_value_pu(value);
      reading.set_quantity(watch.gauge ? -1 - 2 * watch.gauge->line - (watch.gauge->at_to_end ? 1 : 0)
                                       : first_joined(watch.bus, state));
    }
  };
  for (const Watch* watch : probed_) {
    if (!watch->gauge) {
      note(*watch, state.is_lit(watch->bus) ? std::abs(state.voltage(watch->bus)) : 0);
    } else {
      const Line line = state.line(watch->gauge->line);
      note(*watch, line.live ? watch->flow_value(line, state.voltage(line.from), state.voltage(line.to)) : 0);
    }
  }
  auto& listed = *findings.mutable_violations();
  int kept = 0;
  for (int place = 0; place < listed.size(); ++place) {
    const center::Violation& found = listed[place];
    const bool is_flow = found.kind() == center::VIOLATION_KIND_FLOW;
    const Node bus = is_flow ? -1 : static_cast<Node>(found.index());
    for (const Watch* watch : std::ranges::equal_range(by_bus_, bus, {}, &Watch::bus)) {
      note(*watch, found.value_pu());
    }
    if (is_flow || found.value_pu() < vm_low_[bus] || found.value_pu() > vm_high_[bus]) {
      listed.SwapElements(kept++, place);
    }
  }
  listed.DeleteSubrange(kept, listed.size() - kept);
}

}  // namespace tieline::solver
