#include "solver/area/network.hpp"

#include <cmath>
#include <limits>
#include <map>
#include <numbers>
#include <utility>

#include "base/rules.hpp"
#include "grid/model/moves.hpp"
#include "solver/area/constants.hpp"
#include "solver/area/reference_bays.hpp"
#include "solver/area/slack_weight.hpp"
#include "solver/controls/grouping.hpp"

namespace tieline::solver {
namespace {

constexpr double unlimited = std::numeric_limits<double>::infinity();
/// Small enough to move no voltage by a tolerance, and large enough for a flow to be computed to 1e-8 pu.
constexpr double least_impedance_pu = 1e-7;
/// The same impedance is less in pu of a smaller base, down to this.
constexpr double least_impedance_on_any_base_pu = 1e-8;
/// The last bits of two voltages drive 1e-6 pu through this.
constexpr double most_admittance_pu = 1e9;
constexpr std::uint32_t most_base_decades = 5;
/// Files also write "no limit" as the largest number there is. A unit of this weight takes all of the slack just as
/// well, and the sums of such weights stay within single precision.
constexpr double greatest_weight_pu = 1e18;
/// Idle units may go so far below PMIN. The rounded voltages of a solved file leave a surplus as often as a deficit.
constexpr double rounding_share_of_pmax = 1e-4;
constexpr double most_rounding_pu = 4e-4;

Complex series_admittance(const grid::Circuit& circuit, const Network& network) {
  const double least_pu = least_impedance_of(network);
  const Complex impedance(circuit.r_pu, circuit.x_pu);
  const double square = std::norm(impedance);
  return square < least_pu * least_pu ? Complex(0, -1 / least_pu) : std::conj(impedance) / square;
}

Line line_of(Node from, Node to, const grid::Circuit& circuit, Complex series, Complex from_shunt, Complex to_shunt) {
  const Complex turn = circuit.shift_deg == 0 ? 1 : std::polar(1.0, circuit.shift_deg * std::numbers::pi / 180);
  return {.from = from,
          .to = to,
          .y_ff = (series + from_shunt) / (circuit.tap * circuit.tap),
          .y_ft = -series * turn / circuit.tap,
          .y_tf = -series * std::conj(turn) / circuit.tap,
          .y_tt = series + to_shunt,
          .tap = static_cast<float>(circuit.tap),
          .shift_rad = static_cast<float>(std::remainder(circuit.shift_deg, 360) * std::numbers::pi / 180),
          .live = circuit.in_service,
          .is_switch = circuit.is_switch,
          .is_gauge = circuit.is_gauge};
}

/// One that holds no voltage keeps its reactive schedule.
void limit_reactive(Unit& unit, double q_min, double q_max, Physics physics) {
  if (!unit.may_regulate) {
    unit.q_min = unit.q_max = unit.scheduled.imag();
  } else {
    unit.q_min = physics.q_limits ? q_min : -unlimited;
    unit.q_max = physics.q_limits ? q_max : unlimited;
  }
}

void add_dc_terminals(const grid::Grid& grid, Physics physics, Network& network) {
  std::map<std::int32_t, int> first_ends;
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    Unit& unit = network.units.emplace_back(
        Unit{.bus = terminal.bus,
             .element = terminal.element,
             .running = terminal.in_service,
             .is_converter = true,
             .may_regulate = terminal.vm_pu > 0,
             .link = terminal.is_alone ? DcLink() : DcLink{raw(terminal.peer), terminal.link},
             .scheduled = Complex(terminal.p_mw, terminal.q_mvar) / network.base_mva,
             .set_point = terminal.vm_pu});
    limit_reactive(unit, terminal.qmin_mvar / network.base_mva, terminal.qmax_mvar / network.base_mva, physics);
    for (std::size_t own = 0; terminal.unit != 0 && own < grid.generators.size(); ++own) {
      if (grid.generators[own].element == terminal.unit) {
        network.units[own].link = unit.link;
      }
    }
    if (terminal.is_alone) {
      continue;
    }
    const int index = static_cast<int>(network.units.size()) - 1;
    if (const auto [first, is_first] = first_ends.try_emplace(terminal.element, index);
        !is_first && terminal.link == 0 && rule::joins_dc_terminals(physics.rules)) {
      unit.partner = first->second;
      network.units[first->second].partner = index;
    }
  }
}

Line half_of(const grid::HalfTie& tie, Node x_node, const Network& network, const grid::Circuit& circuit) {
  const Complex series = series_admittance(circuit, network);
  return tie.own_half ? line_of(tie.bus, x_node, circuit, series, circuit.shunt_pu(true), circuit.shunt_pu(false))
                      : line_of(tie.bus, x_node, circuit, 2.0 * series, circuit.shunt_pu(tie.from_end), 0);
}

/// The half that makes `circuit` when the to end's half of `untapped` follows it. That is a T: the whole impedance,
/// what the far shunt has gained, and minus the other half's impedance. It is given as its equivalent pi.
Line remainder_of(const grid::HalfTie& tie, Node x_node, const Network& network, const grid::Circuit& circuit,
                  const grid::Circuit& untapped) {
  const Complex near(circuit.r_pu, circuit.x_pu);
  const Complex far = -Complex(untapped.r_pu, untapped.x_pu) / 2.0;
  const Complex gained = circuit.shunt_pu(false) - untapped.shunt_pu(false);
  const Complex twice = 2.0 * (near + far + near * far * gained);
  const Complex series = 2.0 * series_admittance({.r_pu = twice.real(), .x_pu = twice.imag()}, network);
  const Complex at_x_node = near == 0.0 && far == 0.0 ? gained : near * gained * series;
  return line_of(tie.bus, x_node, circuit, series, circuit.shunt_pu(true) + far * gained * series, at_x_node);
}

void add_unit(Plant& plant, const Unit& unit) {
  if (unit.controller) {
    plant.scheduled += unit.scheduled.real();
    return;
  }
  if (unit.may_regulate && !plant.regulates) {
    plant.regulates = true;
    plant.set_point = unit.set_point;
  }
  plant.scheduled += unit.scheduled;
  plant.q_min += unit.q_min;
  plant.q_max += unit.q_max;
}

double netted_at(const grid::Bus& bus, Rules rules) {
  constexpr double rounding_mw = 1e-9;
  const double netted_mw = bus.infeed_mw + std::min(bus.pd_mw + bus.impedance_load_mw, 0.0);
  return rule::sums_netted_load(rules) && netted_mw > rounding_mw ? netted_mw : 0;
}

/// Stops whatever touches a dark bus, and sums the plants anew.
void propagate(Network& network) {
  for (int index = 0; index < std::ssize(network.lines); ++index) {
    Line& line = network.lines[index];
    line.live = line.live && network.energised[line.from] != 0 && network.energised[line.to] != 0;
    if (index >= network.branch_count) {
      network.energised[line.to] = line.live ? 1 : 0;
    }
  }
  for (Unit& unit : network.units) {
    unit.running = unit.running && network.energised[unit.bus] != 0;
    network.buses[unit.bus].plant = {};
  }
  for (Unit& unit : network.units) {
    unit.running = unit.running && (unit.partner < 0 || network.units[unit.partner].running);
  }
  if (network.reference_bays) {
    network.reference_bays->follow_switches(network);
  }
  form_groups(network);
  for (const Unit& unit : network.units) {
    if (unit.running) {
      add_unit(network.buses[unit.bus].plant, unit);
    }
  }
}

}  // namespace

