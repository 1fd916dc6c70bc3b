#include "solver/relief/controls.hpp"

#include <algorithm>
#include <map>
#include <numbers>
#include <set>

#include "grid/model/curves.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/moves.hpp"
#include "grid/model/topology.hpp"
#include "solver/controls/grouping.hpp"

namespace tieline::solver {
namespace {

using grid::Field;
using grid::Selection;

void set_room(Control& control, double low, double high) {
  control.down = std::max(control.value - low, 0.0);
  control.up = std::max(high - control.value, 0.0);
}

/// QMIN and QMAX, in MVAr.
using ReactiveRange = std::array<double, 2>;

/// How the limits of a unit with a curve move, from one schedule to another.
ReactiveRange range_moved(const Control& control, double from_mw, double to_mw) {
  std::array<grid::Generator, 2> units{{{.pg_mw = from_mw}, {.pg_mw = to_mw}}};
  for (grid::Generator& unit : units) {
    grid::read_curves(control.curve, {&unit, 1});
  }
  const auto moved = [](double from, double to) { return std::isfinite(to - from) ? to - from : 0; };
  return {moved(units[0].qmin_mvar, units[1].qmin_mvar), moved(units[0].qmax_mvar, units[1].qmax_mvar)};
}

/// `by_mvar` is by unit. A range is also its unit's key in a group, so those are formed anew.
void move_ranges(Network& network, const std::map<int, ReactiveRange>& by_mvar) {
  for (const auto& [index, by] : by_mvar) {
    if (Unit& unit = network.units[index]; unit.may_regulate) {
      Plant& plant = network.buses[unit.controller.value_or(unit.bus)].plant;
      unit.q_min += by[0] / network.base_mva;
      unit.q_max += by[1] / network.base_mva;
      plant.q_min += by[0] / network.base_mva;
      plant.q_max += by[1] / network.base_mva;
    }
  }
  if (network.zones && !by_mvar.empty()) {
    ControlZones zones = *network.zones;
    for (ControlZone& zone : zones.all) {
      for (ControlZone::Regulation& each : zone.units) {
        if (const auto moved = by_mvar.find(each.unit); moved != by_mvar.end()) {
          each.range_mvar += moved->second[1] - moved->second[0];
        }
      }
    }
    network.zones = std::make_shared<const ControlZones>(std::move(zones));
    form_groups(network);
  }
}

class Listing {
 public:
  explicit Listing(const SolvedArea& area)
      : merged_(area.grid()),
        moves_(area.moves()),
        readings_(area.readings()),
        stated_(grid::with_readings(area.solver().model().grid, area.readings())) {
    if (stated_.equipment) {
      placement_ = grid::placement_of(stated_, area.solver().physics().rules);
    }
  }

  std::vector<Control> take() && {
    add_units();
    add_buses();
    if (stated_.equipment) {
      add_loads();
      add_shunts();
    }
    add_transformers();
    return std::move(controls_);
  }

 private:
  /// By unit. Each is as the curve of a grid's first unit.
  [[nodiscard]] std::map<std::int32_t, std::vector<grid::CurvePoint>> curves() const {
    std::map<std::int32_t, std::vector<grid::CurvePoint>> by_unit;
    for (grid::CurvePoint point : stated_.equipment ? stated_.equipment->curves : std::vector<grid::CurvePoint>()) {
      const std::int32_t row = std::exchange(point.generator, 0);
      by_unit[row].push_back(point);
    }
    for (const auto& [field, row, value] : readings_.readings) {
      if ((field == Field::gen_qmin || field == Field::gen_qmax) && by_unit.contains(row)) {
        for (grid::CurvePoint& point : by_unit[row]) {
          (field == Field::gen_qmin ? point.qmin_mvar : point.qmax_mvar) = value;
        }
      }
    }
    return by_unit;
  }

