#include "api/alarms/judge.hpp"

#include <algorithm>

#include "api/alarms/findings.hpp"
#include "api/equipment_names.hpp"

namespace tieline::api {
namespace {

using grid::Table;
using grid::TableRow;
using solver::OutageKey;

constexpr Limits lower_voltage = 0x100;
constexpr Limits upper_voltage = 0x200;

/// Here, or behind one of this center's ties.
bool has_blackout(const peer::Assessment& assessment, const node::AreaRead& area) {
  const auto is_own_and_dark = [center = raw(area.solver->center())](const peer::Island& island) {
    return (island.de_energised() || island.no_solution() != peer::REASON_NONE) &&
           std::ranges::count(island.members(), center, &peer::Island::Member::center) > 0;
  };
  return area.report->lost_load_mw != 0 || area.report->lost_generation_mw != 0 ||
         std::ranges::any_of(area.report->buses, &solver::BusReport::unsolved) ||
         std::ranges::any_of(assessment.islands(), is_own_and_dark);
}

}  // namespace

Limits limit_passed_by(const solver::ViolationReport& violation) {
  if (violation.kind == center::VIOLATION_KIND_FLOW) {
    return std::get<std::uint8_t>(limit_of(violation));
  }
  return violation.kind == center::VIOLATION_KIND_LOW_VOLTAGE ? lower_voltage : upper_voltage;
}

Judge::Judge(const peer::Assessment& assessment, const node::AreaRead& area, const solver::AreaReport& listed,
             EquipmentNames& names)
    : model_(area.solver->model().grid),
      buses_(area.report->buses),
      lines_(grid::table_size(model_, Table::branch)),
      lists_all_(area.report->unlisted_violations == 0),
      has_blackout_(has_blackout(assessment, area)) {
  const solver::AreaReport& report = *area.report;
  pieces_.reserve(model_.buses.size());
  for (grid::BusIndex node = 0; node < std::ssize(model_.buses); ++node) {
    pieces_.push_back(names.bus_of(node));
  }
  for (const solver::BranchReport& branch : report.branches) {
    if (const auto position = names.position_of(Table::branch, branch.element)) {
      lines_[*position] = {branch.rated, branch.from_mva != 0.0};
    }
  }
  for (const solver::TieReport& tie : report.ties) {
    lines_[names.position_of(tie.id)] = {tie.rated, tie.power_mva != 0.0};
  }
  for (const auto* list : {&listed.violations, &report.violations, &report.past_outage_limits}) {
    for (const solver::ViolationReport& violation : *list) {
      if (!violation.outage) {
        const Table table = violation.kind == center::VIOLATION_KIND_FLOW ? Table::branch : Table::bus;
        const TableRow row{table, names.position_of(table, violation.element).value()};
        passed_in_base_case_[element_at(row)] |= limit_passed_by(violation);
      }
    }
  }
  absl::flat_hash_map<OutageKey, std::uint32_t> dark_buses;
  for (const solver::LossReport& loss : report.losses) {
    dark_buses[loss.outage] = loss.dark_buses;
  }
  const auto state_of = [&](const peer::OutageResult& result) {
    const auto dark = dark_buses.find(OutageKey{result.key()});
    return State{result.no_solution() == peer::REASON_NONE,
                 {result.islanding(), dark == dark_buses.end() ? 0 : dark->second}};
  };
  outages_.reserve(assessment.outages_size());
  for (const peer::OutageResult& outage : assessment.outages()) {
    const State instant = state_of(outage);
    outages_[OutageKey{outage.key()}] = {instant, outage.has_settled() ? state_of(outage.settled()) : instant};
  }
}

std::optional<Doubt> Judge::doubt(TableRow row, const solver::ViolationReport& earlier, Stage stage) const {
  const Limits passed = limit_passed_by(earlier);
  if (const auto found = about_element(row, passed, earlier.outage.has_value())) {
    return found;
  }
  if (const auto found = earlier.outage ? about_outage(*earlier.outage, stage) : std::nullopt) {
    return found;
  }
  return earlier.outage && !lists_all_ ? Doubt::too_many : about_base_case(row, passed);
}

std::optional<Doubt> Judge::about_element(TableRow row, Limits passed, bool after_outage) const {
  if (!is_energised(buses_, row)) {
    return Doubt::not_solved_here;
  }
  const Limits limits = limits_of(row, after_outage);
  return limits == 0 || (passed & ~limits) != 0 ? std::optional(Doubt::limit_removed) : std::nullopt;
}

std::optional<Doubt> Judge::about_outage(OutageKey outage, Stage stage, Darkening known) const {
  const auto found = outages_.find(outage);
  if (found == outages_.end()) {
    return Doubt::outage_removed;
  }
  const State& state = found->second[raw(stage)];
  if (!state.is_solved) {
    return Doubt::no_solution;
  }
  // Only the outage's own state says which buses those are, and only to their owner.
  return state.darkening.exceeds(known) ? std::optional(Doubt::darkens_buses) : std::nullopt;
}

std::optional<Doubt> Judge::about_base_case(TableRow row, Limits passed) const {
  const auto found = passed_in_base_case_.find(element_at(row));
  return found != passed_in_base_case_.end() && (found->second & passed) != 0 ? std::optional(Doubt::in_base_case)
                                                                              : std::nullopt;
}

Darkening Judge::darkening(OutageKey outage) const {
  const auto found = outages_.find(outage);
  return found == outages_.end() ? Darkening() : found->second.front().darkening.with(found->second.back().darkening);
}

bool Judge::is_energised(const std::vector<solver::BusReport>& buses, TableRow row) const {
  const auto is_live = [&](grid::BusIndex node) { return buses[piece_of(node)].energised; };
  return row.table == Table::bus ? is_live(row.position)
                                 : is_live(grid::bus_at_end(model_, row.position, false)) &&
                                       is_live(grid::bus_at_end(model_, row.position, true));
}

bool Judge::is_switched_out(TableRow row) const {
  return row.table == Table::branch && !has_blackout_ && !is_energised(buses_, row);
}

Limits Judge::limits_of(TableRow row, bool after_outage) const {
  if (row.table == Table::bus) {
    const solver::BusReport& bus = buses_[piece_of(row.position)];
    return (bus.has_lower_limit ? lower_voltage : 0) | (bus.has_upper_limit ? upper_voltage : 0);
  }
  const auto& [rated, carries_power] = lines_[row.position];
  if (after_outage) {
    return rated.after_outage;
  }
  return carries_power ? rated.in_base_case : ~Limits{0};  // No flow is within any limit.
}

}  // namespace tieline::api
