#include "solver/relief/proposal.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "grid/model/fields.hpp"
#include "solver/relief/linear_program.hpp"

namespace tieline::solver {
namespace {

using grid::Field;

constexpr double endless = std::numeric_limits<double>::infinity();

/// A unit that stands for a converter has the power of its DC line.
bool can_be_dispatched(const Control& control, const LinearIsland& island) {
  const int index = island.model().in_island(&grid::Selection::generators, control.place).value();
  const grid::UnitControl& kind = island.model().grid->generators[index].control;
  return island.network().units[index].link == DcLink() && !kind.converter && !kind.compensator && !kind.dc_end;
}

/// A shunt with no stated range can only be switched out, in whole or in part. A setpoint with none stays plausible.
/// What a unit draws is load, as when it is lost, and no plan lessens that.
Lever lever_of(const Control& control, double base_mva) {
  constexpr double widest_setpoint_move_pu = 0.1;
  Lever lever{.control = control, .per_pu = base_mva, .least = -control.down, .most = control.up};
  if (control.field == Field::gen_vg) {
    lever = {control, 1, std::max(lever.least, -widest_setpoint_move_pu), std::min(lever.most, widest_setpoint_move_pu),
             relief::setpoint_cost};
  } else if (control.field == Field::gen_pg) {
    lever.most = control.value < 0 ? 0 : lever.most;
  } else {
    lever.cost = relief::shunt_cost;
    if (control.steps.empty()) {
      std::tie(lever.least, lever.most) = std::minmax({0.0, -control.value});
    }
  }
  lever.least /= lever.per_pu;
  lever.most /= lever.per_pu;
  return lever;
}

/// Where the slack takes a unit to a limit, a move of its schedule changes nothing. If that part of its room comes last
/// in the helpful direction, it becomes a lever of its own. If it comes first, it thins out the whole.
void add_unit(Lever lever, const LinearIsland& island, double slope, std::vector<Lever>& levers) {
  const Unit& unit =
      island.network().units[island.model().in_island(&grid::Selection::generators, lever.control.place).value()];
  const double taken = unit.running ? unit.weight * island.state().slack : 0;
  const bool rises = taken > 0;
  const double spare = (rises ? unit.room_up : unit.room_down) - std::abs(taken);
  double& ahead = rises ? lever.most : lever.least;
  if (const double behind = rises ? -lever.least : lever.most; spare < 0 && behind > 0) {
    lever.yields[rises ? 1 : 0] = std::max(1 + spare / behind, 0.0);
  }
  if (const double live = std::copysign(std::max(spare, 0.0), taken);
      slope * taken < 0 && std::abs(live) < std::abs(ahead)) {
    Lever& idle = levers.emplace_back(lever);
    std::tie(idle.least, idle.most) = std::minmax({0.0, ahead - live});
    idle.yields = {};
    ahead = live;
  }
  levers.push_back(std::move(lever));
}

bool is_shunt(Field field) {
  return field == Field::bus_bs || field == Field::shunt_b;
}

std::vector<Pair> multipliers_of(const Limit& relieved, const LinearIsland& island) {
  return island.multipliers(relieved.weights(relieved.direction(relieved.z), island.network().node_count()));
}

/// The setpoint of a plant at a reactive limit.
struct LimitedSetpoint {
  Control control;   ///< It has a `release` if leaving the limit helps. Otherwise only other moves can make it of use.
  double slope = 0;  ///< Of the relieved measure, once the plant holds its voltage.
};

/// Those that the relieved limit feels most, since each takes a solve.
std::vector<LimitedSetpoint> limited_setpoints(const LinearIsland& island, std::span<const Control> controls,
                                               std::span<const Pair> multipliers) {
  constexpr std::size_t most_plants = 12;
  const Network& network = island.network();
  std::vector<std::pair<Node, const Control*>> plants;
  for (auto control = controls.begin(); const std::optional<Node> plant : limited_plants_of(island, controls)) {
    if (plant) {
      plants.emplace_back(*plant, &*control);
    }
    ++control;
  }
  std::ranges::stable_sort(plants, std::greater{},
                           [&](const auto& each) { return std::abs(multipliers[each.first].q); });
  std::vector<LimitedSetpoint> found;
  for (const auto& [plant, stated] : plants | std::views::take(most_plants)) {
    std::vector<Pair> side(network.node_count());
    side[plant].q = 1;
    const std::vector<Pair> step = island.step(std::move(side));
    const int group = network.buses[plant].plant.group;
    const auto& groups = island.interior().groups();
    double vm_by_q = group < 0 ? step[plant].q : 0;
    if (group >= 0) {
      groups->measured_terms(group, [&](GroupTerm term) { vm_by_q += term.value * step[term.column].q; });
    }
    if (!(vm_by_q > 0)) {
      continue;
    }
    LimitedSetpoint& each = found.emplace_back(*stated, multipliers[plant].q / vm_by_q);
    if (const bool rises = island.state().modes[plant] == Mode::at_q_min; rises == (each.slope < 0)) {
      Control& control = each.control;
      control.release = {stated->value, 1 / vm_by_q};
      control.value = group < 0 ? island.state().vm[plant] : groups->measured_vm(group);
      control.up = rises ? std::max(stated->value + stated->up - control.value, 0.0) : 0;
      control.down = rises ? 0 : std::max(control.value - stated->value + stated->down, 0.0);
    }
  }
  return found;
}

/// Each lever has a column for up, and one for down.
std::vector<double> costs_of(std::span<const Lever> levers) {
  std::vector<double> costs;
  for (const Lever& lever : levers) {
    costs.insert(costs.end(), 2, lever.cost);
  }
  return costs;
}

class Program {
 public:
  Program(std::span<const Lever> levers, std::span<const PlanTerms> states, std::span<const double> from, double budget)
      : levers_(levers), from_(from), program_(costs_of(levers)) {
    std::vector<Control> controls(levers.size());
    std::ranges::transform(levers, controls.begin(), &Lever::control);
    for (const PlanTerms& each : states) {
      states_.push_back({each.island, effects_in(*each.island, controls), each.kept});
    }
    add_levers(budget);
    relieved_excess_ = program_.add_column(relief::excess_cost, 0, endless);
    unmet_reserve_ = program_.add_column(relief::reserve_cost, 0, states.front().reserve);
    for (const PlanTerms::Kept& kept : states_.front().kept) {
      if (kept.is_relieved && kept.limit->measure() > kept.bound) {
        add_row(states_.front(), kept, kept.limit->z);
      }
    }
  }