  void add_units() {
    auto by_unit = curves();
    for (std::int32_t row = 0; row < std::ssize(stated_.generators); ++row) {
      if (const grid::Generator& unit = stated_.generators[row]; unit.in_service) {
        Control& schedule = add(Field::gen_pg, row, unit.pg_mw, row);
        set_room(schedule, unit.pmin_mw, unit.pmax_mw);
        schedule.curve = std::move(by_unit[row]);
        const grid::Bus& bus = merged_.buses[merged_.generators[row].regulated_bus()];
        if (unit.vg_pu > 0) {
          set_room(add(Field::gen_vg, row, unit.vg_pu, row), bus.vmin_pu > 0 ? bus.vmin_pu : -Control::no_range,
                   bus.vmax_pu > 0 ? bus.vmax_pu : Control::no_range);
        }
      }
    }
  }

  void add_buses() {
    for (std::int32_t row = 0; row < std::ssize(stated_.buses); ++row) {
      const grid::Bus& bus = stated_.buses[row];
      for (const auto& [field, value] : {std::pair(Field::bus_pd, bus.pd_mw), {Field::bus_bs, bus.bs_mvar}}) {
        if (value != 0) {
          add_drawing(field, row, value, stated_.equipment ? placement_.bus_of_node[row] : row);
        }
      }
    }
  }

  void add_loads() {
    for (std::int32_t row = 0; row < std::ssize(stated_.equipment->loads); ++row) {
      if (const grid::Load& load = stated_.equipment->loads[row]; load.in_service) {
        add_drawing(Field::load_p, row, load.p_mw, placement_.bus_of_load[row], load);
      }
    }
  }

  void add_shunts() {
    std::map<std::int32_t, std::vector<Control::Step>> steps;
    for (const grid::ShuntStep& step : stated_.equipment->shunt_steps) {
      const grid::Shunt& shunt = stated_.equipment->shunts[step.shunt];
      steps[step.shunt].push_back(
          {step.position, step.b_mvar + (step.position == shunt.position ? shunt.rest_mvar() : 0)});
    }
    for (std::int32_t row = 0; row < std::ssize(stated_.equipment->shunts); ++row) {
      if (const grid::Shunt& shunt = stated_.equipment->shunts[row]; shunt.in_service) {
        set_steps(add_drawing(Field::shunt_b, row, shunt.b_mvar, placement_.bus_of_shunt[row]), shunt.position,
                  steps[row]);
      }
    }
  }

  static void set_steps(Control& control, std::int32_t position, std::vector<Control::Step> steps) {
    const auto present = std::ranges::find(steps, position, &Control::Step::position);
    if (present == steps.end()) {
      return;
    }
    for (const double present_mvar = present->move; Control::Step & step : steps) {
      step.move -= present_mvar;
    }
    std::ranges::sort(steps, {}, &Control::Step::move);
    set_room(control, control.value + steps.front().move, control.value + steps.back().move);
    control.steps = std::move(steps);
    control.position = position;
  }

  /// How far a branch's tap changers can take its ratio and shift from where they stand.
  struct Reach {
    std::array<double, 2> ratios{1, 1};
    std::array<double, 2> shifts_deg{};
  };

  [[nodiscard]] std::map<std::int32_t, Reach> reaches() const {
    std::map<std::int32_t, Reach> by_branch;
    if (!stated_.equipment) {
      return by_branch;
    }
    std::map<std::int32_t, std::vector<grid::TapStep>> by_tap;
    for (const grid::TapStep& step : stated_.equipment->tap_steps) {
      by_tap[step.tap].push_back(step);
    }
    for (const auto& [tap, steps] : by_tap) {
      const grid::TapChanger& changer = stated_.equipment->taps[tap];
      const auto found = std::ranges::find(steps, changer.position, &grid::TapStep::position);
      const grid::TapStep present = found == steps.end() ? grid::TapStep() : *found;
      const auto [lowest, highest] = std::ranges::minmax(steps, {}, &grid::TapStep::ratio);
      const auto [least, most] = std::ranges::minmax(steps, {}, &grid::TapStep::shift_deg);
      auto& [ratios, shifts_deg] = by_branch[changer.branch];
      ratios = {ratios[0] * lowest.ratio / present.ratio, ratios[1] * highest.ratio / present.ratio};
      shifts_deg = {shifts_deg[0] + least.shift_deg - present.shift_deg,
                    shifts_deg[1] + most.shift_deg - present.shift_deg};
    }
    return by_branch;
  }