double least_impedance_of(const Network& network) {
  const double scale = rule::works_on_its_own_base(network.rules) ? network.base_mva / usual_base_mva : 1;
  return std::max(least_impedance_pu * scale, least_impedance_on_any_base_pu);
}

std::uint32_t base_decades_for(const grid::Grid& grid) {
  double load_mva = 0;
  for (const grid::Bus& bus : grid.buses) {
    load_mva += std::abs(bus.pd_mw) + std::abs(bus.qd_mvar) + std::abs(bus.gs_mw) + std::abs(bus.bs_mvar);
  }
  const auto add_charging = [&](const auto& lines) {
    for (const auto& line : lines) {
      const double shunts_pu = std::abs(line.circuit.shunt_pu(true)) + std::abs(line.circuit.shunt_pu(false));
      load_mva += line.circuit.in_service ? shunts_pu * grid.base_mva : 0;
    }
  };
  add_charging(grid.branches);
  add_charging(grid.ties);
  double generation_mva = 0;
  for (const grid::Generator& unit : grid.generators) {
    const double fixed_mvar = !unit.regulates || grid.buses[unit.bus].type == grid::BusType::pq ? unit.qg_mvar : 0;
    generation_mva += unit.in_service ? std::abs(unit.pg_mw) + std::abs(fixed_mvar) : 0;
  }
  for (const grid::DcTerminal& terminal : grid.dc_terminals) {
    generation_mva += terminal.in_service ? std::abs(terminal.p_mw) + std::abs(terminal.q_mvar) : 0;
  }
  const double size_mva = std::max(load_mva, generation_mva);
  std::uint32_t decades = 0;
  while (decades < most_base_decades && 5 * size_mva < base_mva_at(decades)) {
    ++decades;
  }
  return decades;
}

