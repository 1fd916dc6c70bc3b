#include "solver_support/controlled_flow.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numbers>

#include "solver_support/sparse_system.hpp"

namespace tieline::solver::testing {
namespace {

using Phasor = std::complex<double>;

constexpr double tolerance_pu = 1e-4;
/// Stands for no limit.
constexpr double far_pu = 1e3;

struct Source {
  int bus = 0;
  std::vector<const grid::Generator*> units;
  double key = 0;
};

struct HeldBus {
  int bus = 0;
  const grid::Generator* first = nullptr;
  std::vector<Source> plants;
  double level = 0;
};

/// A function of one variable, at some value of that.
struct Sloped {
  double value = 0;
  double slope = 0;
};

class ControlledFlow {
 public:
  /// Buses with no voltage in `start` are dark, and the units' outputs give the slack and the levels.
  ControlledFlow(const grid::Grid& grid, const grid::Outage& outage, Physics physics, const AreaReport& start)
      : grid_(grid), outage_(outage), physics_(physics), voltages_(voltages_in(start)) {
    std::map<int, std::size_t> places;
    for (int index = 0; index < std::ssize(grid.generators); ++index) {
      const grid::Generator& unit = grid.generators[index];
      if (!unit.in_service || !is_lit(unit.bus) || std::ranges::count(outage.generators, index) > 0) {
        continue;
      }
      const int bus = unit.control.regulated_bus < 0 ? unit.bus : unit.control.regulated_bus;
      const bool regulates = unit.regulates && is_lit(bus);
      running_.emplace_back(&unit, regulates ? 0 : unit.qg_mvar);
      if (regulates) {
        if (places.try_emplace(bus, held_.size()).second) {
          held_.push_back({bus, &unit});
        }
        std::vector<Source>& plants = held_[places[bus]].plants;
        const auto plant = std::ranges::find(plants, unit.bus, &Source::bus);
        (plant == plants.end() ? plants.emplace_back(unit.bus) : *plant).units.push_back(&unit);
      }
    }
    for (const GeneratorReport& row : start.generators) {
      const grid::Generator& unit =
          *std::ranges::lower_bound(grid.generators, row.element, {}, &grid::Generator::element);
      const double slack =
          unit.pmax_mw > 0 && row.power_mva != 0.0 ? (row.power_mva.real() - unit.pg_mw) / unit.pmax_mw : 0;
      slack_ = std::abs(slack) > std::abs(slack_) ? slack : slack_;
    }
    const std::map<int, double> outputs = outputs_in(start);
    for (HeldBus& held : held_) {
      give_keys(held);
      for (const Source& plant : held.plants) {
        const double level = output_in(outputs, plant) / plant.key;
        held.level = std::abs(level) > std::abs(held.level) ? level : held.level;
      }
    }
  }

  [[nodiscard]] bool is_one_island() const {
    std::vector<bool> is_reached(voltages_.size());
    is_reached[first_lit()] = true;
    for (bool grew = true; std::exchange(grew, false);) {
      for (int index = 0; index < std::ssize(grid_.branches); ++index) {
        if (const grid::Branch& branch = grid_.branches[index];
            is_reached[branch.from] != is_reached[branch.to] && is_live(index)) {
          is_reached[branch.from] = is_reached[branch.to] = grew = true;
        }
      }
    }
    return std::ranges::count(is_reached, false) == std::ranges::count(voltages_, Phasor());
  }

  bool solve() {
    for (int iteration = 0; iteration < 60; ++iteration) {
      side_.assign(size(), 0);
      add_network();
      add_units();
      for (int group = 0; group < std::ssize(held_); ++group) {
        add_group(group);
      }
      const double worst = std::abs(std::ranges::max(side_, {}, [](double each) { return std::abs(each); }));
      if (!system_.factor(size(), false) || worst < 3e-8) {
        return worst < 3e-8;
      }
      system_.solve(side_);
      take_step();
    }
    return false;
  }