  // A MATPOWER case keeps no mark of a transformer at its nominal ratio. Many lines have no charging either.
  [[nodiscard]] bool looks_like_transformer(std::int32_t row) const {
    const grid::Circuit& circuit = circuit_at(stated_, row);
    const auto tie = row - std::ssize(stated_.branches);
    const double far_kv = tie < 0 ? stated_.buses[stated_.branches[row].to].base_kv : stated_.ties[tie].base_kv;
    return circuit.tap != 1 || circuit.shift_deg != 0 ||
           stated_.buses[grid::bus_at_end(stated_, row, false)].base_kv != far_kv;
  }

  void add_transformers() {
    const std::map<std::int32_t, Reach> by_branch = reaches();
    for (std::int32_t row = 0; row < grid::table_size(stated_, grid::Table::branch); ++row) {
      const grid::Circuit& circuit = circuit_at(stated_, row);
      const auto reach = by_branch.find(row);
      const bool has_taps = reach != by_branch.end();
      if (!circuit.in_service || grid::belongs_to_peer(stated_, Field::branch_tap, row) ||
          !(has_taps || looks_like_transformer(row))) {
        continue;
      }
      const auto place = static_cast<std::int32_t>(grid::number_at(stated_, grid::Table::branch, row));
      if (Control& tap = add(Field::branch_tap, row, circuit.tap, place); has_taps) {
        set_room(tap, tap.value * reach->second.ratios[0], tap.value * reach->second.ratios[1]);
      }
      if (has_taps && reach->second.shifts_deg[0] < reach->second.shifts_deg[1]) {
        set_room(add(Field::branch_shift, row, circuit.shift_deg, place),
                 circuit.shift_deg + reach->second.shifts_deg[0], circuit.shift_deg + reach->second.shifts_deg[1]);
      } else if (circuit.shift_deg != 0) {
        add(Field::branch_shift, row, circuit.shift_deg, place);
      }
    }
  }

  Control& add(Field field, std::int32_t index, double value, std::int32_t place) {
    return controls_.emplace_back(Control{.field = field, .index = index, .value = value, .place = place});
  }

  Control& add_drawing(Field field, std::int32_t index, double value, grid::BusIndex bus, const grid::Load& load = {}) {
    Control& control = add(field, index, value, 0);
    control.draw = draw_of(field, bus, load);
    if (const grid::TableRow row{grid::info(field).table, index}; std::ranges::binary_search(worked_, row)) {
      control.after_schemes = draws_after(merged_, moves_, row);
    }
    return control;
  }

  const grid::Grid& merged_;
  Moves moves_;
  std::vector<grid::TableRow> worked_ = worked_by(merged_, moves_);
  const grid::Snapshot& readings_;
  grid::Grid stated_;
  grid::Placement placement_;
  std::vector<Control> controls_;
};

class Effects {
 public:
  explicit Effects(const LinearIsland& island) : island_(island), model_(island.model()), network_(island.network()) {
    std::vector<bool> is_led(network_.bus_count());
    for (int index = 0; index < std::ssize(network_.units); ++index) {
      if (const Unit& unit = network_.units[index];
          unit.running && unit.may_regulate && !unit.controller && !is_led[unit.bus]) {
        is_led[unit.bus] = true;
        plant_led_by_[index] = unit.bus;
      }
    }
    for (const VoltageGroup& group : network_.groups) {
      plant_led_by_[group.leader] = group.controller;
    }
  }

