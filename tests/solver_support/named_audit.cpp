#include "solver_support/named_audit.hpp"

#include <fmt/core.h>

#include <numbers>
#include <ranges>
#include <set>

#include "grid/model/numbering.hpp"
#include "grid/model/topology.hpp"
#include "solver/results/true_buses.hpp"
#include "solver_support/named_limits.hpp"
#include "solver_support/restated.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Table;
using Voltages = std::vector<std::complex<double>>;

constexpr double same_voltage_pu = 1e-4;
constexpr double same_angle_rad = 1e-3;
constexpr double same_output_mva = 0.5;
constexpr double at_limit_mvar = 1e-4;
constexpr double same_loss_mw = 1e-3;
/// Centers compare loads only to 1 in 64.
constexpr double near_equal = 1 + 2.0 / 64;

/// What the centers show of one state, by the rows of the whole model.
struct Shown {
  Voltages voltages;
  std::vector<bool> lit;
  std::set<std::size_t> unsolved;  ///< The nodes of islands that have no solution.
  std::map<int, std::complex<double>> outputs_mva;
  std::map<std::pair<int, std::size_t>, double> converters_mvar;  ///< By DC line and node.
  std::vector<grid::Move> moves;
  std::set<grid::TableRow> hunting;
  std::vector<ViolationReport> violations;   ///< In the state's own view.
  std::vector<ViolationReport> in_the_list;  ///< For it, among those of all outages.
  Lost lost;
};

grid::TableRow in_whole(const grid::Grid& area, grid::TableRow device) {
  return {device.table, static_cast<int>(number_at(area, device.table, device.position)) - 1};
}

/// Reads a federation's states.
class Reader {
 public:
  Reader(const Solve& run, const grid::Grid& whole) : run_(run) {
    for (const grid::Bus& node : whole.buses) {
      rows_.emplace(node.number, rows_.size());
    }
    for (const auto& [id, center] : run.centers()) {
      bases_[id] = report_base(*center.solver, center.snapshot, center.record.results);
    }
  }

  /// `result` is null for the base case.
  Shown read(const peer::OutageResult* result) {
    Shown shown{Voltages(rows_.size()), std::vector<bool>(rows_.size())};
    for (const auto& [id, center] : run_.centers()) {
      if (result != nullptr && !reporters_.contains(id)) {
        reporters_[id] = outage_reporter(*center.solver, center.snapshot, center.record.results);
      }
      const AreaReport report =
          result != nullptr ? reporters_[id](*result, center.states_after(OutageKey{result->key()})) : bases_[id];
      add_state(center, report, shown);
      add_violations(center, report, result, shown.violations);
      add_violations(center, bases_[id], result, shown.in_the_list);
      for (const LossReport& loss : bases_[id].losses) {
        if (result != nullptr && raw(loss.outage) == result->key()) {
          shown.lost.load_mw += loss.lost_load_mw;
          shown.lost.generation_mw += loss.lost_generation_mw.value_or(0);
        }
      }
    }
    return shown;
  }

 private:
  void add_state(const Solve::Center& center, const AreaReport& report, Shown& shown) const {
    const grid::Grid& own = center.solver->model().grid;
    const grid::Topology topology = grid::topology_of(own, center.snapshot);
    for (std::size_t node = 0; node < own.buses.size(); ++node) {
      const BusReport& bus = report.buses[topology.bus_of[node]];
      const std::size_t row = rows_.at(own.buses[node].number);
      shown.lit[row] = bus.energised;
      shown.voltages[row] = std::polar(bus.energised ? bus.vm_pu : 0, bus.va_deg * std::numbers::pi / 180);
      if (bus.unsolved) {
        shown.unsolved.insert(row);
      }
    }
    for (const GeneratorReport& unit : report.generators) {
      shown.outputs_mva[unit.element] = unit.power_mva;
    }
    for (std::size_t row = 0; row < own.dc_terminals.size(); ++row) {
      const grid::DcTerminal& end = own.dc_terminals[row];
      shown.converters_mvar[{end.element, rows_.at(own.buses[end.bus].number)}] =
          report.dc_terminals.at(row).power_mva.imag();
    }
    for (const grid::Move& move : report.moves) {
      shown.moves.push_back({in_whole(own, move.device), move.to});
    }
    for (const MoveReport& move : report.moved) {
      if (move.is_hunting) {
        shown.hunting.insert(in_whole(own, move.device));
      }
    }
  }