  [[nodiscard]] double distance_from(const AreaReport& report) const {
    const std::vector<Phasor> theirs = voltages_in(report);
    const Phasor turn = std::polar(1.0, std::arg(theirs[first_lit()] / voltages_[first_lit()]));
    double worst = 0;
    for (std::size_t bus = 0; bus < theirs.size(); ++bus) {
      worst = std::max(worst, std::abs(theirs[bus] - turn * voltages_[bus]));
    }
    return worst;
  }

  [[nodiscard]] bool is_ordinary() const {
    return std::ranges::all_of(voltages_,
                               [](Phasor each) { return each == 0.0 || std::abs(std::abs(each) - 1) < 0.25; });
  }

  /// Gives the largest difference of a plant's output, and counts the groups' states.
  double compare_outputs(const AreaReport& report, ControlAudit& audit) const {
    const std::map<int, double> outputs = outputs_in(report);
    double worst = 0;
    for (const HeldBus& held : held_) {
      std::size_t stopped = 0;
      for (const Source& plant : held.plants) {
        const double made = output_of(plant, held.level).value;
        stopped += made != plant.key * held.level ? 1 : 0;
        worst = std::max(worst, std::abs(made - output_in(outputs, plant)));
      }
      if (held.plants.size() > 1 || held.plants[0].bus != held.bus) {
        const bool holds = std::abs(error_of(held)) < 1e-7;
        ++(holds ? audit.holding : audit.limited);
        audit.partly_limited += holds && stopped > 0 ? 1 : 0;
      }
    }
    return worst;
  }

 private:
  [[nodiscard]] std::vector<Phasor> voltages_in(const AreaReport& report) const {
    std::map<std::int64_t, Phasor> by_number;
    for (const BusReport& bus : report.buses) {
      by_number[bus.bus] = bus.energised ? std::polar(bus.vm_pu, bus.va_deg * std::numbers::pi / 180) : 0;
    }
    std::vector<Phasor> voltages(grid_.buses.size());
    std::ranges::transform(grid_.buses, voltages.begin(),
                           [&](const grid::Bus& bus) { return by_number.at(bus.number); });
    return voltages;
  }

  static std::map<int, double> outputs_in(const AreaReport& report) {
    std::map<int, double> outputs;
    for (const GeneratorReport& unit : report.generators) {
      outputs[unit.element] = unit.power_mva.imag();
    }
    return outputs;
  }

  [[nodiscard]] double output_in(const std::map<int, double>& outputs, const Source& plant) const {
    double sum = 0;
    for (const grid::Generator* unit : plant.units) {
      sum += outputs.empty() ? 0 : outputs.at(unit->element) / grid_.base_mva;
    }
    return sum;
  }

  static void give_keys(HeldBus& held) {
    const bool are_stated = std::ranges::all_of(held.plants, [](const Source& plant) {
      return std::ranges::any_of(plant.units, [](const grid::Generator* unit) { return unit->control.key > 0; });
    });
    double sum = 0;
    for (Source& plant : held.plants) {
      for (const grid::Generator* unit : plant.units) {
        plant.key += are_stated ? unit->control.key : unit->qmax_mvar - unit->qmin_mvar;
      }
      sum += plant.key;
    }
    for (Source& plant : held.plants) {
      plant.key = held.plants.size() == 1 ? 1 : plant.key / sum;
    }
  }

  [[nodiscard]] bool is_lit(int bus) const { return voltages_[bus] != 0.0; }
  [[nodiscard]] bool is_live(int index) const {
    const grid::Branch& branch = grid_.branches[index];
    return branch.circuit.in_service && is_lit(branch.from) && is_lit(branch.to) &&
           std::ranges::count(outage_.branches, index) == 0;
  }
  [[nodiscard]] int first_lit() const {
    return static_cast<int>(std::ranges::find_if(voltages_, [](Phasor each) { return each != 0.0; }) -
                            voltages_.begin());
  }
  [[nodiscard]] int slack_row() const { return 2 * static_cast<int>(voltages_.size()); }
  [[nodiscard]] int size() const { return slack_row() + 1 + static_cast<int>(held_.size()); }

