#include "grid/model/moves.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/malformed.hpp"
#include "base/rules.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/islands.hpp"
#include "grid/model/topology.hpp"

namespace tieline::grid {
namespace {

template <typename Row>
std::vector<const Row*> sorted_by(const std::vector<Row>& rows, std::int32_t Row::* key) {
  std::vector<const Row*> sorted(rows.size());
  std::ranges::transform(rows, sorted.begin(), [](const Row& row) { return &row; });
  if (!std::ranges::is_sorted(rows, {}, key)) {
    std::ranges::stable_sort(sorted, {}, key);
  }
  return sorted;
}

/// A change that is relative to the snapshot's output goes no further past a limit.
void work(const ResolvedAction& action, Rules rules, Generator& unit) {
  const auto within = [&](double present, double least, double most) {
    return action.operation == Operation::set
               ? action.value
               : std::clamp(action.applied_to(present), std::min(least, present), std::max(most, present));
  };
  if (action.field == Field::gen_status) {
    unit.in_service = action.value > 0;
  } else if (action.field == Field::gen_pg) {
    unit.pg_mw = action.past_limits
                     ? within(unit.pg_mw, std::min(unit.pmin_mw, 0.0), std::numeric_limits<double>::infinity())
                     : within(unit.pg_mw, unit.pmin_mw, unit.pmax_mw);
  } else {
    unit.qg_mvar = rule::bounds_what_schemes_set(rules) ? within(unit.qg_mvar, unit.qmin_mvar, unit.qmax_mvar)
                                                        : action.applied_to(unit.qg_mvar);
  }
}

/// No more active power is shed than there is. Reactive power has no such floor.
void work(const ResolvedAction& action, Rules rules, Load& load) {
  double& power = action.field == Field::load_p ? load.p_mw : load.q_mvar;
  if (action.field == Field::load_status) {
    load.in_service = action.value > 0;
  } else if (action.field == Field::load_p && action.operation == Operation::add && !action.past_limits) {
    power = std::max(action.applied_to(power), std::min(power, 0.0));
  } else if (action.field == Field::load_p && action.operation == Operation::scale &&
             rule::bounds_what_schemes_set(rules)) {
    power *= std::max(action.value, 0.0);
  } else {
    power = action.applied_to(power);
  }
}

/// By bus, whether nothing can feed it, or its units have nothing to feed.
std::vector<bool> cut_off_buses(const Grid& grid, const Placement& placement) {
  const std::vector<BusIndex> island = islands_of(grid);
  std::vector<bool> is_fed(island.size());
  std::vector<bool> can_draw(island.size());
  const auto mark = [&](std::vector<bool>& marks, BusIndex bus, bool does) {
    if (does && grid.buses[bus].type != BusType::isolated) {
      marks[island[bus]] = true;
    }
  };
  for (const Generator& unit : grid.generators) {
    const bool follows_grid = unit.keeps_output && (!unit.regulates || unit.qmin_mvar == unit.qmax_mvar);
    mark(is_fed, unit.bus, unit.in_service && !follows_grid);
  }
  for (const HalfTie& tie : grid.ties) {
    mark(is_fed, tie.bus, tie.circuit.in_service);
    mark(can_draw, tie.bus, tie.circuit.in_service);
  }
  for (const Branch& branch : grid.branches) {
    mark(can_draw, branch.from, branch.circuit.in_service && !branch.circuit.is_switch);
  }
  for (const DcTerminal& terminal : grid.dc_terminals) {
    mark(can_draw, terminal.bus, terminal.in_service);
  }
  for (std::size_t row = 0; row < placement.bus_of_load.size(); ++row) {
    mark(can_draw, placement.bus_of_load[row], placement.equipment->loads[row].in_service);
  }
  std::vector<bool> is_cut_off(island.size());
  for (std::size_t bus = 0; bus < island.size(); ++bus) {
    is_cut_off[bus] = !is_fed[island[bus]] || !can_draw[island[bus]];
  }
  return is_cut_off;
}

}  // namespace

void note_sharers(const Grid& grid, Placement& placement) {
  if (std::ranges::none_of(placement.actions, [](const auto& each) { return each.operation >= Operation::share; })) {
    return;
  }
  placement.is_cut_off = rule::shares_past_what_is_cut_off(placement.rules) ? cut_off_buses(grid, placement)
                                                                            : std::vector<bool>(grid.buses.size());
  for (const ResolvedAction& action : placement.actions) {
    if (info(action.field).table == Table::gen) {
      placement.worked_units.try_emplace(action.row, grid.generators[action.row]);
    }
  }
}

void Alteration::apply_to(Grid& grid) const {
  for (const auto& [position, bus] : buses) {
    grid.buses[position] = bus;
  }
  for (const auto& [position, unit] : generators) {
    grid.generators[position] = unit;
  }
  for (const auto& [position, circuit] : circuits) {
    circuit_at(grid, position) = circuit;
  }
}

void apply_step(const TapStep& step, Circuit& circuit) {
  circuit.tap *= step.ratio;
  circuit.shift_deg += step.shift_deg;
  circuit.r_pu *= step.r_factor;
  circuit.x_pu *= step.x_factor;
  circuit.g_pu *= step.g_factor;
  circuit.g_asym_pu *= step.g_factor;
  circuit.b_pu *= step.b_factor;
  circuit.b_asym_pu *= step.b_factor;
}

const Circuit* untapped_circuit(const Grid& grid, const HalfTie& tie) {
  if (!grid.placement || !rule::taps_whole_ties(grid.placement->rules)) {
    return nullptr;
  }
  const auto found = grid.placement->untapped_ties.find(tie.id);
  return found == grid.placement->untapped_ties.end() ? nullptr : &found->second;
}

std::vector<Circuit> tapped_circuits(const Grid& grid, std::int32_t tie) {
  constexpr std::size_t most_to_multiply = 1000;  // Further changers of one branch count where they stand.
  const Placement& placement = *grid.placement;
  const Equipment& equipment = *placement.equipment;
  std::vector<Circuit> circuits{placement.untapped_ties.at(grid.ties[tie].id)};
  for (std::int32_t tap = 0; tap < std::ssize(equipment.taps); ++tap) {
    const TapChanger& changer = equipment.taps[tap];
    if (const auto row = changer.branch - std::ssize(equipment.branches);
        row < 0 || placement.branch_of_tie[row] != placement.branch_count + tie) {
      continue;
    }
    const std::vector<Circuit> before = std::exchange(circuits, {});
    for (const TapStep& step : equipment.tap_steps) {
      if (step.tap == tap && (before.size() <= most_to_multiply || step.position == changer.position)) {
        for (const Circuit& circuit : before) {
          apply_step(step, circuits.emplace_back(circuit));
        }
      }
    }
  }
  return circuits;
}

class Movables::Editor {
 public:
  Editor(const Movables& all, std::span<const Move> moves) : all_(all), equipment_(all.equipment_), moves_(moves) {
    for (const Move& move : moves) {
      require(all.has(move.device), "a stored move is of one of the model's devices");
      const auto [table, row] = move.device;
      if (table == Table::scheme) {
        sharing_.clear();
        sharing_units_.clear();
        shed_mva_ = 0;
        unit_falls_mw_.clear();
        std::ranges::for_each(all.actions_of(row), [this](const ResolvedAction& action) { take(action); });
      } else {
        (table == Table::tap ? taps_ : shunts_).insert(row);
      }
    }
    std::ranges::for_each(taps_, [this](std::int32_t tap) { place_tap(tap); });
    std::ranges::for_each(shunts_, [this](std::int32_t shunt) { place_shunt(shunt); });
    for (const auto& [row, group] : groups_) {
      replace_load(row, loads_.at(row));
    }
  }

