#include "solver/batch/doubts.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/batch/altered_groups.hpp"
#include "solver/batch/one_state.hpp"
#include "solver/results/constants.hpp"

namespace tieline::solver {
namespace {

/// With the angle weighed by the line's share of resistance.
constexpr double far_across_resistance_rad = 0.1;
static_assert(batch::calm_across / (1 - batch::calm_growth) <= far_across_resistance_rad);
/// Sound networks keep nine tenths or more in nearly every outage.
constexpr double least_voltage_stiffness_kept = 0.6;
constexpr double stiff_pu = 5e3;
/// Of a transformer's ratio, or in radians.
constexpr double largest_slight_step = 0.1;

/// There the limits can allow several states, far apart, and the base voltages show too little of a distant one.
bool switches_near_a_nose(const LaneCase& each) {
  return each.weakness.of_steps() > batch::weak_steps && !each.correction.ever_switched().empty();
}

/// A neighbour sees only where the outage ends. On the way, the losses of the new flows bend its plants' outputs
/// downward, by a quarter of themselves.
double bend_of_outputs_pu(std::span<const double> flows) {
  return batch::firm_impedance_pu * std::transform_reduce(flows.begin(), flows.end(), flows.begin(), 0.0) / 4;
}

/// If those plants are the island's last, that must stay within the room that they are sure to have. A lost unit's
/// power is made up over the owner's own lines too, so the ties may show only a part of it.
bool may_rely_on_others(const Network& network, const LaneCase& each) {
  double lost_pu = 0;
  for (const int unit : each.change.units) {
    lost_pu += network.units[unit].running ? network.units[unit].scheduled.real() : 0;
  }
  const double bend_pu = std::max(bend_of_outputs_pu(each.flow_changes_pu), bend_of_outputs_pu({&lost_pu, 1}));
  return each.others_hold_voltage ||
         (each.change.units.empty() ? 0 : bend_pu) < each.holding_areas * batch::firm_room_pu;
}

/// A spring that holds the magnitude at a watched position.
Correction::Cut holding(const LinearModel& model, int position) {
  constexpr double spring_pu = 1e8;
  const int place = model.place_of(position);
  const Row row = row_at(position, 1);
  return {.row = row,
          .far = position,
          .near_place = place,
          .far_place = place,
          .by_step = {0, -spring_pu, 0, 0},
          .response = model.responses({&row, 1}).front()};
}

/// Those with no calm end, across which some lane has moved about far enough for a twist.
std::vector<int> strained_lines(const Tables& tables, const Voltages& voltages, const EquationLanes& equations) {
  constexpr auto least = static_cast<float>(0.8 * far_across_resistance_rad * far_across_resistance_rad);
  const int width = voltages.changes.width();
  std::vector<int> lines;
  for (int index = 0; const auto& [from, to] : tables.evaluation.line_ends) {
    const auto is_calm = [&](int equation) {
      return equation < tables.bus_count && equations.was_disturbed[equation] == 0;
    };
    if (!is_calm(from) && !is_calm(to)) {
      const float* near = voltages.changes.row(tables.evaluation.equations[from].arrival);
      const float* far = voltages.changes.row(tables.evaluation.equations[to].arrival);
      bool is_strained = false;
      for (int lane = 0; lane < width; ++lane) {
        const std::complex<float> voltage(1 + near[lane], near[width + lane]);
        const std::complex<float> across(far[lane] - near[lane], far[width + lane] - near[width + lane]);
        is_strained |= std::norm(across) > least * std::norm(voltage);
      }
      if (is_strained) {
        lines.push_back(index);
      }
    }
    ++index;
  }
  return lines;
}

}  // namespace

// With nothing left to hold a voltage, or past a fold, the root found could be the low one.
void Doubts::judge(LaneCase& each, bool has_moved_far) {
  const bool is_without_control =
      each.correction.loses_all_control() ||
      (tables_.holding_count == 0 && is_owner() && !each.change.units.empty() && !each.others_hold_voltage);
  const bool relies_on_others = !has_moved_far && may_rely_on_others(area_.base->network, each);
  if (each.correction.is_past_fold() || each.weakness.is_repelled() ||
      (is_without_control && !relies_on_others && !each.darkens_all(area_)) || each.must_give_up() ||
      !encodable(each.flow_changes_pu) || may_lose_control_on_the_way(each) ||
      switches_opposed_members(area_, model_, each) || may_have_left_curve(each) ||
      (is_owner() && (loosens_voltages(each) || starts_on_lower_branch(each)))) {
    each.residual_pu.reset();
  } else if (switches_near_a_nose(each) || (has_moved_far && twists_a_resistive_line(each))) {
    each.doubt_the_way();
  }
}

// Only the neighbour knows how near to QMIN its plants are at both ends, and whether the owner has lost power. A lost
// line adds to the losses from the first, so it seldom takes a plant toward a limit and back.
bool Doubts::may_lose_control_on_the_way(const LaneCase& each) const {
  if (is_owner() || each.others_hold_voltage || tables_.holding_count == 0) {
    return false;
  }
  double net_pu = 0;
  for (std::size_t row = 0; row < each.flow_changes_pu.size(); row += 2) {
    net_pu += each.flow_changes_pu[row];
  }
  double left_pu = std::min(bend_of_outputs_pu(each.flow_changes_pu), bend_of_outputs_pu({&net_pu, 1}));
  for (int plant = 0; plant < std::ssize(tables_.regulators) && left_pu > batch::firm_room_pu; ++plant) {
    if (tables_.regulators[plant].mode == Mode::holding) {
      left_pu -= std::min(voltages_.regulators(plant, 1, each.last_lane), 0.0) - tables_.lowest[plant];
    }
  }
  return left_pu > batch::firm_room_pu;
}

// A negative reactance that outweighs the other lines of its bus, as at a transformer's star, reverses a mode of the
// angles and one of the magnitudes, at any load. To lose it turns both back. A nose reverses only the latter.
bool Doubts::starts_on_lower_branch(const LaneCase& each) const {
  const int reversed = each.correction.count_reversed_modes();
  if (reversed == 0) {
    return false;
  }
  const auto is_outweighed = [&](Node bus) {
    return bus < tables_.bus_count && !is_held(area_.base->state, bus) &&
           tables_.equations[tables_.evaluation.equation_of[bus]].admittance.imag() > 0;
  };
  const auto outweighs = [&](int index) {
    const Line& line = area_.base->network.lines[index];
    return series_admittance(line).imag() > 0 && (is_outweighed(line.from) || is_outweighed(line.to));
  };
  return reversed > 2 * std::ranges::count_if(each.cut_lines, outweighs) ||
         reversed != 2 * each.correction.count_reversed_angles();
}

// Beside a contrary line the limits can allow several states, too near to each other for a ladder to tell apart.
bool Doubts::may_have_left_curve(LaneCase& each) const {
  const std::vector<Correction::Switch>& switches = each.correction.switches();
  // No corner is traced for a plant whose setpoint moves, though it may leave that and come back as others switch.
  const auto has_switched = [this](const Correction::Switch& change) {
    return change.mode != tables_.regulators[change.plant].mode;
  };
  if (std::ranges::any_of(switches, &Correction::Switch::has_moved_set_point) &&
      std::ranges::any_of(switches, has_switched)) {
    return true;
  }
  return !switches.empty() && tables_.contrary_lines.rows() > 0 && switches_near_contrary_lines(each);
}

// A held area first tries the larger doubt that rules out an anchor, which most pass.
bool Doubts::switches_near_contrary_lines(LaneCase& each) const {
  std::vector<int> plants;
  std::vector<double> doubts;
  bool is_at_border = false;
  for (const Correction::Switch& change : each.correction.switches()) {
    const Tables::Regulator& regulator = tables_.regulators[change.plant];
    const double voltage = voltages_.regulators(change.plant, regulator.mode == Mode::holding ? 0 : 1, each.last_lane);
    const double move_pu = std::abs(voltage - regulator.base_output) / regulator.stiffness;
    plants.push_back(change.plant);
    doubts.push_back(batch::least_capacitor_doubt + batch::capacitor_doubt_by_move * move_pu);
    is_at_border = is_at_border || regulator.is_at_border_capacitor;
  }
  const auto lean = [&](std::span<const double> doubts_of_plants) {
    return lean_on_contrary_lines(model_, each.correction.cuts(), plants, doubts_of_plants);
  };
  if (!is_owner()) {
    each.switches_near_capacitor = lean(std::vector(plants.size(), batch::resonance_doubt));
    return each.switches_near_capacitor && lean(doubts);
  }
  // A neighbour's plant may work against one at the border, and the neighbour cannot know that it should tell of it.
  // Held X-nodes stand for that plant: all together, and each alone, since one can shield the plants from another.
  const auto leans_with_held = [&](int x_node) {
    std::vector<Correction::Cut> cuts(each.correction.cuts().begin(), each.correction.cuts().end());
    cuts.push_back(holding(model_, x_node));
    return lean_on_contrary_lines(model_, cuts, plants, std::vector<double>(plants.size()));
  };
  return lean(doubts) || (is_at_border && (lean_on_contrary_lines(area_.held, {}, plants, doubts) ||
                                           std::ranges::any_of(tables_.x_nodes_at_capacitors, leans_with_held)));
}

// Across a resistance the angle drives reactive power. Where it has turned far, as behind a unit that exports at a held
// voltage, the base voltages no longer show which way the limits work.
bool Doubts::twists_a_resistive_line(const LaneCase& each) {
  if (each.iterations <= batch::straight_iterations) {
    return false;
  }
  if (!strained_lines_) {
    strained_lines_ = strained_lines(tables_, voltages_, equations_);
  }
  const auto turn_of = [&](Node node) { return voltages_.ratio(tables_.evaluation.arrival_of[node], each.last_lane); };
  return std::ranges::any_of(*strained_lines_, [&](int index) {
    const Line& line = area_.base->network.lines[index];
    const Complex twist = turn_of(line.from) * std::conj(turn_of(line.to));
    return std::abs(twist.imag()) > far_across_resistance_rad * twist.real() && line.live &&
           std::abs(std::arg(twist)) * std::cos(std::arg(series_admittance(line))) > far_across_resistance_rad &&
           !each.is_dark(area_.position_of(line.from)) && std::ranges::count(each.cut_lines, index) == 0;
  });
}

// The outage takes the magnitudes toward a nose or a series resonance, where only the blends tell the branch.
// A group that loses its path to its bus would look the same.
bool Doubts::loosens_voltages(const LaneCase& each) const {
  return each.dark.empty() && area_.base->network.groups.empty() && each.change.moves.empty() &&
         each.correction.voltage_stiffness_kept() < least_voltage_stiffness_kept;
}

// A read sets out from the base case's voltages and the level of each group. Small steps of taps and shunts leave those
// nearer to the state than the loss of a line does. But within the lanes' reach, a group's level is in doubt where a
// stiff link pins the voltage of its bus.
bool Doubts::leaves_start_of_read(const LaneCase& each, bool has_moved_far) const {
  const Network& network = area_.base->network;
  const auto is_pinned = [&](const VoltageGroup& group) {
    const int plant = tables_.plant_at[area_.position_of(group.controller)];
    return plant >= 0 && tables_.regulators[plant].stiffness > stiff_pu &&
           (!each.change.moves.empty() ||
            std::ranges::count(each.correction.switches(), plant, &Correction::Switch::plant) > 0);
  };
  const auto is_large_step = [&](const std::pair<const int, Line>& moved) {
    const Line& before = network.lines[moved.first];
    return !before.live || before.to >= tables_.bus_count || std::abs(before.y_ft) > stiff_pu ||
           std::abs(moved.second.y_ft - before.y_ft) > largest_slight_step * std::abs(before.y_ft);
  };
  const bool moves_powers = !each.moved.buses.empty() || !each.moved.units.empty();
  return std::ranges::any_of(network.groups, is_pinned) || (moves_powers && has_moved_far) ||
         std::ranges::any_of(each.moved.lines, is_large_step);
}

bool Doubts::needs_trial_read(LaneCase& each, bool has_moved_far) const {
  // Of the area when it is held at its X-nodes, which an owner's solve does not show.
  const auto may_have_made_resonance = [&] { return each.correction.capacitor_share() > batch::least_resonant_share; };
  return each.keeps_voltages || each.needs_ladder || each.weakness.of_steps() > batch::weak_steps ||
         (area_.base->resonates && (is_owner() || each.iterations > reading::few_iterations)) ||
         (area_.live_ties.empty() ? each.weakness.is_notable() : is_owner() && may_have_made_resonance()) ||
         leaves_start_of_read(each, has_moved_far);
}

}  // namespace tieline::solver
