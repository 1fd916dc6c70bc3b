#include "solver/batch/tables.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <mutex>
#include <utility>

#include "base/check.hpp"
#include "solver/area/constants.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/batch/constants.hpp"
#include "solver/batch/kernels.hpp"

namespace tieline::solver {
namespace {

constexpr float unbounded = std::numeric_limits<float>::infinity();

/// Scaled by at least the first, the interior tolerance keeps a voltage within the setpoint tolerance.
constexpr double least_stiffness_pu = interior_tolerance_pu / set_point_tolerance_pu;
constexpr double most_stiffness_pu = 1e4;

Tables::SingleBlock single(const Block& block) {
  return {static_cast<float>(block.p_by_angle), static_cast<float>(block.p_by_magnitude),
          static_cast<float>(block.q_by_angle), static_cast<float>(block.q_by_magnitude)};
}

double squared(double value) {
  return std::copysign(value * value, value);
}

/// By node: how firmly an X-node holds it. That is the least admittance on its best path of a tie and stiff lines.
std::vector<double> grips_of_x_nodes(const Network& network) {
  std::vector<const Line*> stiff;
  for (const Line& line : network.lines) {
    if (line.live && (line.to >= network.bus_count() || std::norm(line.y_ft) > squared(most_stiffness_pu))) {
      stiff.push_back(&line);
    }
  }
  std::vector<double> grips(network.bus_count());
  grips.resize(network.node_count(), unbounded);
  for (bool grew = true; std::exchange(grew, false);) {
    for (const Line* line : stiff) {
      const auto [weaker, firmer] =
          std::minmax(line->from, line->to, [&](Node a, Node b) { return grips[a] < grips[b]; });
      const double grip = std::min(grips[firmer], std::sqrt(std::norm(line->y_ft)));
      if (grip > grips[weaker]) {
        grips[weaker] = grip;
        grew = true;
      }
    }
  }
  return grips;
}

/// The steps and outputs when all X-nodes rise by one. In one lane the setpoints rise with them, and a bus's step is
/// then its *magnification*, which is near 1 in a sound area.
constexpr int with_set_points = 0;
constexpr int x_nodes_alone = 1;
/// In a third, only the setpoints of the `yielding` plants do.
constexpr int with_yielding = 2;
LinearLanes rises_of(const Tables& tables, std::span<const int> yielding) {
  const Kernels& kernels = kernels_for(fewest_lanes);
  LinearLanes linear(tables, fewest_lanes);
  linear.halfway.clear_from(0);
  linear.steps.clear_from(tables.bus_count);
  for (const Tables::Regulator& regulator : tables.regulators) {
    linear.halfway(regulator.position, 1, with_set_points) = regulator.mode == Mode::holding ? 1 : 0;
  }
  for (const int plant : yielding) {
    linear.halfway(tables.regulators[plant].position, 1, with_yielding) = 1;
  }
  for (int x_node = tables.bus_count; x_node < tables.node_count; ++x_node) {
    for (const int lane : {with_set_points, x_nodes_alone, with_yielding}) {
      linear.steps(x_node, 1, lane) = 1;
    }
  }
  kernels.forward(tables, linear);
  kernels.backward(tables, 0, tables.bus_count, linear);
  kernels.predict(tables, nullptr, linear);
  return linear;
}

/// Each plant that yields to a dip passes it on to the next.
LinearLanes rises_of(const Tables& tables) {
  for (std::vector<int> yielding;;) {
    LinearLanes rises = rises_of(tables, yielding);
    const std::size_t known = yielding.size();
    for (int plant = 0; const Tables::Regulator& regulator : tables.regulators) {
      if (regulator.mode == Mode::holding &&
          yields(rises.outputs(plant, 0, with_yielding), tables.highest[plant] - regulator.base_output) &&
          std::ranges::count(yielding, plant) == 0) {
        yielding.push_back(plant);
      }
      ++plant;
    }
    if (yielding.size() == known) {
      return rises;
    }
  }
}

std::vector<float> tie_gains_of(const Tables& tables) {
  std::vector<float> largest(tables.bus_count);
  std::mutex mutex;
  for_each_block(2 * tables.tie_count(), 8 * most_lanes, [&](int first, int rows) {
    const std::vector<float> gains = kernels_for(most_lanes).tie_gains(tables, first, first + rows);
    const std::scoped_lock lock(mutex);
    std::ranges::transform(gains, largest, largest.begin(), std::ranges::max);
  });
  return largest;
}

/// By node: whether it is within a few lines of one that `counts`. A controller is as near as any bus of its group.
std::vector<std::uint8_t> nodes_near(const Network& network, const auto& counts) {
  std::vector<std::uint8_t> is_near(network.node_count());
  for (int lines = 0; lines <= batch::lines_to_a_capacitor; ++lines) {
    const std::vector<std::uint8_t> was_near = is_near;
    for (const Line& line : network.lines) {
      if (line.live && (was_near[line.from] != 0 || was_near[line.to] != 0 || counts(line))) {
        is_near[line.from] = is_near[line.to] = 1;
      }
    }
  }
  for (const VoltageGroup& group : network.groups) {
    is_near[group.controller] = is_near[group.regulated];
    for (const GroupMember& member : group.members) {
      is_near[group.controller] |= is_near[member.bus];
    }
  }
  return is_near;
}

}  // namespace

Tables::Tables(const Schedule& schedule, const BaseSolution& solution)
    : base(solution),
      solves(schedule.solves),
      evaluation(schedule.evaluation),
      bus_count(solves.bus_count),
      node_count(solves.node_count),
      impedance(solution.network),
      groups(schedule, solution),
      voltages(node_count, 1),
      plant_at(node_count, -1) {
  for (Node node = 0; node < node_count; ++node) {
    if (base.network.energised[node] != 0) {
      voltages[solves.position_of[node]] = std::polar(base.state.vm[node], base.state.va[node]);
    }
  }
  add_factors();
  add_buses();
  add_lines();
  add_shares();
  add_regulators();
  add_quiet_moves();
  const LinearLanes rises = rises_of(*this);
  add_voltage_bounds(rises);
  add_supports(rises);
  tie_gains = tie_gains_of(*this);
  sweep = SweepTables(*this);
}

void Tables::add_factors() {
  std::vector<Pair> column(node_count);
  for (Node bus = 0; bus < bus_count; ++bus) {
    column[bus].p = base.p_by_slack[bus];
  }
  base.factors.forward(column);

  const auto blocks = base.factors.blocks();
  inverse_pivots.reserve(bus_count);
  by_slack.reserve(bus_count);
  for (const Node bus : std::span(solves.node_at).first(bus_count)) {
    inverse_pivots.push_back(single(blocks[base.factors.pattern().diagonal_slot(bus)]));
    by_slack.push_back(single({column[bus].p, base.kink.halfway[bus].p, column[bus].q, base.kink.halfway[bus].q}));
  }
  uppers.reserve(solves.couplings.size());
  lowers.reserve(solves.couplings.size());
  for (const SolveOrder::Coupling& coupling : solves.couplings) {
    uppers.push_back(single(blocks[coupling.upper]));
    lowers.push_back(single(blocks[coupling.lower]));
  }
}

void Tables::add_buses() {
  arrivals.resize(node_count, {.high_squared = unbounded});
  for (Node x_node = bus_count; x_node < node_count; ++x_node) {
    arrivals[x_node].voltage = voltages[x_node];
  }
  equations.resize(node_count);
  for (Node node = 0; node < bus_count; ++node) {
    if (base.network.energised[node] != 0) {
      const Bus& bus = base.network.buses[node];
      arrivals[evaluation.arrival_of[node]] = {.voltage = voltages[solves.position_of[node]],
                                               .inverse_magnitude = static_cast<float>(1 / base.state.vm[node])};
      equations[evaluation.equation_of[node]] = {
          bus.shunt, bus.load - (bus.plant.regulates ? bus.plant.scheduled.real() : bus.plant.scheduled)};
      if (bus.current != 0.0) {
        currents.resize(node_count);
        currents[evaluation.equation_of[node]] = bus.current;
      }
    }
  }
}

void Tables::add_supports(const LinearLanes& rises) {
  double total = std::numeric_limits<double>::min();
  for (int plant = 0; Regulator & regulator : regulators) {
    const double output = rises.outputs(plant++, 0, x_nodes_alone);
    total += regulator.support = regulator.mode == Mode::holding ? std::abs(output) : 0;
  }
  for (Regulator& regulator : regulators) {
    regulator.support /= total;
  }
}

void Tables::add_voltage_bounds(const LinearLanes& rises) {
  lowest_vm.resize(bus_count);
  for (Node bus = 0; bus < bus_count; ++bus) {
    if (base.network.energised[bus] != 0) {
      const double vm = base.state.vm[bus];
      const double magnification = std::abs(rises.steps(solves.position_of[bus], 1, with_set_points));
      const double exposure = std::abs(rises.steps(solves.position_of[bus], 1, with_yielding));
      frailty = std::max(frailty, magnification * exposure);
      largest_magnification = std::max(largest_magnification, magnification);
      const double sag_pu =
          magnification > batch::weak_magnification ? batch::weak_sag_toward_nose_pu : batch::sag_toward_nose_pu;
      lowest_vm[bus] =
          std::max({batch::deepest_sag * vm, vm - sag_pu / std::max(magnification - 0.5, 0.0),
                    std::min(batch::lowest_vm_pu, batch::slight_sag * vm), continuation::lowest_plausible_vm_pu});
      Arrival& arrival = arrivals[evaluation.arrival_of[bus]];
      arrival.low_squared = squared(std::max(base.thresholds.vm_low[bus], lowest_vm[bus]));
      arrival.high_squared = squared(
          std::min({base.thresholds.vm_high[bus], batch::highest_swell * vm, continuation::highest_plausible_vm_pu}));
      if (magnification > batch::weak_magnification) {
        weak_arrivals.push_back(evaluation.arrival_of[bus]);
      }
    }
  }
}

void Tables::add_lines() {
  mutuals.resize(evaluation.neighbours.entries.size());
  for (std::size_t index = 0; index < base.network.lines.size(); ++index) {
    if (const Line& line = base.network.lines[index]; line.live) {
      equations[evaluation.equation_of[line.from]].admittance += line.y_ff;
      equations[evaluation.equation_of[line.to]].admittance += line.y_tt;
      if (const auto& entries = evaluation.entries[index]) {
        mutuals[entries->from_by_to] += line.y_ft;
        mutuals[entries->to_by_from] += line.y_tf;
      }
    }
  }
}

void Tables::add_shares() {
  std::vector<std::pair<int, Share>> sharing;
  for (const Unit& unit : base.network.units) {
    if (unit.running && unit.weight > 0) {
      sharing.push_back({evaluation.equation_of[unit.bus], {unit.weight, -unit.room_down, unit.room_up}});
    }
  }
  shares = by_row(node_count, sharing);
}

void Tables::add_regulators() {
  const Network& network = base.network;
  std::vector<std::uint8_t> is_regulated(node_count);
  for (Node bus = 0; bus < bus_count; ++bus) {
    is_regulated[network.regulated_by(bus)] |= network.buses[bus].plant.regulates ? 1 : 0;
  }
  std::vector<std::pair<int, LineEnd>> ends;
  for (const Line& line : network.lines) {
    if (line.live && is_regulated[line.from] != 0) {
      ends.push_back({line.from, {line.y_ff, line.y_ft, line.to}});
    }
    if (line.live && is_regulated[line.to] != 0) {
      ends.push_back({line.to, {line.y_tt, line.y_tf, line.from}});
    }
  }
  const std::vector<double> grips = grips_of_x_nodes(network);
  const Rows<LineEnd> ends_at = by_row(bus_count, ends);
  for (const auto [position, seat] : evaluation.equations) {
    if (const Node bus = solves.node_at[position]; bus < bus_count && network.buses[bus].plant.regulates) {
      add_regulator(position, ends_at[network.regulated_by(bus)], grips[network.regulated_by(bus)]);
    }
  }
  const std::size_t padded = (regulators.size() + most_lanes - 1) / most_lanes * most_lanes;
  lowest.resize(padded, -unbounded);
  highest.resize(padded, unbounded);
  base_outputs.resize(padded);
  std::ranges::transform(regulators, base_outputs.begin(),
                         [](const Regulator& regulator) { return static_cast<float>(regulator.base_output); });
}

void Tables::add_quiet_moves() {
  const Network& network = base.network;
  const std::vector<std::uint8_t> is_near = nodes_near(network, is_capacitive);
  const std::vector<std::uint8_t> is_at_border =
      nodes_near(network, [&](const Line& line) { return line.to >= network.bus_count() && is_near[line.to] != 0; });
  for (const Line& half : std::span(network.lines).subspan(network.branch_count)) {
    if (half.live && is_near[half.to] != 0) {
      x_nodes_at_capacitors.push_back(half.to);
    }
  }
  for (int plant = 0; Regulator & regulator : regulators) {
    const double room = std::min(regulator.base_output - lowest[plant], highest[plant] - regulator.base_output);
    const double output_by_voltage = regulator.mode == Mode::holding
                                         ? 1 / std::max(hidden_impedance_pu, impedance.at(regulator.bus))
                                         : regulator.stiffness;
    regulator.quiet_move = is_near[regulator.bus] != 0 ? std::max(batch::near_limit_share * room, switch_margin_pu)
                                                       : std::max(batch::plain_near_limit_share * room,
                                                                  batch::notable_shift_pu * output_by_voltage);
    regulator.is_at_border_capacitor = is_near[regulator.bus] != 0 && is_at_border[regulator.bus] != 0;
    ++plant;
  }
}

double Tables::add_own_output(const Regulator& regulator, Complex self_admittance, std::span<const LineEnd> lines) {
  if (regulator.mode != Mode::holding) {
    outputs.entries.push_back({0, static_cast<float>(regulator.stiffness), regulator.position});
    return 0;
  }
  const Bus& bus = base.network.buses[regulator.bus];
  const Terminal near = terminal(regulator.bus);
  const EndFlow own = end_flow(self_admittance, 0, near, near);
  double reactive = (own.power + bus.load + bus.current * near.vm).imag();
  Pair by_own{0, own.by_near.q_by_magnitude + bus.current.imag()};
  for (const LineEnd& line : lines) {
    const EndFlow flow = end_flow(0, line.near_by_far, near, terminal(line.far));
    reactive += flow.power.imag();
    by_own = {by_own.p + flow.by_near.q_by_angle, by_own.q + flow.by_near.q_by_magnitude};
    outputs.entries.push_back({static_cast<float>(flow.by_far.q_by_angle),
                               static_cast<float>(flow.by_far.q_by_magnitude), solves.position_of[line.far]});
  }
  outputs.entries.push_back({static_cast<float>(by_own.p), static_cast<float>(by_own.q), regulator.position});
  return reactive;
}

double Tables::add_group_output(const Regulator& regulator, int group) {
  const bool is_holding = regulator.mode == Mode::holding;
  const auto add = [&](GroupTerm term) {
    outputs.entries.push_back(
        {0, static_cast<float>(term.value * (is_holding ? 1 : regulator.stiffness)), solves.position_of[term.column]});
  };
  is_holding ? groups.outputs.output_terms(group, add) : groups.outputs.measured_terms(group, add);
  return groups.outputs.whole(group).output;
}

void Tables::add_regulator(int position, std::span<const LineEnd> lines, double grip_pu) {
  const Node bus = solves.node_at[position];
  check(position >= solves.trunk_start, "a bus that regulates is a station");
  const Plant& plant = base.network.buses[bus].plant;
  Complex self_admittance = base.network.buses[base.network.regulated_by(bus)].shunt;
  for (const LineEnd& line : lines) {
    self_admittance += line.near_by_near;
  }
  // A report puts the bus exactly at its setpoint and keeps the X-nodes, which must not change the flow of a stiff tie.
  const double lines_pu = std::max(std::min(std::sqrt(std::norm(self_admittance)), most_stiffness_pu), grip_pu);
  const double stiffness = std::max(base.network.stiffness_at(bus, lines_pu), least_stiffness_pu);
  const double vm = plant.group < 0 ? base.state.vm[bus] : groups.outputs.measured_vm(plant.group);
  Regulator regulator{bus, position, base.state.modes[bus], stiffness, plant.set_point};
  regulator.base_vm = static_cast<float>(vm);
  regulator.is_group = plant.group >= 0;
  regulator.set_growth = (plant.set_point - vm) * (plant.set_point + vm) / (vm * vm);
  regulator.base_q =
      plant.group < 0 ? add_own_output(regulator, self_admittance, lines) : add_group_output(regulator, plant.group);
  if (regulator.mode == Mode::holding) {
    ++holding_count;
    lowest.push_back(static_cast<float>(plant.q_min - regulator.base_q));
    highest.push_back(static_cast<float>(plant.q_max - regulator.base_q));
  } else {
    const bool at_max = regulator.mode == Mode::at_q_max;
    const bool no_range = plant.q_min >= plant.q_max;
    regulator.base_q = at_max ? plant.q_max : plant.q_min;
    regulator.base_output = stiffness * (vm - plant.set_point);
    lowest.push_back(at_max || no_range ? -unbounded : 0);
    highest.push_back(at_max && !no_range ? 0 : unbounded);
  }
  outputs.close_row();
  plant_at[position] = static_cast<int>(regulators.size());
  regulators.push_back(regulator);
}

}  // namespace tieline::solver