  Alteration altered;

 private:
  Bus& bus(BusIndex position) { return altered.buses.try_emplace(position, all_.grid_.buses[position]).first->second; }
  Circuit& circuit(std::int32_t position) {
    return altered.circuits.try_emplace(position, circuit_at(all_.grid_, position)).first->second;
  }

  void take(const ResolvedAction& action) {
    const Table table = info(action.field).table;
    const std::int32_t place = all_.place_of(table, action.row);
    if (table == Table::load) {
      work_load(action);  // Also in another island, since it may move from there.
    } else if (table == Table::gen) {
      work_unit(action);
      return;
    }
    if (place == no_row) {
      return;
    }
    if (table == Table::tap || table == Table::shunt) {
      (table == Table::tap ? taps_ : shunts_).insert(action.row);
    } else if (table == Table::branch || table == Table::switchgear) {
      circuit(place).in_service = action.value > 0;
    } else {
      const std::int32_t earlier = groups_.try_emplace(action.row, action.scheme).first->second;
      for (auto& [row, group] : groups_) {
        group = group == earlier ? action.scheme : group;
      }
    }
  }

  /// Null for one in another island, unless it may share with this one's.
  Generator* unit_at(std::int32_t row) {
    if (const std::int32_t place = all_.place_of(Table::gen, row); place != no_row) {
      return &altered.generators.try_emplace(place, all_.grid_.generators[place]).first->second;
    }
    const auto found = all_.placement_.worked_units.find(row);
    return found == all_.placement_.worked_units.end() ? nullptr : &other_units_.insert(*found).first->second;
  }