  /// Those of the one state that are not standing.
  static void add_violations(const Solve::Center& center, const AreaReport& report, const peer::OutageResult* result,
                             std::vector<ViolationReport>& rows) {
    const auto staged = std::make_shared<AreaReport>();
    const std::optional<OutageKey> key = result != nullptr ? std::optional(OutageKey{result->key()}) : std::nullopt;
    const auto stage = [&](const auto& all, auto& kept) {
      for (auto row : all) {
        if (row.outage == key && result != nullptr && result->has_settles()) {
          kept.emplace_back(row).outage = OutageKey{result->settles()};
        } else if (row.outage == key) {
          kept.push_back(row);
        }
      }
    };
    stage(report.violations, staged->violations);
    stage(report.moved, staged->moved);
    std::ranges::copy_if(by_true_buses(staged, *center.solver, center.snapshot)->violations, std::back_inserter(rows),
                         [](const ViolationReport& row) { return !row.standing; });
  }

  const Solve& run_;
  std::map<std::int64_t, std::size_t> rows_;
  PerCenter<AreaReport> bases_;
  PerCenter<OutageReporter> reporters_;
};

grid::Grid as_one_area(grid::Grid grid) {
  for (grid::Bus& bus : grid.buses) {
    bus.area = 1;
  }
  return grid;
}

/// With nothing that would keep a switch as a branch, and no unit that would light a dark part.
grid::Grid as_snapshot(grid::Grid state, const Shown& shown) {
  const auto own = std::make_shared<grid::Equipment>(*state.equipment);
  own->schemes.clear();
  own->actions.clear();
  state.equipment = own;
  for (grid::Generator& unit : state.generators) {
    unit.in_service = unit.in_service && shown.lit[unit.bus];
  }
  // A DC line runs on to an island that has no solution.
  std::erase_if(state.dc_terminals, [&](const grid::DcTerminal& end) { return shown.unsolved.contains(end.bus); });
  return as_one_area(std::move(state));
}

/// Where the limit rules allow several states, a base case need not be the outage's. This holds each unit or converter
/// that is shown at a limit there, if the voltage that it regulates is on the right side of its group's setpoint.
grid::Grid with_shown_limits(grid::Grid state, const Shown& shown) {
  const std::vector<int> buses = buses_of_nodes(state);
  std::map<int, double> setpoints_pu;
  // The others keep the first one's setpoint, though it is held.
  const auto is_low = [&](int node, double& own_pu) {
    own_pu = setpoints_pu.try_emplace(buses[node], own_pu).first->second;
    return std::abs(shown.voltages[buses[node]]) < own_pu;
  };
  for (grid::Generator& unit : state.generators) {
    if (unit.in_service && unit.regulates) {
      const int remote = state.equipment->units[unit.element - 1].regulated_bus;
      unit.qg_mvar = is_low(remote == grid::no_row ? unit.bus : remote, unit.vg_pu) ? unit.qmax_mvar : unit.qmin_mvar;
      unit.regulates = std::abs(shown.outputs_mva.at(unit.element).imag() - unit.qg_mvar) > at_limit_mvar;
    }
  }
  for (grid::DcTerminal& end : state.dc_terminals) {
    if (end.in_service && end.vm_pu > 0) {
      end.q_mvar = is_low(end.bus, end.vm_pu) ? end.qmax_mvar : end.qmin_mvar;
      end.vm_pu =
          std::abs(shown.converters_mvar.at({end.element, end.bus}) - end.q_mvar) > at_limit_mvar ? end.vm_pu : 0;
    }
  }
  return state;
}