double base_mva_at(std::uint32_t decades) {
  return usual_base_mva / std::pow(10, decades);
}

grid::Circuit rebased(grid::Circuit circuit, double from_mva, double to_mva) {
  const double ratio = to_mva / from_mva;
  circuit.r_pu *= ratio;
  circuit.x_pu *= ratio;
  for (double* shunt : circuit.shunts()) {
    *shunt /= ratio;
  }
  return circuit;
}

Unit unit_of(const grid::Generator& generator, grid::BusType type, double base_mva, Physics physics) {
  Unit unit{.bus = generator.bus,
            .element = generator.element,
            .running = generator.in_service,
            .needs_voltage = generator.control.converter,
            .may_regulate = generator.regulates && (type == grid::BusType::pv || type == grid::BusType::reference),
            .is_compensator = generator.control.compensator,
            .is_outsider = generator.is_outsider,
            .scheduled = Complex(generator.pg_mw, generator.qg_mvar) / base_mva,
            .set_point = generator.vg_pu,
            .p_max = generator.pmax_mw / base_mva};
  limit_reactive(unit, generator.qmin_mvar / base_mva, generator.qmax_mvar / base_mva, physics);
  unit.follows_grid = generator.keeps_output && unit.q_min == unit.q_max;
  // Many cases leave the reference unit's PG at 0, for the power flow to find.
  const bool shares = generator.pg_mw > 0 || generator.always_shares ||
                      (type == grid::BusType::reference && rule::reference_unit_always_shares(physics.rules));
  if (physics.slack == SlackRule::shared && shares && generator.pmax_mw > 0) {
    unit.weight = std::isinf(unit.p_max) ? unlimited_unit_mw / base_mva : unit.p_max;
    if (rule::caps_slack_weights(physics.rules)) {
      unit.weight = std::min(unit.weight, greatest_weight_pu);
    }
    const double most_mw = std::isinf(generator.most_mw) ? generator.pmax_mw : generator.most_mw;
    unit.room_up = std::max(most_mw - generator.pg_mw, 0.0) / base_mva;
    unit.room_down = std::max(generator.pg_mw - generator.pmin_mw, 0.0) / base_mva;
    if (generator.always_shares) {
      unit.room_down = std::max(unit.room_down, std::min(rounding_share_of_pmax * unit.weight, most_rounding_pu));
    }
    if (unit.room_up > unit.weight * generator.most_limited_slack) {
      unit.room_up = unlimited;
    }
    if (unit.room_down > -unit.weight * generator.least_limited_slack) {
      unit.room_down = unlimited;
    }
  }
  // The least weight keeps a case with no scheduled power solvable.
  unit.spread = std::max(unit.scheduled.real(), 1e-3);
  return unit;
}

Line line_with(const grid::Grid& grid, const Network& network, int line, const grid::Circuit& stated) {
  const grid::Circuit circuit = rebased(stated, grid.base_mva, network.base_mva);
  if (const int tie = line - network.branch_count; tie >= 0) {
    const grid::HalfTie& half = grid.ties[tie];
    const Node x_node = network.bus_count() + tie;
    const grid::Circuit* const shared = half.own_half ? nullptr : grid::untapped_circuit(grid, half);
    if (shared == nullptr) {
      return half_of(half, x_node, network, circuit);
    }
    grid::Circuit untapped = rebased(*shared, grid.base_mva, network.base_mva);
    untapped.in_service = circuit.in_service;
    untapped.tap = circuit.tap;
    untapped.shift_deg = circuit.shift_deg;
    return half.from_end ? remainder_of(half, x_node, network, circuit, untapped)
                         : half_of(half, x_node, network, untapped);
  }
  const grid::Branch& branch = grid.branches[line];
  // In a loop with gauges, a reactance is a multiple of a switch's, which stops shrinking with the base.
  const double shrinking = least_impedance_pu * (network.base_mva / usual_base_mva) / least_impedance_of(network);
  const Complex series = circuit.is_switch && circuit.x_pu > 0
                             ? Complex(0, -std::min(shrinking / circuit.x_pu, most_admittance_pu))
                             : series_admittance(circuit, network);
  Line built = line_of(branch.from, branch.to, circuit, series, circuit.shunt_pu(true), circuit.shunt_pu(false));
  if (branch.from == branch.to) {  // Each end is then a shunt, and no bus is coupled to itself.
    built.y_ff += std::exchange(built.y_ft, 0);
    built.y_tt += std::exchange(built.y_tf, 0);
  }
  return built;
}