  void work_unit(const ResolvedAction& action) {
    Generator* unit = unit_at(action.row);
    if (unit == nullptr) {
      return;
    }
    if (action.operation < Operation::share) {
      work(action, all_.placement_.rules, *unit);
      return;
    }
    if (!all_.placement_.is_cut_off[all_.placement_.worked_units.at(action.row).bus]) {
      sharing_units_[action.row] = unit;
    }
    if (action.operation == Operation::receive) {
      receive_among_units(action);
    } else if (action.operation == Operation::shed) {
      unit_falls_mw_ = share_among_units(action);
    } else if (action.operation == Operation::total) {
      share_among_units(action);
    }
  }

  /// Devices of opposite signs may nearly cancel, and a part of their sum could then be many times the whole. So the
  /// negative ones share only if all are. Gives the sum of those that it takes out of `devices`.
  double keep_one_sign(auto& devices, const auto& mw_of) const {
    double others_mw = 0;
    if (rule::shares_amounts_by_sign(all_.placement_.rules) &&
        std::ranges::any_of(devices, [&](const auto& each) { return mw_of(each) > 0; })) {
      for (const auto& each : devices) {
        others_mw += std::min(mw_of(each), 0.0);
      }
      std::erase_if(devices, [&](const auto& each) { return mw_of(each) < 0; });
    }
    return others_mw;
  }

  /// By their outputs, or equally if those are 0. Gives, by row, how far each has fallen.
  std::map<std::int32_t, double> share_among_units(ResolvedAction action) {
    std::erase_if(sharing_units_, [](const auto& each) { return !each.second->in_service; });
    const double others_mw = keep_one_sign(sharing_units_, [](const auto& each) { return each.second->pg_mw; });
    double made_mw = 0;
    for (const auto& [row, unit] : sharing_units_) {
      made_mw += unit->pg_mw;
    }
    const bool sets = action.operation == Operation::total;
    const double amount_mw = sets ? action.value - others_mw : -action.value;
    action.operation = sets ? Operation::set : Operation::add;
    std::map<std::int32_t, double> falls_mw;
    for (const auto& [row, unit] : sharing_units_) {
      const double before_mw = unit->pg_mw;
      action.value = amount_mw * (made_mw != 0 ? before_mw / made_mw : 1 / static_cast<double>(sharing_units_.size()));
      work(action, all_.placement_.rules, *unit);
      falls_mw[row] = before_mw - unit->pg_mw;
    }
    sharing_units_.clear();
    return falls_mw;
  }

  /// What the sharing units cannot make of the last `shed` stays where it was.
  void receive_among_units(ResolvedAction action) {
    const auto sum = [](const std::map<std::int32_t, double>& parts) {
      return std::accumulate(parts.begin(), parts.end(), 0.0,
                             [](double mw, const auto& part) { return mw + part.second; });
    };
    const double shed_mw = sum(unit_falls_mw_);
    const double due_mw = action.value * shed_mw;
    action.operation = Operation::shed;
    action.value = -due_mw;
    const double placed_mw = -sum(share_among_units(action));
    if (shed_mw == 0) {
      return;
    }
    for (const auto& [row, fall_mw] : unit_falls_mw_) {
      unit_at(row)->pg_mw += (due_mw - placed_mw) * fall_mw / shed_mw;
      if (const std::int32_t place = all_.place_of(Table::gen, row); place != no_row) {
        altered.handed_mw[place] += placed_mw * fall_mw / shed_mw;
      }
    }
  }

