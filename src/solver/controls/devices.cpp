#include "solver/controls/devices.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "solver/area/pieces.hpp"

namespace tieline::solver {

namespace {

using grid::Table;

/// The correction for a line that closes is taken at the base voltages, across which a stiffer one carries too much.
constexpr double stiffest_closing_pu = 300;
/// What rounding leaves of a load that is only moved.
constexpr double least_shed_mw = 1e-9;

}  // namespace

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
  peer::Scope scope = scope_;
  // Pieces without ties are named in the order of their loads, which a scheme may change.
  if (scope.has_whole_island() && std::cmp_greater_equal(scope.whole_island(), network.tie_count())) {
    network.energised = base.energised;
    apply(network, {});
    scope.set_whole_island(network.tie_count());
  }
  confine(network, scope, grid, physics_);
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

std::optional<MoveEffects> Devices::effects_of(const Network& base, const Change& change) const {
  const auto is_lit = [&](Node bus) {
    return base.energised[bus] != 0 && !std::ranges::binary_search(change.dark, bus);
  };
  grid::Alteration altered = movables_.altered_by(change.moves);
  std::erase_if(altered.circuits, [&](const auto& each) {
    const Line& line = base.lines[each.first];
    return std::ranges::count(change.lines, each.first) > 0 || (!is_lit(line.from) && !is_lit(line.to)) ||
           (!line.live && !each.second.in_service);
  });
  std::erase_if(altered.generators, [&](const auto& each) {
    const Unit& unit = base.units[each.first];
    return std::ranges::count(change.units, each.first) > 0 || !is_lit(unit.bus) ||
           (!unit.running && !each.second.in_service);
  });
  std::erase_if(altered.buses, [&](const auto& each) { return !is_lit(each.first); });

  MoveEffects effects;
  for (const auto& [index, circuit] : altered.circuits) {
    const Line& before = base.lines[index];
    Line& line = effects.lines[index] = line_with(grid_, base, index, circuit);
    // The open far half of a tie stands in its y_tt.
    line.y_tt += before.y_tt - line_with(grid_, base, index, circuit_at(grid_, index)).y_tt;
    if (!line.live || !is_lit(line.from) || !is_lit(line.to) ||
        (!before.live && std::abs(line.y_ft) > stiffest_closing_pu)) {
      return std::nullopt;
    }
    effects.closed_lines.insert(effects.closed_lines.end(), before.live ? 0 : 1, index);
  }
  for (const auto& [index, generator] : altered.generators) {
    if (generator.in_service != base.units[index].running || generator.qg_mvar != grid_.generators[index].qg_mvar) {
      return std::nullopt;
    }
    const Unit anew = unit_of(generator, grid_.buses[generator.bus].type, base.base_mva, physics_);
    // Under the other rule, the scope has said which unit takes the slack.
    (effects.units[index] = physics_.slack == SlackRule::shared ? anew : base.units[index]).scheduled = anew.scheduled;
  }
  for (const auto& [index, bus] : altered.buses) {
    const grid::Bus& before = grid_.buses[index];
    if (bus.current_load_mva != before.current_load_mva) {
      return std::nullopt;
    }
    effects.buses[index] = {Complex(bus.gs_mw - before.gs_mw, bus.bs_mvar - before.bs_mvar) / base.base_mva,
                            Complex(bus.pd_mw - before.pd_mw, bus.qd_mvar - before.qd_mvar) / base.base_mva};
  }
  return effects;
}

double Devices::shed_mw(const std::function<bool(Node)>& is_lit, std::span<const grid::Move> moves) const {
  double sum_mw = 0;
  for (const auto& [bus, mw] : movables_.altered_by(moves).shed_mw) {
    sum_mw += is_lit(bus) ? mw : 0;
  }
  return sum_mw > least_shed_mw ? sum_mw : 0;
}

void Devices::add_shed_load(const std::function<bool(Node)>& is_lit, std::span<const grid::Move> moves,
                            center::OutageFindings& findings) const {
  if (const double sum_mw = fires_scheme(moves) ? shed_mw(is_lit, moves) : 0; sum_mw > 0) {
    findings.set_lost_load_mw(findings.lost_load_mw() + sum_mw);
    findings.set_lost_generation_mw(findings.lost_generation_mw());
  }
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