Network build_network(const grid::Grid& grid, Physics physics) {
  Network network{.base_mva = rule::works_on_its_own_base(physics.rules) ? grid.working_base_mva : grid.base_mva,
                  .rules = physics.rules,
                  .branch_count = static_cast<int>(grid.branches.size())};
  const double per_unit = 1 / network.base_mva;
  network.buses.reserve(grid.buses.size());
  for (const grid::Bus& bus : grid.buses) {
    network.buses.push_back({.load = (Complex(bus.pd_mw, bus.qd_mvar) - bus.current_load_mva) * per_unit,
                             .load_mw = bus.pd_mw + bus.impedance_load_mw,
                             .netted_mw = netted_at(bus, physics.rules),
                             .current = bus.current_load_mva * per_unit,
                             .shunt = Complex(bus.gs_mw, bus.bs_mvar) * per_unit,
                             .is_reference = bus.type == grid::BusType::reference,
                             .hidden = bus.hidden,
                             .reference_rank = bus.reference_rank});
    network.energised.push_back(bus.type == grid::BusType::isolated ? 0 : 1);
  }
  network.units.reserve(grid.generators.size() + grid.dc_terminals.size());
  for (const grid::Generator& generator : grid.generators) {
    const grid::Bus& bus = grid.buses[generator.bus];
    Unit& unit = network.units.emplace_back(unit_of(generator, bus.type, network.base_mva, physics));
    unit.reference_rank = bus.type == grid::BusType::reference ? std::optional(bus.reference_rank) : std::nullopt;
  }
  add_dc_terminals(grid, physics, network);
  network.lines.reserve(grid.branches.size() + grid.ties.size());
  for (int line = 0; line < network.branch_count + std::ssize(grid.ties); ++line) {
    network.lines.push_back(line_with(grid, network, line, circuit_at(grid, line)));
  }
  if (!grid.controllers.empty()) {
    network.zones = std::make_shared<const ControlZones>(grid, network.base_mva);
  }
  if (rule::sees_through_kept_switches(physics.rules)) {
    network.reference_bays = ReferenceBays::of(grid, network.base_mva, physics);
  }
  network.energised.resize(network.node_count(), 1);
  propagate(network);
  return network;
}

void apply(Network& network, const Change& change) {
  for (const int line : change.lines) {
    network.lines[line].live = false;
  }
  for (const int unit : change.units) {
    network.units[unit].running = false;
  }
  for (const Node bus : change.dark) {
    network.energised[bus] = 0;
  }
  propagate(network);
}

std::vector<int> live_ties(const Network& network) {
  std::vector<int> ties;
  for (int tie = 0; tie < network.tie_count(); ++tie) {
    if (network.lines[network.branch_count + tie].live) {
      ties.push_back(tie);
    }
  }
  return ties;
}

Plant plant_without(const Network& network, Node bus, std::span<const int> lost) {
  Plant plant;
  for (int index = 0; index < std::ssize(network.units); ++index) {
    const Unit& unit = network.units[index];
    if (unit.bus == bus && unit.running && std::ranges::find(lost, index) == lost.end()) {
      add_unit(plant, unit);
    }
  }
  return plant;
}

int active_buses_of(const Network& network) {
  return static_cast<int>(std::ranges::count_if(network.buses, [](const Bus& bus) {
    return bus.load != 0.0 || bus.plant.regulates || bus.plant.scheduled != 0.0;
  }));
}

bool is_modest(const Network& network) {
  return network.bus_count() + network.far_buses <= continuation::modest_area_buses;
}

bool has_cheap_factors(const Network& network) {
  return network.bus_count() + network.far_buses <= continuation::cheaply_factored_buses;
}

bool is_small(const Network& network) {
  return network.bus_count() + network.far_buses <= continuation::small_area_buses;
}

}  // namespace tieline::solver