  void work_load(const ResolvedAction& action) {
    Load& load = loads_.try_emplace(action.row, equipment_.loads[action.row]).first->second;
    if (action.operation < Operation::share) {
      work(action, all_.placement_.rules, load);
      return;
    }
    sharing_.insert(action.row);
    if (action.operation == Operation::shed) {
      shed(action);
    } else if (action.operation == Operation::shed_fraction) {
      shed({.value = action.value * std::max(keep_bearing_loads().drawn_mva.real(), 0.0)});
    } else if (action.operation == Operation::receive) {
      receive(action.value * shed_mva_);
    } else if (action.operation == Operation::total) {
      set_total(action.value);
    }
  }

  [[nodiscard]] bool is_cut_off(std::int32_t row) const {
    return all_.placement_.is_cut_off[all_.placement_.bus_of_load[row]];
  }

  struct Bearers {
    std::complex<double> drawn_mva;
    double others_mw = 0;  ///< Of those that run, but bear no part.
  };

  /// Leaves only those among the sharing loads that bear a part.
  Bearers keep_bearing_loads() {
    std::erase_if(sharing_, [this](std::int32_t row) { return !loads_.at(row).in_service || is_cut_off(row); });
    Bearers bearers{.others_mw = keep_one_sign(sharing_, [this](std::int32_t row) { return loads_.at(row).p_mw; })};
    for (const std::int32_t row : sharing_) {
      bearers.drawn_mva += std::complex(loads_.at(row).p_mw, loads_.at(row).q_mvar);
    }
    return bearers;
  }

  void set_total(double all_mw) {
    const Bearers bearers = keep_bearing_loads();
    const double drawn_mw = bearers.drawn_mva.real();
    const double total_mw = all_mw - bearers.others_mw;
    for (const std::int32_t row : sharing_) {
      Load& load = loads_.at(row);
      if (drawn_mw == 0) {  // There is no power factor to keep.
        load.p_mw = total_mw / static_cast<double>(sharing_.size());
      } else {
        load.p_mw *= total_mw / drawn_mw;
        load.q_mvar *= total_mw / drawn_mw;
      }
    }
    sharing_.clear();
  }

  void shed(const ResolvedAction& action) {
    const std::complex<double> drawn = keep_bearing_loads().drawn_mva;
    const bool rises = action.value < 0;
    if (rises && drawn.real() == 0 && !sharing_.empty()) {  // There is no power factor to keep.
      shed_mva_ = action.value;
      receive(-shed_mva_);
      return;
    }
    const bool has_any = drawn.real() > 0 || (drawn.real() < 0 && (action.past_limits || rises));
    const double asked = has_any ? action.value / drawn.real() : 0;
    const double part = rises ? asked : std::min(asked, 1.0);
    for (const std::int32_t row : std::exchange(sharing_, {})) {
      loads_.at(row).p_mw *= 1 - part;
      loads_.at(row).q_mvar *= 1 - part;
    }
    shed_mva_ = part * drawn;
  }

  /// All of it arrives, unless all the loads are cut off. If none of the others runs, they start without their own
  /// power.
  void receive(std::complex<double> mva) {
    std::erase_if(sharing_, [this](std::int32_t row) { return is_cut_off(row); });
    const auto stopped = [this](std::int32_t row) { return !loads_.at(row).in_service; };
    if (std::ranges::all_of(sharing_, stopped)) {
      for (const std::int32_t row : sharing_) {
        Load& load = loads_.at(row);
        load.in_service = true;
        load.p_mw = load.q_mvar = 0;
      }
    }
    std::erase_if(sharing_, stopped);
    double drawn_mw = 0;
    for (const std::int32_t row : sharing_) {
      drawn_mw += std::max(loads_.at(row).p_mw, 0.0);
    }
    for (const std::int32_t row : sharing_) {
      Load& load = loads_.at(row);
      const double part = drawn_mw > 0 ? std::max(load.p_mw, 0.0) / drawn_mw : 1 / static_cast<double>(sharing_.size());
      if (load.p_mw < 0 && rule::shares_amounts_by_sign(all_.placement_.rules)) {
        hidden_mw_[row] += part * mva.real();
      }
      load.p_mw += part * mva.real();
      load.q_mvar += part * mva.imag();
    }
    sharing_.clear();
  }