  /// With its slope by the plant's voltage, as is the next.
  [[nodiscard]] Sloped limit_of(const Source& plant, double grid::Generator::* limit) const {
    if (!physics_.q_limits) {
      return {limit == &grid::Generator::qmax_mvar ? far_pu : -far_pu};
    }
    const double vm = std::abs(voltages_[plant.bus]);
    Sloped sum;
    for (const grid::Generator* unit : plant.units) {
      const double stated = std::clamp(unit->*limit / grid_.base_mva, -far_pu, far_pu);
      sum.value += unit->control.compensator ? stated * vm * vm : stated;
      sum.slope += unit->control.compensator ? 2 * stated * vm : 0;
    }
    return sum;
  }

  [[nodiscard]] Sloped output_of(const Source& plant, double level) const {
    const Sloped least = limit_of(plant, &grid::Generator::qmin_mvar);
    const Sloped most = limit_of(plant, &grid::Generator::qmax_mvar);
    const double wanted = plant.key * level;
    return wanted > most.value + 1e-12 ? most : wanted < least.value - 1e-12 ? least : Sloped{wanted};
  }

  [[nodiscard]] double error_of(const HeldBus& held) const {
    return std::abs(voltages_[held.bus]) + held.first->control.slope_pu * output_of(held.plants[0], held.level).value -
           held.first->vg_pu;
  }

  /// A power that leaves `bus`, and goes with that power of its magnitude.
  void add_power(int bus, Phasor power, int exponent) {
    side_[2 * bus] -= power.real();
    side_[2 * bus + 1] -= power.imag();
    add_slope(bus, 2 * bus + 1, power * (exponent / std::abs(voltages_[bus])));
  }

  void add_slope(int bus, int column, Phasor slope) {
    system_.add(2 * bus, column, slope.real());
    system_.add(2 * bus + 1, column, slope.imag());
  }

  void add_end(int near, int far, Phasor own, Phasor mutual) {
    const Phasor across = voltages_[near] * std::conj(mutual * voltages_[far]);
    add_power(near, std::norm(voltages_[near]) * std::conj(own), 2);
    add_power(near, across, 1);
    add_slope(near, 2 * far + 1, across / std::abs(voltages_[far]));
    add_slope(near, 2 * near, Phasor(0, 1) * across);
    add_slope(near, 2 * far, Phasor(0, -1) * across);
  }

  void add_network() {
    for (int index = 0; index < std::ssize(grid_.buses); ++index) {
      const grid::Bus& bus = grid_.buses[index];
      if (const double vm = std::abs(voltages_[index]); vm > 0) {
        add_power(index, (Phasor(bus.pd_mw, bus.qd_mvar) - bus.current_load_mva) / grid_.base_mva, 0);
        add_power(index, bus.current_load_mva * vm / grid_.base_mva, 1);
        add_power(index, Phasor(bus.gs_mw, -bus.bs_mvar) * vm * vm / grid_.base_mva, 2);
      } else {
        add_slope(index, 2 * index, 1);
        add_slope(index, 2 * index + 1, {0, 1});
      }
    }
    for (int index = 0; index < std::ssize(grid_.branches); ++index) {
      const auto& [element, from, to, circuit] = grid_.branches[index];
      if (is_live(index)) {
        const Phasor impedance(circuit.r_pu, circuit.x_pu);
        const Phasor series = 1.0 / (std::abs(impedance) < 1e-7 ? Phasor(0, 1e-7) : impedance);
        const Phasor ratio = std::polar(circuit.tap, circuit.shift_deg * std::numbers::pi / 180);
        add_end(from, to, (series + circuit.shunt_pu(true)) / std::norm(ratio), -series / std::conj(ratio));
        add_end(to, from, series + circuit.shunt_pu(false), -series / ratio);
      }
    }
    system_.add(slack_row(), 2 * first_lit(), 1);
  }