  std::optional<ProposedMoves> solve() {
    if (!close()) {
      return std::nullopt;
    }
    for (std::size_t lever = 0; lever < levers_.size(); ++lever) {
      if (!levers_[lever].control.steps.empty() && !take_step(lever)) {
        return std::nullopt;
      }
    }
    ProposedMoves proposal{.moves = moves(), .excess = -endless};
    const std::vector<Pair> step = forecast(states_.front());
    double relieved_size = 1;
    for (const PlanTerms::Kept& kept : states_.front().kept) {
      if (kept.is_relieved) {
        proposal.excess = std::max(proposal.excess, kept.limit->excess(kept.limit->after(step)));
        relieved_size = kept.limit->size();
      }
    }
    for (const State& state : states_) {
      std::vector<Limit::Name>& names = proposal.obstacles.emplace_back();
      for (const auto& [row, kept] : state.other_rows) {
        if (const Limit& limit = *kept.limit; program_.price(row) > 0 && limit.name.second >= 0) {
          names.push_back(limit.name);
          proposal.cost_of_margins +=
              program_.price(row) * (limit.bound - kept.bound) / (relief::excess_cost * relieved_size);
        }
      }
    }
    return proposal;
  }

 private:
  struct State {
    const LinearIsland* island = nullptr;
    std::vector<std::optional<Effect>> effects;  ///< By lever.
    std::vector<PlanTerms::Kept> kept;
    std::map<const Limit*, int> excesses;  ///< Columns.
    std::vector<std::pair<int, PlanTerms::Kept>> other_rows;
    std::map<Node, std::array<Limit, 2>> plants;  ///< Those whose setpoints have moved.
  };