  void replace_load(std::int32_t row, const Load& now) {
    const BusIndex place = all_.place_of(Table::load, row);
    const auto add = [&](const Load& load, double times) {
      if (load.in_service) {
        add_load(load, bus(place), times);
      }
      return load.in_service ? load.p_mw : 0;
    };
    Alteration::LoadChange change{place, add(equipment_.loads[row], -1), add(now, 1), groups_.at(row)};
    if (const auto hidden = hidden_mw_.find(row); hidden != hidden_mw_.end() && now.in_service) {
      change.after_mw -= hidden->second;
      altered.loads.push_back({place, 0, hidden->second, change.group});
    }
    altered.loads.push_back(change);
  }

  void place_shunt(std::int32_t row) {
    const Shunt& shunt = equipment_.shunts[row];
    const BusIndex place = all_.bus_of_shunt(row);
    const auto add = [&](double times, std::int32_t position) {
      const auto steps = all_.steps_of_shunt(row);
      const auto step =
          std::ranges::find(steps, position == as_stated ? shunt.position : position, &ShuntStep::position);
      const double own = position == as_stated || !shunt.between_steps ? 1 : 0;
      bus(place).gs_mw += times * (own * shunt.g_mw + (step == steps.end() ? 0 : (*step)->g_mw));
      bus(place).bs_mvar += times * (own * shunt.b_mvar + (step == steps.end() ? 0 : (*step)->b_mvar));
    };
    if (place != no_row) {
      add(shunt.in_service ? -1 : 0, as_stated);
      add(all_.setting(Field::shunt_status, row, moves_), all_.step_of(Field::shunt_position, row, moves_));
    }
  }

  void place_tap(std::int32_t row) {
    const std::int32_t place = all_.place_of(Table::tap, row);
    if (place == no_row) {
      return;
    }
    Circuit moved = all_.placement_.untapped[row];
    for (const TapChanger* changer :
         std::ranges::equal_range(all_.taps_by_branch_, equipment_.taps[row].branch, {}, &TapChanger::branch)) {
      const auto tap = static_cast<std::int32_t>(changer - equipment_.taps.data());
      const auto steps = all_.steps_of_tap(tap);
      const auto step = std::ranges::find(steps, all_.setting(Field::tap_position, tap, moves_), &TapStep::position);
      require(step != steps.end(), "a stored position is in its device's table");
      apply_step(**step, moved);
    }
    // The neighbour's half of a shared impedance stays as it is, so this half takes the whole change.
    if (const auto tie = place - std::ssize(all_.grid_.branches);
        tie >= 0 && !all_.grid_.ties[tie].own_half && !rule::taps_whole_ties(all_.placement_.rules)) {
      moved.r_pu += moved.r_pu - all_.grid_.ties[tie].circuit.r_pu;
      moved.x_pu += moved.x_pu - all_.grid_.ties[tie].circuit.x_pu;
    }
    moved.in_service = circuit(place).in_service;
    circuit(place) = moved;
  }