/// By docs/controls.md, it must hold a voltage or share the slack, and be neither a converter nor a compensator.
bool carries_island(const grid::Generator& unit, const grid::Grid& state, Physics physics) {
  const grid::UnitControl& control = state.equipment->units[unit.element - 1];
  const bool holds_voltage = unit.regulates && (unit.qmin_mvar < unit.qmax_mvar || !physics.q_limits);
  const auto stands_at_reference = [&] {
    const std::vector<int> buses = buses_of_nodes(state);
    return std::ranges::any_of(std::views::iota(std::size_t{0}, buses.size()), [&](std::size_t node) {
      return buses[node] == buses[unit.bus] && state.buses[node].type == grid::BusType::reference;
    });
  };
  return unit.in_service && !control.converter && !control.compensator &&
         (holds_voltage || (unit.pmax_mw > std::max(unit.pmin_mw, 0.0) && (unit.pg_mw > 0 || stands_at_reference())));
}

bool may_survive(double own_mw, double other_mw) {
  return other_mw <= near_equal * own_mw + same_loss_mw;
}

/// Whether an island that `run` leaves unsolved is so near the most loaded one that other centers may take it for that.
bool may_lack_main_island(const Solve& run, const grid::Grid& model) {
  const std::vector<int> islands = islands_of_nodes(model);
  std::map<int, double> loads_mw = loads_of_islands(model);
  const Shown shown = Reader(run, model).read(nullptr);
  double most_solved_mw = 0;
  for (std::size_t node = 0; node < islands.size(); ++node) {
    most_solved_mw = std::max(most_solved_mw, shown.lit[node] ? loads_mw[islands[node]] : 0);
  }
  return std::ranges::any_of(shown.unsolved, [&](std::size_t node) {
    return may_survive(loads_mw[islands[node]], most_solved_mw) && may_survive(most_solved_mw, loads_mw[islands[node]]);
  });
}

class Judge {
 public:
  Judge(const RandomStudy& study, const Solve& run, const Solve& whole)
      : study_(study), model_(study.grid), run_(run), whole_(whole), reader_(run, model_) {
    base_shown_ = reader_.read(nullptr);
    base_ = judge_state({}, base_shown_);
  }

  [[nodiscard]] bool has_base() const { return base_.has_value(); }

  void judge(const grid::Outage& outage) {
    std::optional<Shown> instant;
    std::optional<NamedState> state;
    for (const auto stage : {&Solve::outage, &Solve::settled}) {
      const peer::OutageResult& result = (run_.*stage)(outage.id);
      case_ = outage.id + (instant ? ", settled" : "");
      if (!is_solved(outage, result, (whole_.*stage)(outage.id))) {
        return;
      }
      const bool is_new = !instant || result.has_settles();
      const Shown shown = is_new ? reader_.read(&result) : *instant;
      state = is_new ? judge_state(outage, shown) : state;
      if (!state) {
        return;
      }
      judge_survivors(outage, state->grid, shown, instant);
      judge_losses(outage, shown);
      instant ? judge_triggers(outage, *state, shown) : judge_listed_schemes(outage, shown);
      instant = shown;
    }
  }

  Audit found;

 private:
  template <typename... Values>
  void demand(bool holds, fmt::format_string<Values...> otherwise, Values&&... values) {
    if (!holds) {
      found.faults.push_back(case_ + ": " + fmt::format(otherwise, std::forward<Values>(values)...));
    }
  }