  [[nodiscard]] std::optional<Effect> of(const Control& control) const {
    switch (grid::info(control.field).table) {
      case grid::Table::gen:
        return of_unit(control);
      case grid::Table::branch:
        return of_transformer(control);
      default:
        return at_bus(control);
    }
  }

  /// A unit's reactive limits are left to `move_ranges`.
  void make(const ControlMove& move, Network& network, std::map<int, ReactiveRange>& ranges) const {
    const Control& control = *move.control;
    const double by = move.to - move.from;
    if (grid::info(control.field).table != grid::Table::gen) {
      for (const Draw& draw : draws_of(control)) {
        if (const std::optional<Node> bus = live_bus_of(draw)) {
          network.buses[*bus].shunt += by * std::conj(draw.by_square) / network.base_mva;
        }
      }
    } else if (const std::optional<int> index = running_unit_of(control); index && control.field == Field::gen_pg) {
      reschedule(*index, control.value + move.to, by, network);
      if (!control.curve.empty()) {
        ranges[*index] = range_moved(control, control.value + move.from, control.value + move.to);
      }
    } else if (index && plant_led_by_.contains(*index)) {
      const auto set_point = [&](double moved) {
        return control.release && moved == 0 ? control.release->stated : control.value + moved;
      };
      const double by_pu = set_point(move.to) - set_point(move.from);
      network.units[*index].set_point += by_pu;
      network.buses[plant_led_by_.at(*index)].plant.set_point += by_pu;
    }
  }

  [[nodiscard]] std::optional<Node> limited_plant_of(const Control& control) const {
    const std::optional<int> index = control.field == Field::gen_vg ? running_unit_of(control) : std::nullopt;
    const auto plant = index ? plant_led_by_.find(*index) : plant_led_by_.end();
    return plant != plant_led_by_.end() && limit_at(plant->second) ? std::optional(plant->second) : std::nullopt;
  }

  /// Adds what each schedule does by its curve. Groups do not see each other, so one unit of each moves at a time.
  void add_curves(std::span<const Control> controls, std::span<std::optional<Effect>> effects) const {
    std::map<Node, std::size_t> counts;
    std::vector<std::vector<Sloped>> turns;
    for (std::size_t place = 0; place < controls.size(); ++place) {
      const Control& control = controls[place];
      if (std::optional<Effect>& effect = effects[place]; effect && !control.curve.empty()) {
        const int index = running_unit_of(control).value();
        const double mw = model_.grid->generators[index].pg_mw;
        const Sloped sloped{index, range_moved(control, mw - small_move_mw / 2, mw + small_move_mw / 2), &*effect};
        const Unit& unit = network_.units[index];
        if (!unit.may_regulate || sloped.by_mvar == ReactiveRange()) {
          continue;
        }
        if (unit.controller) {
          const std::size_t turn = counts[*unit.controller]++;
          turns.resize(std::max(turns.size(), turn + 1));
          turns[turn].push_back(sloped);
        } else if (const std::optional<int> side = limit_at(unit.bus)) {
          const double by_vm = unit.is_compensator ? std::pow(island_.state().vm[unit.bus], 2) : 1;
          add_reactive(*effect, unit.bus, by_vm * sloped.by_mvar.at(*side) / network_.base_mva);
        }
      }
    }
    for (const std::vector<Sloped>& turn : turns) {
      add_in_groups(turn);
    }
  }

 private:
  static constexpr double small_move_mw = 1e-3;

  /// A unit whose limits a small move of its schedule moves.
  struct Sloped {
    int unit = 0;
    ReactiveRange by_mvar{};
    Effect* effect = nullptr;
  };

