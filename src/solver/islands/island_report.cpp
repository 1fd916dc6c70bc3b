#include "solver/islands/island_report.hpp"

#include <cmath>
#include <numbers>
#include <set>

#include "base/malformed.hpp"
#include "base/rules.hpp"
#include "grid/model/numbering.hpp"
#include "solver/area/unit_outputs.hpp"
#include "solver/controls/devices.hpp"
#include "solver/results/device_report.hpp"
#include "solver/results/rebuild.hpp"
#include "solver/results/saved_state.hpp"

namespace tieline::solver {
namespace {

using grid::Selection;

/// What schemes have taken off in a rebuilt state. For a solution, that is what its findings have beyond the dark
/// buses.
Stake shed_in(const Interior& state, const BaseSolution& base, const center::OutageFindings& findings,
              const Moves& moves) {
  const Network& network = *state.problem().network;
  const Stake whole = base.devices->shed(probe_of(network, {}).is_lit, {.moves = moves});
  if (state.ramp() < 1 || !rule::sheds_by_sign(base.network.rules)) {
    return {state.ramp() * std::max(whole.load_mw, 0.0), state.ramp() * whole.generation_mw};
  }
  const Stake dark = stake_at(base.network, darkened_buses(base.network, network));
  return {std::max(findings.lost_load_mw() - dark.load_mw, std::min(whole.load_mw, 0.0)),
          std::max(findings.lost_generation_mw() - dark.generation_mw, 0.0)};
}

}  // namespace

double rotation_of(const peer::OutageResult& outage, std::uint32_t island) {
  const auto found = std::ranges::find(outage.rotations(), island, &peer::OutageResult::Rotation::island);
  return found == outage.rotations().end() ? outage.rotation_rad() : found->rotation_rad();
}

IslandReport::IslandReport(AreaIsland island)
    : island_(std::move(island)),
      grid_(*island_.model.grid),
      network_(*island_.model.network),
      limits_(line_limits(grid_, island_.result)),
      in_base_case_(base_thresholds(grid_, network_, limits_)),
      after_outage_(emergency_thresholds(grid_, network_, limits_)),
      endurance_(grid_, network_.rules) {
  confine(network_, island_.saved->scope(), grid_, island_.model.solver->physics());
  state_ = load_base(*island_.saved, network_);
  voltages_ = phasors(state_);
  if (grid_.placement) {
    movables_ = std::make_unique<const grid::Movables>(grid_);
    watches_ = Watches(grid_, *movables_, network_, voltages_);
  }
}

std::uint32_t IslandReport::unrated_branches() const {
  std::uint32_t count = 0;
  for (std::size_t line = 0; line < limits_.size(); ++line) {
    const bool is_rated =
        limits_[line].outage_mva != 0 || !limits_on(after_outage_.ends, static_cast<int>(line)).empty();
    count += network_.lines[line].live && !is_rated &&
                     (line >= grid_.branches.size() || !grid_.branches[line].circuit.is_switch)
                 ? 1
                 : 0;
  }
  return count;
}

std::shared_ptr<const Settled> IslandReport::settle() const {
  const IslandModel& model = island_.model;
  return std::make_shared<const Settled>(model.solver, model.solver->layout(), grid_, *model.network, island_.result,
                                         *island_.saved, Settled::Purpose::reading);
}

void IslandReport::add_base(AreaReport& report) const {
  describe(network_, state_, island_.result.rotation_rad(), in_base_case_, report);
  const center::OutageFindings found = find_violations(network_, state_, voltages_, in_base_case_);
  for (const center::Violation& violation : found.violations()) {
    add_violation(violation, std::nullopt, report);
  }
  note_limits(report);
}

void IslandReport::note_limits(AreaReport& report) const {
  const IslandModel& model = island_.model;
  for (int line = 0; line < std::ssize(limits_); ++line) {
    const auto bits = [line](const Thresholds& thresholds) {
      std::uint8_t all = std::isfinite(thresholds.flow_pu[line]) ? Rated::rating : 0;
      for (const EndLimit& limit : limits_on(thresholds.ends, line)) {
        all |= Rated::bit_of(limit.gauge.unit, limit.gauge.at_to_end);
      }
      return all;
    };
    const int tie = line - network_.branch_count;
    Rated& rated = tie < 0 ? report.branches[model.in_area(&Selection::branches, line)].rated
                           : report.ties[model.in_area(&Selection::ties, tie)].rated;
    rated = {bits(in_base_case_), bits(after_outage_)};
  }
  AreaReport passed;
  add_violations(find_violations(network_, state_, voltages_, after_outage_), passed);
  for (ViolationReport& violation : passed.violations) {
    violation.outage.reset();
    report.past_outage_limits.push_back(violation);
  }
}

void IslandReport::add_outage(const peer::OutageResult& outage, const Settled* area, const center::OutageState* state,
                              const center::OutageFindings& findings, AreaReport& report) const {
  if (state == nullptr) {
    describe(network_, state_, island_.result.rotation_rad(), after_outage_, report);
    add_standing(findings, network_, state_, report);
    return;
  }
  const double rotation_rad = rotation_of(outage, island_.number);
  const Interior interior = rebuild(*area, *state, rotation_rad);
  const Network& network = *interior.problem().network;
  std::vector<Complex> stand_ins = interior.problem().relief;
  for (Complex& power : stand_ins) {
    power *= 1 - interior.ramp();
  }
  if (!findings.moves().empty()) {
    report.moves = load_moves(findings.moves());
    const Stake shed = shed_in(interior, *area->base(), findings, report.moves);
    report.lost_load_mw += shed.load_mw;
    report.lost_generation_mw += shed.generation_mw;
  }
  // An area that is the whole island has no X-node to keep it in the gauge that it was solved in.
  describe(network, interior.state(),
           interior.problem().anchor ? rotation_to_reference(network, interior.state(), grid_) : rotation_rad,
           after_outage_, report, stand_ins);
  add_violations(findings, report);
  add_losses(findings, report);
  add_standing(findings, network, interior.state(), report);
}

void IslandReport::add_violations(const center::OutageFindings& findings, AreaReport& report) const {
  for (const center::Violation& violation : findings.violations()) {
    add_violation(violation, OutageKey{findings.key()}, report);
  }
}

void IslandReport::add_warnings(const center::OutageFindings& findings, AreaReport& report) const {
  for (const center::Violation& warning : findings.warnings()) {
    report.warnings.push_back(add_violation(warning, OutageKey{findings.key()}, report));
    report.violations.pop_back();
  }
}

void add_losses(const center::OutageFindings& findings, AreaReport& report) {
  const OutageKey key{findings.key()};
  if (findings.dark_buses() > 0 || findings.has_lost_generation_mw()) {
    if (report.losses.empty() || report.losses.back().outage != key) {
      report.losses.push_back({key});
    }
    LossReport& loss = report.losses.back();
    loss.lost_load_mw += findings.lost_load_mw();
    loss.dark_buses += findings.dark_buses();
    if (findings.has_lost_generation_mw()) {
      loss.lost_generation_mw = loss.lost_generation_mw.value_or(0) + findings.lost_generation_mw();
    }
  }
}

void IslandReport::add_weak_buses(const center::OutageFindings& findings, AreaReport& report) const {
  for (const center::WeakBus& weak : findings.gave_way()) {
    report.gave_way[OutageKey{findings.key()}].push_back(
        {grid_.buses[weak.index()].number, weak.vm_pu(), state_.vm[weak.index()]});
  }
}

void IslandReport::describe(const Network& network, const State& state, double rotation_rad, const Thresholds& limits,
                            AreaReport& report, std::span<const Complex> stand_ins) const {
  const IslandModel& model = island_.model;
  const std::vector<Complex> voltages = phasors(state);
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (network.energised[bus] != 0) {
      BusReport& row = report.buses[model.in_area(&Selection::buses, bus)];
      row.energised = true;
      row.has_lower_limit = limits.vm_low[bus] > 0;
      row.has_upper_limit = std::isfinite(limits.vm_high[bus]);
      row.vmin_pu = grid_.buses[bus].vmin_pu;
      row.vmax_pu = grid_.buses[bus].vmax_pu;
      row.vm_pu = state.vm[bus];
      row.va_deg = (state.va[bus] + rotation_rad) * 180 / std::numbers::pi;
    }
  }
  add_readings(watches_, &limits == &in_base_case_ ? &Watch::stated : &Watch::band, grid_, network, voltages, report);
  const std::vector<Complex> outputs = unit_powers(network, state, voltages, stand_ins);
  const std::vector<Complex> shared = shared_across_switches(network, outputs);
  const std::vector<Complex> gathered = gathered_at_hosts(network, outputs);
  const int generator_count = static_cast<int>(grid_.generators.size());
  for (int index = 0; index < std::ssize(outputs); ++index) {
    if (const Unit& unit = network.units[index]; unit.running && !unit.is_converter) {
      GeneratorReport& row = report.generators[model.in_area(&Selection::generators, index)];
      row.power_mva = shared[index] * network.base_mva;
      row.across_switches_mvar = (shared[index] - gathered[index]).imag() * network.base_mva;
      row.regulates_in_group = regulates_in_group(unit, state, shared[index].imag());
      report.slack_mw += unit.move(state.slack) * network.base_mva;
    } else if (unit.running) {
      DcTerminalReport& row = report.dc_terminals[model.in_area(&Selection::dc_terminals, index - generator_count)];
      row.running = true;
      row.power_mva = outputs[index] * network.base_mva;
    }
  }
  for (int line = 0; line < std::ssize(network.lines); ++line) {
    if (!network.lines[line].live) {
      continue;
    }
    const auto [from, to] = line_flows(network.lines[line], voltages);
    if (line < network.branch_count) {
      BranchReport& row = report.branches[model.in_area(&Selection::branches, line)];
      row.from_mva = from * network.base_mva;
      row.to_mva = to * network.base_mva;
      row.loading = loading_of(network, line, voltages, limits);
    } else {
      TieReport& row = report.ties[model.in_area(&Selection::ties, line - network.branch_count)];
      row.power_mva = from * network.base_mva;
      row.loading = loading_of(network, line, voltages, limits);
    }
  }
}