  /// Whether the outage, with some first of `moves`, leaves two parts of which either may survive.
  [[nodiscard]] bool parts_near_equals(const grid::Outage& outage, std::span<const grid::Move> moves) const {
    const std::vector<int> before = islands_of_nodes(model_);
    for (std::size_t count = 0; count <= moves.size(); ++count) {
      std::map<int, std::multiset<double, std::greater<>>> loads_mw;
      for (const auto& [part, load_mw] : loads_of_islands(restated(model_, outage, moves.first(count)))) {
        loads_mw[before[part]].insert(load_mw);
      }
      for (const auto& [island, own] : loads_mw) {
        if (own.size() > 1 && *own.begin() < near_equal * *std::next(own.begin())) {
          return true;
        }
      }
    }
    return false;
  }

  bool is_solved(const grid::Outage& outage, const peer::OutageResult& result, const peer::OutageResult& in_one_area) {
    const peer::Reason own = result.no_solution();
    const peer::Reason other = in_one_area.no_solution();
    ++found.cases;
    if (result.unstudied() != peer::OutageResult::STUDIED) {
      ++found.unstudied;
    } else if (own == peer::REASON_UNDETERMINED) {
      (other == peer::REASON_NONE ? found.missed : found.undetermined).push_back(case_);
    } else if (own == other) {
      found.neither_solved += own == peer::REASON_NONE ? 0 : 1;
    } else if (other != peer::REASON_UNDETERMINED) {
      const Shown shown =
          own == peer::REASON_SHORTFALL ? Reader(whole_, model_).read(&in_one_area) : reader_.read(&result);
      demand(parts_near_equals(outage, shown.moves), "{}, but {} in one area", peer::Reason_Name(own),
             peer::Reason_Name(other));
    }
    return own == peer::REASON_NONE;
  }

  /// Completes `state` with the base case of `snapshot`, and says how that differs from `shown`.
  std::string solve_anew(const grid::Grid& snapshot, const Shown& shown, NamedState& state) const {
    const auto run = Federation(snapshot, {}, {study_.conditions.physics}).solve_base();
    if (run->base().refusal() != peer::REASON_NONE) {
      return "as a snapshot it is refused, with " + peer::Reason_Name(run->base().refusal());
    }
    const Shown exact = Reader(*run, model_).read(nullptr);
    state.voltages = exact.voltages;
    state.flows = run->report().branches;
    const std::vector<int> islands = islands_of_nodes(state.grid);
    std::set<int> with_reference;
    for (std::size_t node = 0; node < islands.size(); ++node) {
      if (exact.lit[node] && model_.buses[node].type == grid::BusType::reference) {
        with_reference.insert(islands[node]);
      }
    }
    for (std::size_t node = 0; node < islands.size(); ++node) {
      const double gap_pu = std::abs(std::abs(shown.voltages[node]) - std::abs(exact.voltages[node]));
      const double turn_rad = std::abs(std::arg(shown.voltages[node] * std::conj(exact.voltages[node])));
      if (gap_pu > same_voltage_pu || (turn_rad > same_angle_rad && with_reference.contains(islands[node]))) {
        return fmt::format("node {} is {:.1e} pu and {:.1e} rad out", model_.buses[node].number, gap_pu, turn_rad);
      }
    }
    for (const auto& [unit, output_mva] : exact.outputs_mva) {
      if (const double gap_mva = std::abs(shown.outputs_mva.at(unit) - output_mva); gap_mva > same_output_mva) {
        return fmt::format("unit {} is {:.2f} MVA out", unit, gap_mva);
      }
    }
    return "";
  }

  /// Gives the exact state, if the one shown is that.
  std::optional<NamedState> judge_state(const grid::Outage& outage, const Shown& shown) {
    NamedState state{restated(model_, outage, shown.moves)};
    const grid::Grid snapshot = as_snapshot(state.grid, shown);
    const std::string difference = solve_anew(snapshot, shown, state);
    if (!difference.empty() && (!base_ || !solve_anew(with_shown_limits(snapshot, shown), shown, state).empty())) {
      demand(false, "{}", difference);
      return std::nullopt;
    }
    for (std::size_t node = 0; node < shown.lit.size(); ++node) {
      const double gap_pu = std::abs(std::abs(shown.voltages[node]) - std::abs(state.voltages[node]));
      found.largest_difference_pu = std::max(found.largest_difference_pu, gap_pu);
    }
    ++(difference.empty() ? found.both_solved : found.only_federation_solved);
    for (const auto& [view, rows] : {std::pair("its view", shown.violations), {"the list", shown.in_the_list}}) {
      for (const std::string& fault : faults_of_violations(rows, state, base_ ? &*base_ : nullptr)) {
        demand(false, "in {}, {}", view, fault);
      }
    }
    return state;
  }