  /// A setpoint that has taken its plant to a limit stays there, though it now seems to do nothing.
  void add_levers(double budget) {
    std::vector<LinearProgram::Entry> balance;
    std::vector<LinearProgram::Entry> costs;
    for (std::size_t place = 0; const Lever& lever : levers_) {
      for (const double sign : {1, -1}) {
        const int column = static_cast<int>(costs.size());
        costs.push_back({column, lever.cost});
        if (lever.control.field == Field::gen_pg) {
          balance.push_back({column, sign});
        }
      }
      const bool stays = lever.control.field == Field::gen_vg && !states_.front().effects[place];
      bound(place, stays ? from_[place] : lever.least, stays ? from_[place] : lever.most);
      ++place;
    }
    program_.add_row(balance, 0, 0);
    program_.add_row(costs, 0, budget);
  }

  void bound(std::size_t lever, double least, double most) {
    program_.set_bounds(2 * static_cast<int>(lever), std::max(least, 0.0), std::max(most, 0.0));
    program_.set_bounds(2 * static_cast<int>(lever) + 1, std::max(-most, 0.0), std::max(-least, 0.0));
  }

  [[nodiscard]] double move_of(std::size_t lever) const {
    return program_.value(2 * static_cast<int>(lever)) - program_.value(2 * static_cast<int>(lever) + 1);
  }

  [[nodiscard]] std::vector<double> moves() const {
    std::vector<double> all(levers_.size());
    for (std::size_t lever = 0; lever < all.size(); ++lever) {
      all[lever] = move_of(lever);
    }
    return all;
  }

  [[nodiscard]] double seen(const State& state, std::size_t lever, double move) const {
    return &state == &states_.front() || state.island->is_after_outage()
               ? move * levers_[lever].yields[move > 0 ? 0 : 1]
               : move;
  }

  /// It holds the limit in the direction of `at`.
  void add_row(State& state, const PlanTerms::Kept& kept, Complex at) {
    constexpr double least_entry = 1e-9;
    const Limit& limit = *kept.limit;
    const Complex direction = limit.direction(at);
    const std::vector<Pair> multipliers =
        state.island->multipliers(limit.weights(direction, state.island->network().node_count()));
    double room = kept.bound - (std::conj(direction) * limit.z).real();
    std::vector<LinearProgram::Entry> entries;
    for (int lever = 0; const std::optional<Effect>& effect : state.effects) {
      if (const double slope = effect ? effect->product(multipliers) * levers_[lever].per_pu : 0;
          std::abs(slope) > least_entry) {
        entries.insert(entries.end(),
                       {{2 * lever, slope * seen(state, lever, 1)}, {2 * lever + 1, slope * seen(state, lever, -1)}});
        room += slope * seen(state, lever, from_[lever]);
      }
      ++lever;
    }
    const auto [excess, is_new] = state.excesses.try_emplace(&limit, relieved_excess_);
    if (is_new && !kept.is_relieved) {
      excess->second = program_.add_column(relief::new_excess_cost, 0, endless);
    }
    entries.push_back({excess->second, -1});
    if (kept.is_relieved) {
      entries.push_back({unmet_reserve_, -1});
    }
    if (const int row = program_.add_row(entries, -endless, room); !kept.is_relieved) {
      state.other_rows.emplace_back(row, kept);
    }
  }