Loading IslandReport::loading_of(const Network& network, int line, std::span<const Complex> voltages,
                                 const Thresholds& limits) const {
  Loading worst;
  if (const double rating_mva = &limits == &in_base_case_ ? limits_[line].base_mva : limits_[line].outage_mva;
      rating_mva > 0) {
    worst = {rating_mva, grid::FlowUnit::mva, judged_flow_pu(network, line, voltages) / limits.flow_pu[line]};
  }
  for (const auto& [gauge, position, threshold_pu] : limits_on(limits.ends, line)) {
    if (const double share = gauge.value_pu(network, voltages) / threshold_pu; share >= worst.share) {
      worst = {grid_.limits[position].value, gauge.unit, share};
    }
  }
  return worst;
}

/// What is past an emergency limit both before and after the outage, and is not among the outage's own violations.
void IslandReport::add_standing(const center::OutageFindings& own, const Network& network_after,
                                const State& state_after, AreaReport& report) const {
  const Thresholds& thresholds = after_outage_;
  const auto identity = [](const center::Violation& found) { return std::pair(found.kind(), found.index()); };
  std::set<std::pair<center::ViolationKind, std::uint32_t>> candidates;
  const center::OutageFindings before = find_violations(network_, state_, voltages_, thresholds);
  std::ranges::transform(before.violations(), std::inserter(candidates, candidates.end()), identity);
  for (const center::Violation& listed : own.violations()) {
    candidates.erase(identity(listed));
  }
  const center::OutageFindings after = find_violations(network_after, state_after, phasors(state_after), thresholds);
  for (const center::Violation& found : after.violations()) {
    if (candidates.contains(identity(found))) {
      add_violation(found, OutageKey{own.key()}, report).standing = true;
    }
  }
}