  /// Whether node `dark` may have lost to node `main` in the round that parted them. It then stays dark, whatever is
  /// shed later.
  [[nodiscard]] bool has_lost_earlier(const grid::Outage& outage, int main, int dark) const {
    const auto rounds = run_.moves_by_round(outage.id);
    bool has_lost = false;
    for (const auto& round : std::views::reverse(rounds)) {
      std::vector<grid::Move> moves;
      for (const auto& [id, own] : round) {
        for (const grid::Move& move : own) {
          moves.push_back({in_whole(run_.centers().at(id).solver->model().grid, move.device), move.to});
        }
      }
      const grid::Grid state = restated(model_, outage, moves);
      const std::vector<int> parts = islands_of_nodes(state);
      if (parts[main] == parts[dark]) {
        break;
      }
      std::map<int, double> loads_mw = loads_of_islands(state);
      has_lost = may_survive(loads_mw[parts[main]], loads_mw[parts[dark]]);
    }
    return has_lost;
  }

  /// Of each island of the base case, one part survives: the most loaded of those that a lit unit can carry.
  void judge_survivors(const grid::Outage& outage, const grid::Grid& state, const Shown& shown,
                       const std::optional<Shown>& instant) {
    const std::vector<int> before = islands_of_nodes(model_);
    const std::vector<int> parts = islands_of_nodes(state);
    std::map<int, double> loads_mw = loads_of_islands(state);
    std::map<int, std::set<int>> powered;
    for (const grid::Generator& unit : state.generators) {
      if (carries_island(unit, state, study_.conditions.physics) &&
          ((instant ? *instant : base_shown_).lit[unit.bus] || shown.lit[unit.bus])) {
        powered[before[unit.bus]].insert(parts[unit.bus]);
      }
    }
    std::set<int> never_dark;
    for (std::size_t node = 0; node < parts.size(); ++node) {
      demand(base_shown_.lit[node] || !shown.lit[node], "it lights node {}", model_.buses[node].number);
      if (!instant || instant->lit[node]) {
        never_dark.insert(parts[node]);
      }
    }
    for (const auto& [island, own] : powered) {
      const auto is_lit = [&](int part) { return shown.lit[part]; };
      const int main = *std::ranges::max_element(own, {}, is_lit);
      demand(std::ranges::count_if(own, is_lit) == 1, "not one part of an island survives");
      demand(never_dark.contains(main), "a part that went dark survives in place of the other");
      for (const int part : own) {
        demand(may_survive(loads_mw[main], loads_mw[part]) || (instant && has_lost_earlier(outage, main, part)),
               "{:.1f} MW survive, and {:.1f} go dark", loads_mw[main], loads_mw[part]);
      }
    }
  }

  void judge_losses(const grid::Outage& outage, const Shown& shown) {
    const Lost lost = lost_by(model_, outage, shown.moves, base_shown_.lit, shown.lit);
    demand(std::abs(lost.load_mw - shown.lost.load_mw) <= same_loss_mw, "it loses {:.3f} MW of load, not {:.3f}",
           lost.load_mw, shown.lost.load_mw);
    demand(std::abs(lost.generation_mw - shown.lost.generation_mw) <= same_loss_mw,
           "it loses {:.3f} MW of generation, not {:.3f}", lost.generation_mw, shown.lost.generation_mw);
  }