  [[nodiscard]] std::vector<Pair> forecast(const State& state) const {
    std::vector<Pair> side(state.island->network().node_count());
    for (std::size_t lever = 0; lever < levers_.size(); ++lever) {
      const double change =
          (seen(state, lever, move_of(lever)) - seen(state, lever, from_[lever])) * levers_[lever].per_pu;
      if (change == 0 || !state.effects[lever]) {
        continue;
      }
      for (const auto& [node, added] : state.effects[lever]->side) {
        side[node] = {side[node].p + change * added.p, side[node].q + change * added.q};
      }
    }
    return state.island->step(std::move(side));
  }

  /// A setpoint does nothing beyond its plant's limits. Other plants are free to reach theirs.
  void watch_moved_plants() {
    State& state = states_.front();
    for (std::size_t lever = 0; lever < levers_.size(); ++lever) {
      const std::optional<Effect>& effect = state.effects[lever];
      if (levers_[lever].control.field != Field::gen_vg || !effect || move_of(lever) == 0 ||
          state.plants.contains(effect->side.front().first)) {
        continue;
      }
      const Node plant = effect->side.front().first;
      for (const Limit& limit : state.plants[plant] = reactive_limits_of(*state.island, plant)) {
        state.kept.push_back({&limit, std::max(limit.bound, limit.measure())});
      }
    }
  }

  struct Passed {
    double by = 0;
    State* state = nullptr;
    PlanTerms::Kept kept;
    Complex at;
  };

  [[nodiscard]] std::vector<Passed> passed_limits() {
    std::vector<Passed> passed;
    for (State& state : states_) {
      const std::vector<Pair> step = forecast(state);
      for (const PlanTerms::Kept& kept : state.kept) {
        const Limit& limit = *kept.limit;
        const auto excess = state.excesses.find(&limit);
        const double paid = kept.is_relieved ? program_.value(relieved_excess_) + program_.value(unmet_reserve_)
                            : excess == state.excesses.end() ? 0
                                                             : program_.value(excess->second);
        const Complex at = limit.after(step);
        const double by = (limit.measure(at) - kept.bound - paid) / (limit.size() * margins_of(limit.name).negligible);
        if (by > 1) {
          passed.push_back({by, &state, kept, at});
        }
      }
    }
    std::ranges::stable_sort(passed, std::greater{}, &Passed::by);
    return passed;
  }

  /// Solves it, and adds rows until the forecast passes no other limit.
  bool close() {
    while (program_.solve()) {
      watch_moved_plants();
      const std::vector<Passed> passed = ++rounds_ > relief::most_row_rounds ? std::vector<Passed>() : passed_limits();
      if (passed.empty()) {
        return true;
      }
      for (const Passed& each : passed | std::views::take(relief::most_rows_at_once)) {
        add_row(*each.state, each.kept, each.at);
      }
    }
    return false;
  }

  /// Puts a shunt on the cheaper of the steps that its move lies between.
  bool take_step(std::size_t place) {
    constexpr double rounding_pu = 1e-7;
    const Lever& lever = levers_[place];
    const double move = move_of(place) * lever.per_pu;
    const auto& steps = lever.control.steps;
    const auto above = std::ranges::lower_bound(steps, move - rounding_pu * lever.per_pu, {}, &Control::Step::move);
    const auto fix = [&](const Control::Step& step) {
      bound(place, step.move / lever.per_pu, step.move / lever.per_pu);
    };
    if (above == steps.begin() || above == steps.end() || above->move < move + rounding_pu * lever.per_pu) {
      fix(above == steps.end() ? steps.back() : *above);
      return true;
    }
    const auto cost_at = [&](const Control::Step& step) {
      fix(step);
      return close() ? program_.cost() : endless;
    };
    const double lower_cost = cost_at(*std::prev(above));
    return cost_at(*above) < lower_cost || cost_at(*std::prev(above)) < endless;
  }

