#include "api/alarms/profile.hpp"

#include <algorithm>
#include <cmath>

#include "api/equipment_names.hpp"
#include "grid/formats/csv_numbers.hpp"

namespace tieline::api {

using grid::Table;

Profile::Profile(const Findings& findings) {
  const grid::Grid& model = findings.area().solver->model().grid;
  const solver::AreaReport& report = findings.report();
  JsonWriter unused;
  EquipmentNames equipment(*findings.area().solver, *findings.area().readings, unused);
  first_tie_ = static_cast<std::int32_t>(model.branches.size());
  names_ = model.names;
  for (grid::BusIndex node = 0; node < std::ssize(model.buses); ++node) {
    const solver::BusReport& bus = report.buses[equipment.bus_of(node)];
    buses_.push_back({model.buses[node].number, bus.energised ? bus.vm_pu : NAN, NAN});
  }
  for (std::int32_t position = 0; position < grid::table_size(model, Table::branch); ++position) {
    branches_.push_back({grid::number_at(model, Table::branch, position), NAN, NAN});
  }
  const auto load = [&](std::optional<std::int32_t> position, const solver::Loading& loading) {
    if (position && loading.limit > 0) {
      branches_[*position].value = 100 * loading.share;
    }
  };
  for (const solver::BranchReport& branch : report.branches) {
    load(equipment.position_of(Table::branch, branch.element), branch.loading);
  }
  for (const solver::TieReport& tie : report.ties) {
    load(equipment.position_of(tie.id), tie.loading);
  }
  for (const solver::ViolationReport* violation : findings.violations()) {
    const bool is_flow = violation->kind == center::VIOLATION_KIND_FLOW;
    const auto position = equipment.position_of(is_flow ? Table::branch : Table::bus, violation->element);
    Sample& sample = (is_flow ? branches_ : buses_)[position.value()];
    if (violation->outage && std::isnan(sample.after_outage)) {
      sample.after_outage = is_flow ? 100 * violation->value / violation->limit : violation->value;
      sample.outage = *violation->outage;
    }
  }
  branches_.shrink_to_fit();
  buses_.shrink_to_fit();
}

std::optional<Profile::Sample> Profile::find(Table table, const std::string& element) const {
  const std::vector<Sample>& samples = table == Table::branch ? branches_ : buses_;
  if (const auto number = grid::parse_whole_number(element)) {
    if (const auto found = std::ranges::find(samples, *number, &Sample::element); found != samples.end()) {
      return *found;
    }
  }
  const auto named = [&](Table list) { return names_ ? names_->identifiers[raw(list)].find(element) : std::nullopt; };
  if (const auto position = named(table)) {
    return samples.at(*position);
  }
  const auto tie = table == Table::branch ? named(Table::tie) : std::nullopt;
  return tie ? std::optional(samples.at(first_tie_ + *tie)) : std::nullopt;
}

std::size_t Profile::bytes() const {
  return (branches_.size() + buses_.size()) * sizeof(Sample);
}

}  // namespace tieline::api