  const Movables& all_;
  const Equipment& equipment_;
  std::span<const Move> moves_;
  std::set<std::int32_t> taps_;
  std::set<std::int32_t> shunts_;
  std::map<std::int32_t, Load> loads_;
  std::map<std::int32_t, std::int32_t> groups_;       ///< By load: the last scheme of its group.
  std::set<std::int32_t> sharing_;                    ///< The loads of the next `shed`, `receive` or `total`.
  std::map<std::int32_t, Generator*> sharing_units_;  ///< Likewise, by row.
  std::map<std::int32_t, Generator> other_units_;     ///< Those of other islands.
  std::complex<double> shed_mva_;                     ///< What the last `shed` took off loads.
  std::map<std::int32_t, double> unit_falls_mw_;      ///< Likewise off units, by row.
  std::map<std::int32_t, double> hidden_mw_;  ///< By load that feeds in: what it has received. It is load all the same.
};

Movables::Movables(const Grid& grid)
    : grid_(grid),
      placement_(*grid.placement),
      equipment_(*placement_.equipment),
      tap_steps_(sorted_by(equipment_.tap_steps, &TapStep::tap)),
      shunt_steps_(sorted_by(equipment_.shunt_steps, &ShuntStep::shunt)),
      taps_by_branch_(sorted_by(equipment_.taps, &TapChanger::branch)) {}

bool Movables::has(TableRow device) const {
  const std::size_t count = device.table == Table::tap     ? equipment_.taps.size()
                            : device.table == Table::shunt ? equipment_.shunts.size()
                                                           : equipment_.schemes.size();
  return device.position >= 0 && std::cmp_less(device.position, count);
}

BusIndex Movables::bus_at(BusIndex in_whole) const {
  return grid_.part ? place_in(grid_.part->buses, in_whole).value_or(no_row) : in_whole;
}

std::int32_t Movables::branch_at(std::int32_t in_whole) const {
  if (!grid_.part) {
    return in_whole;
  }
  if (in_whole < placement_.branch_count) {
    return place_in(grid_.part->branches, in_whole).value_or(no_row);
  }
  const auto tie = place_in(grid_.part->ties, in_whole - placement_.branch_count);
  return tie ? *tie + static_cast<std::int32_t>(grid_.branches.size()) : no_row;
}

std::int32_t Movables::branch_of(std::int32_t model_branch) const {
  const auto tie = model_branch - std::ssize(equipment_.branches);
  return branch_at(tie < 0 ? model_branch : placement_.branch_of_tie[tie]);
}

std::int32_t Movables::place_of(Table table, std::int32_t row) const {
  switch (table) {
    case Table::gen:
      return grid_.part ? place_in(grid_.part->generators, row).value_or(no_row) : row;
    case Table::load:
      return bus_at(placement_.bus_of_load[row]);
    case Table::shunt:
      return bus_of_shunt(row);
    case Table::switchgear:
      return branch_at(placement_.branch_of_switch.at(row));
    default:
      return branch_of(table == Table::tap ? equipment_.taps[row].branch : row);
  }
}

std::array<BusIndex, 2> Movables::buses_of(const ResolvedAction& action) const {
  const Table table = info(action.field).table;
  const std::int32_t place = place_of(table, action.row);
  if (place == no_row || table == Table::load || table == Table::shunt) {
    return {place, place};
  }
  if (table == Table::gen) {
    return {grid_.generators[place].bus, grid_.generators[place].bus};
  }
  return {bus_at_end(grid_, place, false), bus_at_end(grid_, place, true)};
}

std::span<const ResolvedAction> Movables::actions_of(std::int32_t scheme) const {
  return std::ranges::equal_range(placement_.actions, scheme, {}, &ResolvedAction::scheme);
}

std::span<const TapStep* const> Movables::steps_of_tap(std::int32_t tap) const {
  return std::ranges::equal_range(tap_steps_, tap, {}, &TapStep::tap);
}

std::span<const ShuntStep* const> Movables::steps_of_shunt(std::int32_t shunt) const {
  return std::ranges::equal_range(shunt_steps_, shunt, {}, &ShuntStep::shunt);
}

std::int32_t Movables::setting(Field field, std::int32_t row, std::span<const Move> moves) const {
  const std::int32_t step = step_of(field, row, moves);
  return field == Field::shunt_position && step == as_stated ? equipment_.shunts[row].position : step;
}

std::int32_t Movables::step_of(Field field, std::int32_t row, std::span<const Move> moves) const {
  const bool is_status = field == Field::shunt_status;
  double value = field == Field::tap_position              ? equipment_.taps[row].position
                 : is_status                               ? (equipment_.shunts[row].in_service ? 1 : 0)
                 : equipment_.shunts[row].rest_mvar() != 0 ? as_stated
                                                           : equipment_.shunts[row].position;
  for (const Move& move : moves) {
    if (move.device.table == Table::scheme) {
      for (const ResolvedAction& action : actions_of(move.device.position)) {
        value = action.field == field && action.row == row ? action.value : value;
      }
    } else if (!is_status && move.device == TableRow{info(field).table, row}) {
      value = move.to;
    }
  }
  return is_status ? (value > 0 ? 1 : 0) : static_cast<std::int32_t>(value);
}

Alteration Movables::altered_by(std::span<const Move> moves) const {
  return Editor(*this, moves).altered;
}

}  // namespace tieline::grid