  /// The place in a ReactiveRange of the limit that the plant stands at.
  [[nodiscard]] std::optional<int> limit_at(Node plant) const {
    const Mode mode = island_.state().modes[plant];
    return mode == Mode::at_q_min || mode == Mode::at_q_max ? std::optional(mode == Mode::at_q_max ? 1 : 0)
                                                            : std::nullopt;
  }

  void add_reactive(Effect& effect, Node node, double by_small_move_pu) const {
    effect.side.push_back(injected(node, {0, by_small_move_pu / small_move_mw}));
  }

  /// The shares shift also in a group that is at no limit.
  void add_in_groups(std::span<const Sloped> turn) const {
    std::map<int, ReactiveRange> ranges;
    for (const Sloped& each : turn) {
      ranges[each.unit] = each.by_mvar;
    }
    Network moved = network_;
    move_ranges(moved, ranges);
    const auto lacking_in = [this](const Network& network) {
      const auto total_of = [this](const VoltageGroup& group) {
        return island_.interior().groups()->whole(network_.buses[group.controller].plant.group).total;
      };
      std::vector<Complex> powers(network.node_count());
      GroupOutputs(network, island_.state().vm, total_of).move_to_controllers(powers);
      for (const VoltageGroup& group : network.groups) {
        const Plant& plant = network.buses[group.controller].plant;
        if (const std::optional<int> side = limit_at(group.controller)) {
          powers[group.controller] -= Complex(0, *side == 1 ? plant.q_max : plant.q_min);
        }
      }
      return powers;
    };
    const std::vector<Complex> before = lacking_in(network_);
    const std::vector<Complex> after = lacking_in(moved);
    for (const Sloped& each : turn) {
      const Node controller = network_.units[each.unit].controller.value();
      std::set<Node> nodes{controller};
      for (const GroupMember& member : network_.groups[network_.buses[controller].plant.group].members) {
        nodes.insert(member.bus);
      }
      for (const Node node : nodes) {
        add_reactive(*each.effect, node, (before[node] - after[node]).imag());
      }
    }
  }

  /// Its part in the slack goes with its schedule.
  void reschedule(int index, double to_mw, double by_mw, Network& network) const {
    grid::Generator generator = model_.grid->generators[index];
    generator.pg_mw = to_mw;
    const Unit moved =
        unit_of(generator, model_.grid->buses[generator.bus].type, network.base_mva, model_.solver->physics());
    Unit& unit = network.units[index];
    unit.weight = moved.weight;
    unit.room_down = moved.room_down;
    unit.room_up = moved.room_up;
    unit.scheduled += by_mw / network.base_mva;
    network.buses[unit.bus].plant.scheduled += by_mw / network.base_mva;
  }

  [[nodiscard]] std::optional<int> running_unit_of(const Control& control) const {
    const std::optional<int> index = model_.in_island(&Selection::generators, control.place);
    return index && network_.units[*index].running ? index : std::nullopt;
  }

  [[nodiscard]] std::span<const Draw> draws_of(const Control& control) const {
    return island_.is_after_outage() && control.after_schemes ? std::span(*control.after_schemes)
                                                              : std::span(&control.draw, 1);
  }

  [[nodiscard]] std::optional<Node> live_bus_of(const Draw& draw) const {
    const std::optional<Node> bus = model_.in_island(&Selection::buses, draw.bus);
    return bus && network_.energised[*bus] != 0 ? bus : std::nullopt;
  }

  /// A bus that holds its voltage has no equation for Q.
  [[nodiscard]] std::pair<Node, Pair> injected(Node node, Complex power) const {
    return {node, {power.real(), node < network_.bus_count() && is_held(island_.state(), node) ? 0 : power.imag()}};
  }