  static bool lists(const grid::Outage& outage, const grid::Scheme& scheme) {
    return std::ranges::count(outage.further, grid::TableRow{Table::scheme, scheme.element - 1}) > 0;
  }

  static bool has_fired(const grid::Scheme& scheme, const Shown& shown) {
    return std::ranges::count(shown.moves, grid::TableRow{Table::scheme, scheme.element - 1}, &grid::Move::device) > 0;
  }

  /// One that acts only where it is dark may be left out of the moves, so the states are compared.
  void judge_listed_schemes(const grid::Outage& outage, const Shown& shown) {
    Shown expected = shown;
    expected.moves.clear();
    for (const grid::TableRow row : outage.further) {
      if (row.table == Table::scheme && !model_.equipment->schemes[row.position].has_trigger() &&
          fires_its_schemes(model_, outage, base_shown_.lit)) {
        expected.moves.push_back({row});
      }
    }
    if (!std::ranges::equal(expected.moves, shown.moves, {}, &grid::Move::device, &grid::Move::device)) {
      demand(judge_state(outage, expected).has_value(), "{} schemes fire, not {}", shown.moves.size(),
             expected.moves.size());
    }
  }

  /// No relay that is armed has stayed idle well past its setting.
  void judge_triggers(const grid::Outage& outage, const NamedState& state, const Shown& shown) {
    for (const grid::Scheme& scheme : model_.equipment->schemes) {
      const auto lists_it = [&](const grid::Outage& each) { return lists(each, scheme); };
      const bool is_armed = lists(outage, scheme) || std::ranges::none_of(study_.outages, lists_it);
      demand(is_armed || !has_fired(scheme, shown), "scheme {} fires, though it is not armed", scheme.element);
      if (!scheme.has_trigger() || !is_armed || has_fired(scheme, shown) ||
          shown.hunting.contains({Table::scheme, scheme.element - 1})) {
        continue;
      }
      const auto watched = [&](const NamedState& each) {
        return scheme.watched_bus != grid::no_row ? std::abs(each.voltages[scheme.watched_bus])
                                                  : each.flow(scheme.watched_branch, scheme.at_to_end, scheme.unit);
      };
      const double value = watched(state);
      const double before = watched(base_.value());
      const double low = before < scheme.low + same_voltage_pu ? before - 0.005 : scheme.low;
      const double high = before > 0.99 * scheme.high ? 1.02 * before : scheme.high;
      demand(value >= low - 2 * same_voltage_pu && value <= 1.01 * high, "scheme {} stays idle at {:.4f}",
             scheme.element, value);
    }
  }

  const RandomStudy& study_;
  const grid::Grid& model_;
  const Solve& run_;
  const Solve& whole_;  ///< As one area.
  Reader reader_;
  Shown base_shown_;
  std::optional<NamedState> base_;
  std::string case_ = "base case";
};

}  // namespace

Audit audit_named(const RandomStudy& study) {
  const auto run = Federation(study.grid, study.outages, study.conditions).solve();
  const auto whole = Federation(as_one_area(study.grid), study.outages, study.conditions).solve();
  const bool is_refused = run->base().refusal() != peer::REASON_NONE;
  const bool is_whole_refused = whole->base().refusal() != peer::REASON_NONE;
  if (is_refused != is_whole_refused && !may_lack_main_island(is_refused ? *whole : *run, study.grid)) {
    return {.faults = {fmt::format("base case: {}, but {} in one area", peer::Reason_Name(run->base().refusal()),
                                   peer::Reason_Name(whole->base().refusal()))}};
  }
  if (is_refused || is_whole_refused) {
    return {.neither_solved = 1};
  }
  Judge judge(study, *run, *whole);
  for (const grid::Outage& outage : study.outages) {
    if (judge.has_base()) {
      judge.judge(outage);
    }
  }
  return std::move(judge.found);
}

}  // namespace tieline::solver::testing