  void add_units() {
    for (const auto& [unit, q_mvar] : running_) {
      const bool shares = unit->pg_mw > 0 || grid_.buses[unit->bus].type == grid::BusType::reference;
      const double wanted = unit->pg_mw + (shares ? unit->pmax_mw * slack_ : 0);
      const double p_mw =
          std::clamp(wanted, std::min(unit->pmin_mw, unit->pg_mw), std::max(unit->pmax_mw, unit->pg_mw));
      add_power(unit->bus, -Phasor(p_mw, q_mvar) / grid_.base_mva, 0);
      add_slope(unit->bus, slack_row(), shares && p_mw == wanted ? -unit->pmax_mw / grid_.base_mva : 0);
    }
  }

  /// The level, less the error, lies between the first and last breakpoints, or else the level is at one of them.
  void add_group(int group) {
    const HeldBus& held = held_[group];
    const int row = slack_row() + 1 + group;
    double lowest = HUGE_VAL;
    double highest = -HUGE_VAL;
    for (const Source& plant : held.plants) {
      lowest = std::min(lowest, limit_of(plant, &grid::Generator::qmin_mvar).value / plant.key);
      highest = std::max(highest, limit_of(plant, &grid::Generator::qmax_mvar).value / plant.key);
    }
    const double wanted = held.level - error_of(held);
    const double holds = wanted > lowest && wanted < highest ? 1 : 0;
    side_[row] = std::clamp(wanted, lowest, highest) - held.level;
    system_.add(row, row, 1 - holds + 1e-9);
    system_.add(row, 2 * held.bus + 1, holds);
    for (const Source& plant : held.plants) {
      const Sloped made = output_of(plant, held.level);
      const double by_level = made.value == plant.key * held.level ? plant.key : 0;
      add_power(plant.bus, {0, -made.value}, 0);
      add_slope(plant.bus, 2 * plant.bus + 1, {0, -made.slope});
      add_slope(plant.bus, row, {0, -by_level});
      system_.add(row, row, holds * held.first->control.slope_pu * by_level);
    }
  }

  void take_step() {
    double longest = 0.1;
    for (int row = 1; row < slack_row(); row += 2) {
      longest = std::max(longest, std::abs(side_[row]));
    }
    const double length = 0.1 / longest;
    for (int bus = 0; bus < std::ssize(voltages_); ++bus) {
      if (Phasor& voltage = voltages_[bus]; is_lit(bus)) {
        voltage *= (1 + length * side_[2 * bus + 1] / std::abs(voltage)) * std::polar(1.0, length * side_[2 * bus]);
      }
    }
    slack_ += length * side_[slack_row()];
    for (int group = 0; group < std::ssize(held_); ++group) {
      held_[group].level += length * side_[slack_row() + 1 + group];
    }
  }

  const grid::Grid& grid_;
  grid::Outage outage_;
  Physics physics_;
  std::vector<Phasor> voltages_;
  std::vector<std::pair<const grid::Generator*, double>> running_;  ///< With the reactive power that each keeps.
  std::vector<HeldBus> held_;
  double slack_ = 0;
  SparseSystem system_;
  std::vector<double> side_;
};

bool touches_unsolved_island(const grid::Outage& outage, const grid::Grid& grid, const AreaReport& base) {
  const auto is_unsolved = [&](int bus) {
    return std::ranges::find(base.buses, grid.buses[bus].number, &BusReport::bus)->unsolved;
  };
  return std::ranges::any_of(outage.branches, [&](int branch) { return is_unsolved(grid.branches[branch].from); }) ||
         std::ranges::any_of(outage.generators, [&](int unit) { return is_unsolved(grid.generators[unit].bus); });
}

class Auditor {
 public:
  Auditor(const grid::Grid& grid, Physics physics, std::string label)
      : grid_(grid), physics_(physics), label_(std::move(label)) {}