  [[nodiscard]] std::optional<Effect> of_unit(const Control& control) const {
    const std::optional<int> index = running_unit_of(control);
    if (!index) {
      return std::nullopt;
    }
    if (control.field == Field::gen_pg) {
      return Effect{{injected(network_.units[*index].bus, 1 / network_.base_mva)}};
    }
    const auto plant = plant_led_by_.find(*index);
    if (plant == plant_led_by_.end()) {
      return std::nullopt;
    }
    if (is_held(island_.state(), plant->second)) {
      return Effect{{std::pair(plant->second, Pair{0, 1})}};
    }
    constexpr double rounding_pu = 1e-9;
    if (control.release && std::abs(network_.units[*index].set_point - control.release->stated) < rounding_pu) {
      return Effect{{std::pair(plant->second, Pair{0, control.release->q_by_vm})}};
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Effect> at_bus(const Control& control) const {
    Effect effect;
    for (const Draw& draw : draws_of(control)) {
      if (const std::optional<Node> bus = live_bus_of(draw)) {
        effect.side.push_back(injected(*bus, -draw.at(island_.state().vm[*bus]) / network_.base_mva));
      }
    }
    return effect.side.empty() ? std::nullopt : std::optional(std::move(effect));
  }

  [[nodiscard]] std::optional<Effect> of_transformer(const Control& control) const {
    const std::optional<int> index = lines_.find(control.place);
    if (!index || !network_.lines[*index].live) {
      return std::nullopt;
    }
    const Line& line = network_.lines[*index];
    const Pair behind = control.field == Field::branch_tap ? Pair{0, -island_.state().vm[line.from] / control.value}
                                                           : Pair{-std::numbers::pi / 180, 0};
    return Effect{.side = {injected(line.from, -times(flow_at(island_, line, false).by_near, behind)),
                           injected(line.to, -times(flow_at(island_, line, true).by_far, behind))},
                  .line = *index,
                  .behind = behind};
  }

  const LinearIsland& island_;
  const IslandModel& model_;
  const Network& network_;
  mutable grid::Numbering lines_{*model_.grid, grid::Table::branch};
  std::map<int, Node> plant_led_by_;  ///< By the unit that gives its setpoint.
};

}  // namespace

std::vector<Control> controls_of(const SolvedArea& area) {
  return Listing(area).take();
}

Element element_of(const SolvedArea& area, const center::ReliefOrder& order) {
  const grid::Grid& model = area.solver().model().grid;
  if (order.is_voltage()) {
    return {model.equipment ? grid::topology_of(model, area.readings()).bus_of.at(order.position()) : order.position()};
  }
  const std::int64_t number = grid::number_at(model, grid::Table::branch, order.position());
  const std::int32_t place = grid::Numbering(area.grid(), grid::Table::branch).find(number).value();
  return {grid::bus_at_end(area.grid(), place, false), number};
}

double Effect::product(std::span<const Pair> multipliers) const {
  double sum = 0;
  for (const auto& [node, added] : side) {
    sum += multipliers[node].p * added.p + multipliers[node].q * added.q;
  }
  return sum;
}

std::vector<std::optional<Effect>> effects_in(const LinearIsland& island, std::span<const Control> controls) {
  const Effects effects(island);
  std::vector<std::optional<Effect>> all(controls.size());
  std::ranges::transform(controls, all.begin(), [&](const Control& control) { return effects.of(control); });
  effects.add_curves(controls, all);
  return all;
}

std::vector<std::optional<Node>> limited_plants_of(const LinearIsland& island, std::span<const Control> controls) {
  const Effects effects(island);
  std::vector<std::optional<Node>> all(controls.size());
  std::ranges::transform(controls, all.begin(), [&](const Control& each) { return effects.limited_plant_of(each); });
  return all;
}

Network network_after(const LinearIsland& island, std::span<const ControlMove> moves) {
  const Effects effects(island);
  Network network = island.network();
  std::map<int, ReactiveRange> ranges;
  for (const ControlMove& move : moves) {
    effects.make(move, network, ranges);
  }
  move_ranges(network, ranges);
  return network;
}

}  // namespace tieline::solver