  std::span<const Lever> levers_;
  std::span<const double> from_;
  std::deque<State> states_;
  LinearProgram program_;
  int relieved_excess_ = 0;
  int unmet_reserve_ = 0;
  int rounds_ = 0;
};

}  // namespace

std::vector<Lever> levers_for(const Limit& relieved, const LinearIsland& island, const LinearIsland& base_case,
                              std::span<const Control> controls) {
  const double base_mva = island.network().base_mva;
  const std::vector<Pair> multipliers = multipliers_of(relieved, island);
  const std::vector<std::optional<Effect>> effects = effects_in(island, controls);
  const std::vector<std::optional<Effect>> before = effects_in(base_case, controls);
  std::vector<Lever> levers;
  std::vector<std::pair<Lever, double>> reactive;
  std::map<Field, double> largest;
  for (std::size_t place = 0; place < controls.size(); ++place) {
    const Field field = controls[place].field;
    const bool is_reactive = field == Field::gen_vg || is_shunt(field);
    const double slope = effects[place] ? effects[place]->product(multipliers) : 0;
    if (field == Field::gen_pg && before[place] && can_be_dispatched(controls[place], island)) {
      add_unit(lever_of(controls[place], base_mva), island, slope, levers);
    } else if (is_reactive && !relieved.is_flow()) {
      const Lever lever = lever_of(controls[place], base_mva);
      largest[field] = std::max(largest[field], reactive.emplace_back(lever, std::abs(slope) * lever.per_pu).second);
    }
  }
  for (const auto& [control, slope] :
       relieved.is_flow() ? std::vector<LimitedSetpoint>() : limited_setpoints(island, controls, multipliers)) {
    reactive.emplace_back(lever_of(control, base_mva), std::abs(slope));
  }
  for (auto& [lever, felt] : reactive) {
    if (felt >= std::max(relief::least_lever_factor, relief::least_lever_share * largest[lever.control.field])) {
      levers.push_back(std::move(lever));
    }
  }
  std::erase_if(levers, [](const Lever& lever) { return !(lever.least < lever.most); });
  return levers;
}

// A setpoint that could release its plant is unused though it is a lever, since the program no longer sees it.
std::vector<Field> unused_fields(const Limit& relieved, const LinearIsland& island, std::span<const Control> controls,
                                 std::span<const Lever> levers) {
  constexpr double widest_tap_move = 0.1;
  constexpr double widest_shift_deg = 10;
  const double least_gain = std::min(margins_of(relieved.name).aim, relieved.excess()) * relieved.size();
  std::set<Field> fields;
  const auto weigh = [&](const Control& control, double slope) {
    const Lever lever = lever_of(control, 1);
    const double room = grid::info(control.field).table == grid::Table::branch
                            ? std::min(slope < 0 ? control.up : control.down,
                                       control.field == Field::branch_tap ? widest_tap_move : widest_shift_deg)
                            : (slope < 0 ? lever.most : -lever.least);
    if (std::abs(slope) * room > least_gain) {
      fields.insert(control.field);
    }
  };
  std::set<std::pair<Field, std::int32_t>> moved;
  for (const Lever& lever : levers) {
    moved.emplace(lever.control.field, lever.control.index);
  }
  const std::vector<Pair> multipliers = multipliers_of(relieved, island);
  for (auto control = controls.begin(); const std::optional<Effect>& effect : effects_in(island, controls)) {
    const Field field = control->field;
    if (effect && !moved.contains({field, control->index}) &&
        (field == Field::gen_vg || is_shunt(field) || grid::info(field).table == grid::Table::branch)) {
      weigh(*control, effect->product(multipliers) +
                          (std::conj(relieved.direction(relieved.z)) * effect->directly(relieved)).real());
    }
    ++control;
  }
  for (const auto& [control, slope] : limited_setpoints(island, controls, multipliers)) {
    if (control.release) {
      weigh(control, slope);
    }
  }
  return {fields.begin(), fields.end()};
}

std::optional<ProposedMoves> propose(std::span<const Lever> levers, std::span<const PlanTerms> states,
                                     std::span<const double> from, double budget) {
  return levers.empty() ? std::nullopt : Program(levers, states, from, budget).solve();
}

}  // namespace tieline::solver
