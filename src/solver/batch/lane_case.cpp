#include "solver/batch/lane_case.hpp"

#include <algorithm>
#include <cmath>

#include "solver/area/constants.hpp"
#include "solver/area/flow_sketch.hpp"
#include "solver/batch/altered_groups.hpp"
#include "solver/controls/devices.hpp"
#include "solver/results/rebuild.hpp"

namespace tieline::solver {
namespace {

void cut_lines_out(const LaneArea& area, LaneCase& outage) {
  const auto cut = [&](int line, Node near_node, Node far_node, Complex y_near, Complex y_far) {
    const int near = area.position_of(near_node);
    const int far = area.position_of(far_node);
    // A dark end keeps its line in the factors: the island then follows the rest without acting on it.
    if (!outage.is_dark(near)) {
      outage.correction.cut(near, far,
                            end_flow(y_near, y_far, area.tables.terminal(near_node), area.tables.terminal(far_node)),
                            area.tables.contrary_lines.entry_of(line));
    }
  };
  for (const int index : outage.change.lines) {
    if (const Line& line = area.base->network.lines[index]; line.live) {
      outage.cut_lines.push_back(index);
      cut(index, line.from, line.to, line.y_ff, line.y_ft);
      cut(index, line.to, line.from, line.y_tt, line.y_tf);
    }
  }
}

void alter_plants(const LaneArea& area, LaneCase& outage) {
  const Network& network = area.base->network;
  std::vector<Node> done;
  for (const int unit : outage.change.units) {
    const Node bus = network.units[unit].bus;
    const int position = area.position_of(bus);
    const int plant = area.tables.plant_at[position];
    if (plant >= 0 && !outage.is_dark(position) && std::ranges::count(done, bus) == 0) {
      outage.correction.alter(plant, plant_without(network, bus, outage.change.units));
      done.push_back(bus);
    }
  }
  for (const int position : outage.dark) {
    if (const int plant = area.tables.plant_at[position]; plant >= 0) {
      outage.correction.ignore(plant);
    }
  }
}

void take_moves(const LaneArea& area, LaneCase& outage) {
  const Network& network = area.base->network;
  outage.moved = area.base->devices->effects_of(network, outage.change).value();
  const auto inject = [&](Node node, Complex power) {
    if (node < network.bus_count()) {
      outage.step_sides.add({area.position_of(node), 0, 0, static_cast<float>(power.real())});
      outage.step_sides.add({area.position_of(node), 1, 0, static_cast<float>(power.imag())});
    }
  };
  const auto take_end = [&](Node near, Node far, Complex y_near, Complex y_far, bool closes) {
    const EndFlow flow = end_flow(y_near, y_far, area.tables.terminal(near), area.tables.terminal(far));
    closes ? outage.correction.cut(area.position_of(near), area.position_of(far), flow) : inject(near, flow.power);
  };
  for (const auto& [index, now] : outage.moved.lines) {
    const Line before = network.lines[index].live ? network.lines[index] : Line();
    const Line less{now.from,
                    now.to,
                    before.y_ff - now.y_ff,
                    before.y_ft - now.y_ft,
                    before.y_tf - now.y_tf,
                    before.y_tt - now.y_tt};
    outage.step_differences.push_back(less);
    take_end(less.from, less.to, less.y_ff, less.y_ft, !before.live);
    take_end(less.to, less.from, less.y_tt, less.y_tf, !before.live);
  }
  for (const auto& [bus, gain] : outage.moved.buses) {
    outage.step_differences.push_back({.from = bus, .to = bus, .y_ff = -gain.shunt});
    take_end(bus, bus, -gain.shunt, 0, false);
  }
  for (const auto& [bus, power] : outage.added_demands(network, area.base->state.slack)) {
    inject(bus, -power);
  }
}

}  // namespace

LaneCase::LaneCase(const LaneArea& area, const LinearModel& model, OutageKey outage_key, Change outage,
                   std::span<const int> dead_ties)
    : key(outage_key),
      change(std::move(outage)),
      correction(*area.base, model),
      flow_changes_pu(area.base_flows_pu.size()) {
  for (const Node bus : change.dark) {
    dark.push_back(area.position_of(bus));
  }
  for (const int tie : dead_ties) {
    dark.push_back(area.tables.bus_count + tie);
  }
  std::ranges::sort(dark);
  cut_lines_out(area, *this);
  alter_plants(area, *this);
  alter_groups(area, model, *this);
  if (!change.moves.empty()) {
    take_moves(area, *this);
  }
}

bool LaneCase::darkens_all(const LaneArea& area) const {
  const Network& network = area.base->network;
  return std::ssize(change.dark) == std::ranges::count(std::span(network.energised).first(network.bus_count()), 1);
}

bool LaneCase::is_far_reaching() const {
  return std::ranges::any_of(flow_changes_pu, [](double change) { return std::abs(change) > batch::far_reaching_pu; });
}

std::vector<std::pair<Node, Complex>> LaneCase::added_demands(const Network& base, double slack) const {
  std::vector<std::pair<Node, Complex>> demands;
  demands.reserve(stand_ins.size() + moved.buses.size() + moved.units.size());
  for (const auto& [node, power] : stand_ins) {
    demands.emplace_back(node, -power);
  }
  for (const auto& [bus, gain] : moved.buses) {
    demands.emplace_back(bus, gain.load);
  }
  for (const auto& [index, now] : moved.units) {
    const Unit& before = base.units[index];
    demands.emplace_back(now.bus,
                         before.scheduled.real() + before.move(slack) - now.scheduled.real() - now.move(slack));
  }
  return demands;
}

void LaneCase::doubt_the_way() {
  if (may_climb) {
    needs_ladder = true;
  } else {
    residual_pu.reset();
  }
}

void LaneCase::return_to_base() {
  correction.return_to_base();
  last_turn_rad = 0;
  std::ranges::fill(flow_changes_pu, 0);
  boundary.assign(flow_changes_pu.size() + 1, 0);
}

void LaneCase::start_from(const LaneCase& held) {
  if (held.last_group == nullptr || !change.lines.empty() || !change.moves.empty()) {
    return_to_base();
    return;
  }
  last_group = held.last_group;
  last_lane = held.last_lane;
  last_turn_rad = held.last_turn_rad;
  flow_changes_pu = held.flow_changes_pu;
  std::vector<Correction::Switch> switches = held.correction.switches();
  for (Correction::Switch& each : switches) {
    each.response = nullptr;
  }
  correction.set_switches(std::move(switches));
}

void LaneCase::note(const LaneArea& area, const Excess& excess) {
  const BaseSolution& base = *area.base;
  const bool is_flow = excess.kind == center::VIOLATION_KIND_FLOW;
  const int line = is_flow ? excess.index % static_cast<int>(base.network.lines.size()) : 0;
  const Node bus = is_flow ? base.network.lines[line].from : area.tables.solves.node_at[excess.index];
  const double value = std::sqrt(excess.squared);
  if (!is_flow && value > batch::wildest_dark_vm_pu) {
    residual_pu.reset();
  }
  if (is_dark(area.position_of(bus)) ||
      (is_flow && (std::ranges::count(cut_lines, line) > 0 || moved.lines.contains(line)))) {
    return;
  }
  const double ratio = value / base.state.vm[bus];
  if (!is_flow) {
    const bool within_thresholds = value >= base.thresholds.vm_low[bus] && value <= base.thresholds.vm_high[bus];
    if (value <= continuation::lowest_plausible_vm_pu || value >= continuation::highest_plausible_vm_pu) {
      residual_pu.reset();
    } else if (value <= area.tables.lowest_vm[bus] || ratio >= batch::highest_swell || within_thresholds) {
      doubt_the_way();
    }
    weakness.note_voltage(ratio);
    if (within_thresholds) {
      return;
    }
  }
  add_violation(violations, base.thresholds, excess.kind, is_flow ? excess.index : bus, value);
}

void LaneCase::read_devices(const LaneArea& area, const std::function<Complex(Node)>& voltage) {
  const BaseSolution& base = *area.base;
  const auto is_lit = [&](Node node) { return !is_dark(area.position_of(node)); };
  const auto line_at = [&](int index) {
    const auto stepped = moved.lines.find(index);
    Line line = stepped == moved.lines.end() ? base.network.lines[index] : stepped->second;
    line.live = line.live && is_lit(line.from) && std::ranges::count(cut_lines, index) == 0;
    return line;
  };
  for (const auto& [index, line] : moved.lines) {
    add_violations_of(base.network, index, line_at(index), voltage(line.from), voltage(line.to), base.thresholds,
                      violations);
  }
  base.devices->read({voltage, is_lit, line_at}, change.moves, violations);
}

void LaneCase::write_state(const LaneArea& area, State& state) const {
  for (Node bus = 0; bus < area.tables.bus_count; ++bus) {
    if (area.base->network.energised[bus] != 0 && !is_dark(area.position_of(bus))) {
      const int index = area.tables.evaluation.arrival_of[bus];
      const Complex voltage = trial_voltages[index];
      state.vm[bus] = std::sqrt(std::norm(voltage));
      state.va[bus] =
          area.base->state.va[bus] + last_turn_rad + std::arg(voltage * std::conj(area.tables.arrivals[index].voltage));
    }
  }
}

void LaneCase::record(const LaneArea& area, const BoundaryGrid& grid, std::string packed,
                      center::Detail& detail) const {
  center::OutageState& state = *detail.add_states();
  state.set_key(raw(key));
  center::BatchState& saved = *state.mutable_batch();
  saved.set_boundary(std::move(packed));
  saved.set_exponents(grid.exponents());
  for (const Correction::Switch& each : correction.switches()) {
    saved.add_switches(switch_code(area.tables.regulators[each.plant].bus, each.mode));
  }
  saved.mutable_flow_sketch()->Assign(flow_sketch.begin(), flow_sketch.end());
  saved.mutable_lines()->Assign(change.lines.begin(), change.lines.end());
  saved.mutable_units()->Assign(change.units.begin(), change.units.end());
  saved.mutable_dark()->Assign(change.dark.begin(), change.dark.end());
  save_moves(change.moves, *saved.mutable_moves());
  if (!trial_voltages.empty()) {
    const StoredOutage stored = load_outage(state, *area.base);
    State solution = stored.state;
    write_state(area, solution);
    if (!leads_back(*area.settled, stored, solution)) {
      saved.mutable_vm()->Assign(solution.vm.begin(), solution.vm.begin() + area.tables.bus_count);
      saved.mutable_va()->Assign(solution.va.begin(), solution.va.begin() + area.tables.bus_count);
    }
  }

  center::OutageFindings findings = violations;
  set_dark_buses(findings, area.base->network, change.dark);
  if (!change.moves.empty()) {
    area.base->devices->add_shed_load(
        [&](Node bus) { return area.base->network.energised[bus] != 0 && !is_dark(area.position_of(bus)); }, change,
        findings);
    save_moves(change.moves, *findings.mutable_moves());
  }
  add_findings(detail, key, std::move(findings));
}

}  // namespace tieline::solver