  /// `report` is null if the federation has no solution.
  void judge(const grid::Outage& outage, const AreaReport& start, const AreaReport* report) {
    ControlledFlow own(grid_, outage, physics_, report != nullptr ? darkened(start, *report) : start);
    const bool is_solved = own.is_one_island() && own.solve() && own.is_ordinary();
    if (report == nullptr) {
      audit.missed.insert(audit.missed.end(), is_solved ? 1 : 0, label_ + outage.id);
      return;
    }
    ++audit.solved;
    if (is_solved && own.distance_from(*report) < tolerance_pu) {
      compare(own, outage, *report);
    } else if (ControlledFlow theirs(grid_, outage, physics_, *report); theirs.solve()) {
      audit.other_states.insert(audit.other_states.end(), is_solved ? 1 : 0, label_ + outage.id);
      compare(theirs, outage, *report);
    } else {
      audit.faults.push_back(label_ + outage.id + ": the state is no solution");
    }
  }

  ControlAudit audit;

 private:
  static AreaReport darkened(AreaReport start, const AreaReport& report) {
    std::ranges::copy_if(report.buses, std::back_inserter(start.buses),
                         [](const BusReport& bus) { return !bus.energised; });
    return start;
  }

  void compare(const ControlledFlow& solved, const grid::Outage& outage, const AreaReport& report) {
    const double difference = solved.distance_from(report);
    const double of_outputs = solved.compare_outputs(report, audit);
    // Voltages do not tell how plants share across a link of no impedance.
    const bool is_stiff =
        std::ranges::any_of(grid_.branches, [](const grid::Branch& each) { return each.circuit.x_pu < 1e-3; });
    audit.largest_difference_pu = std::max(audit.largest_difference_pu, difference);
    if (difference > tolerance_pu || (of_outputs > 10 * tolerance_pu && !is_stiff)) {
      audit.faults.push_back(fmt::format("{}{}: a voltage is out by {:.1e} pu, and an output by {:.1e}", label_,
                                         outage.id, difference, of_outputs));
    }
  }

  const grid::Grid& grid_;
  Physics physics_;
  std::string label_;
};

}  // namespace

ControlAudit& ControlAudit::operator+=(const ControlAudit& more) {
  for (const auto list : {&ControlAudit::faults, &ControlAudit::missed, &ControlAudit::other_states}) {
    std::ranges::copy(more.*list, std::back_inserter(this->*list));
  }
  for (const auto count : {&ControlAudit::solved, &ControlAudit::hard, &ControlAudit::holding, &ControlAudit::limited,
                           &ControlAudit::partly_limited}) {
    this->*count += more.*count;
  }
  largest_difference_pu = std::max(largest_difference_pu, more.largest_difference_pu);
  return *this;
}

ControlAudit audit_controls(const Solve& run, const grid::Grid& whole, std::span<const grid::Outage> outages,
                            Physics physics, const std::string& label) {
  Auditor auditor(whole, physics, label);
  AreaReport stored;
  for (const grid::Bus& bus : whole.buses) {
    stored.buses.push_back({.bus = bus.number,
                            .energised = bus.type != grid::BusType::isolated,
                            .vm_pu = bus.vm_pu,
                            .va_deg = bus.va_deg});
  }
  if (run.base().refusal() != peer::REASON_NONE) {
    auditor.judge({"base case"}, stored, nullptr);
    return auditor.audit;
  }
  const AreaReport base = run.report();
  if (!ControlledFlow(whole, {}, physics, base).is_one_island()) {
    return {};
  }
  auditor.judge({"base case"}, stored, &base);
  for (const grid::Outage& outage : outages) {
    if (run.outage(outage.id).no_solution() == peer::REASON_NONE) {
      try {
        const AreaReport after = run.report(outage.id);
        auditor.judge(outage, base, &after);
      } catch (const std::runtime_error& error) {
        auditor.audit.faults.push_back(label + outage.id + ": " + error.what());
      }
      auditor.audit.hard += run.hard_outages.contains(outage.id) ? 1 : 0;
    } else if (!touches_unsolved_island(outage, whole, base)) {
      grid::Outage named = outage;
      named.id += ", " + peer::Reason_Name(run.outage(outage.id).no_solution());
      auditor.judge(named, base, nullptr);
    }
  }
  return auditor.audit;
}

}  // namespace tieline::solver::testing
