#include "solver/controls/devices.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/rules.hpp"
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
  watches_ = Watches(grid_, movables_, base, voltages);
  vm_low_ = thresholds.vm_low;
  vm_high_ = thresholds.vm_high;
  for (const Watch& watch : watches_.all()) {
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
  const auto found = std::ranges::lower_bound(watches_.all(), device, {}, &Watch::device);
  return found != watches_.all().end() && found->device == device ? &*found : nullptr;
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
    const grid::BusType type =
        base.units[index].reference_rank ? grid::BusType::reference : grid_.buses[generator.bus].type;
    const Unit anew = unit_of(generator, type, base.base_mva, physics_);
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

Stake Devices::shed(const std::function<bool(Node)>& is_lit, const Change& change) const {
  if (!fires_scheme(change.moves)) {
    return {};
  }
  const bool by_sign = rule::sheds_by_sign(physics_.rules);
  const auto fall = [](double before, double after) { return std::max(before, 0.0) - std::max(after, 0.0); };
  const auto if_any = [](double mw) { return mw > least_shed_mw ? mw : 0; };
  const grid::Alteration altered = altered_by(change.moves);
  std::map<std::int32_t, Stake> nets;
  std::map<std::int32_t, double> off_dark_mw;  // Load that is moved off a dark bus is not lost with it.
  for (const auto& [bus, before_mw, after_mw, group] : altered.loads) {
    if (Stake& net = nets[by_sign ? group : 0]; is_lit(bus)) {
      net.load_mw += by_sign ? fall(before_mw, after_mw) : before_mw - after_mw;
      net.generation_mw += by_sign ? fall(-before_mw, -after_mw) : 0;
    } else if (by_sign && bus < std::ssize(was_lit_) && was_lit_[bus]) {
      off_dark_mw[group] += fall(before_mw, after_mw);
    }
  }
  Stake sum;
  for (const auto& [group, net] : nets) {
    sum.load_mw += if_any(net.load_mw) - if_any(std::min(off_dark_mw[group], -net.load_mw));
    sum.generation_mw += if_any(net.generation_mw);
  }
  const auto output_mw = [](const grid::Generator& unit) { return unit.in_service ? unit.pg_mw : 0; };
  for (const auto& [index, unit] : altered.generators) {
    const bool is_the_outage = std::ranges::count(change.units, index) > std::ranges::count(change.shed_units, index);
    if (by_sign && is_lit(unit.bus) && !is_the_outage) {
      const auto handed = altered.handed_mw.find(index);
      const double after_mw = output_mw(unit) + (handed == altered.handed_mw.end() ? 0 : handed->second);
      sum.load_mw += if_any(fall(-output_mw(grid_.generators[index]), -after_mw));
      sum.generation_mw += if_any(fall(output_mw(grid_.generators[index]), after_mw));
    }
  }
  return sum;
}

void Devices::add_shed_load(const std::function<bool(Node)>& is_lit, const Change& change,
                            center::OutageFindings& findings) const {
  if (const Stake sum = shed(is_lit, change); sum.load_mw != 0 || sum.generation_mw > 0) {
    const double lost_mw = findings.lost_load_mw() + sum.load_mw;
    findings.set_lost_load_mw(sum.load_mw < 0 && lost_mw < least_shed_mw ? 0 : lost_mw);
    findings.set_lost_generation_mw(findings.lost_generation_mw() + sum.generation_mw);
  }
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
  if (watches_.all().empty()) {
    return;
  }
  const auto note = [&](const Watch& watch, double value) {
    if (const int sense = watch.band.way_from(value) == 0 ? 0 : watches_.sense_in(watch, state, moves); sense != 0) {
      center::DeviceReading& reading = *findings.add_readings();
      save_device(watch.device, *reading.mutable_device());
      reading.set_value_pu(value);
      reading.set_sense(sense);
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