ViolationReport& IslandReport::add_violation(const center::Violation& violation, std::optional<OutageKey> outage,
                                             AreaReport& report) const {
  const int index = static_cast<int>(violation.index());
  ViolationReport& row = report.violations.emplace_back(outage, violation.kind());
  if (violation.kind() == center::VIOLATION_KIND_FLOW) {
    const std::optional<Gauge> gauge = Gauge::at(index, static_cast<int>(network_.lines.size()));
    const int line = gauge ? gauge->line : index;
    row.element = grid::number_at(grid_, grid::Table::branch, line);
    const double scale = gauge ? gauge->scale(grid_, network_) : network_.base_mva;
    row.value = violation.value_pu() * scale;
    row.base_value = (gauge ? gauge->value_pu(network_, voltages_) : judged_flow_pu(network_, line, voltages_)) * scale;
    row.limit = outage ? limits_[line].outage_mva : limits_[line].base_mva;
    if (gauge) {
      const EndLimit* const judged = limit_of((outage ? after_outage_ : in_base_case_).ends, *gauge);
      require(judged != nullptr, "a stored violation is of one of the model's limits");
      const grid::FlowLimit& limit = grid_.limits[judged->position];
      row.limit = limit.value;
      row.passed = {limit.element, limit.at_to_end, limit.unit, limit.duration_s,
                    endurance_.allowed_s(limit, row.value)};
    }
  } else {
    const grid::Bus& bus = grid_.buses[index];
    row.element = bus.number;
    row.value = violation.value_pu();
    row.base_value = state_.vm[index];
    row.limit = violation.kind() == center::VIOLATION_KIND_LOW_VOLTAGE ? bus.vmin_pu : bus.vmax_pu;
  }
  return row;
}

}  // namespace tieline::solver
