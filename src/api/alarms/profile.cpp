#include "api/alarms/profile.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "api/equipment_names.hpp"
#include "base/check.hpp"
#include "grid/formats/csv_numbers.hpp"
#include "grid/model/counterparts.hpp"
#include "grid/model/fields.hpp"

namespace tieline::api {

using grid::Table;

namespace {

std::map<solver::OutageKey, const peer::OutageResult*> outages_by_settled_key(const peer::Assessment& assessment) {
  std::map<solver::OutageKey, const peer::OutageResult*> outages;
  for (const peer::OutageResult& outage : assessment.outages()) {
    if (outage.has_settled()) {
      outages[solver::OutageKey{outage.settled().key()}] = &outage;
    }
  }
  return outages;
}

}  // namespace

Profile::Profile(const Findings& findings, std::shared_ptr<const grid::Grid> model)
    : owns_model_(!model),
      model_(model ? std::move(model) : std::make_shared<const grid::Grid>(findings.area().solver->model().grid)) {
  const solver::AreaReport& report = findings.by_pieces();
  JsonWriter unused;
  EquipmentNames equipment(*findings.area().solver, *findings.area().readings, unused);
  std::vector<Sample> joined;  // By the report's buses.
  joined.reserve(report.buses.size());
  for (const solver::BusReport& bus : report.buses) {
    joined.push_back({bus.energised ? bus.vm_pu : NAN});
  }
  branches_.resize(grid::table_size(*model_, Table::branch));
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
  auto by_settled_key = outages_by_settled_key(findings.solution().assessment);
  std::map<const Sample*, std::pair<double, bool>> worst;
  const auto add = [&](const solver::ViolationReport& violation) {
    const peer::OutageResult* instant = violation.outage ? findings.outage(*violation.outage) : nullptr;
    const peer::OutageResult* outage =
        instant == nullptr && violation.outage ? by_settled_key[*violation.outage] : instant;
    const bool is_flow = violation.kind == center::VIOLATION_KIND_FLOW;
    const std::int32_t position =
        equipment.position_of(is_flow ? Table::branch : Table::bus, violation.element).value();
    Sample& sample = is_flow ? branches_[position] : joined[equipment.bus_of(position)];
    if (const std::pair rank(severity(violation), instant != nullptr);
        outage != nullptr && rank > worst.try_emplace(&sample, -1, false).first->second) {
      worst[&sample] = rank;
      sample = {sample.value, is_flow ? 100 * violation.value / violation.limit : violation.value,
                solver::OutageKey{outage->key()}, CenterId{outage->center()},
                instant != nullptr ? Stage::instant : Stage::settled};
    }
  };
  std::ranges::for_each(findings.both_stages().violations, add);
  std::ranges::for_each(findings.both_stages().worst_unlisted, add);
  buses_.reserve(model_->buses.size());
  for (grid::BusIndex node = 0; node < std::ssize(model_->buses); ++node) {
    buses_.push_back(joined[equipment.bus_of(node)]);
  }
}

std::optional<std::int32_t> Profile::find(Table table, const std::string& element) const {
  const auto number = grid::parse_whole_number(element);
  if (const auto position = number ? grid::Numbering(*model_, table).find(*number) : std::nullopt) {
    return position;
  }
  const std::vector<std::int32_t> rows = grid::rows_named(*model_, table, element);
  if (rows.size() > 1) {
    throw InputError(fmt::format("more than one {} has the name \"{}\"; give its number", grid::name(table), element));
  }
  return rows.empty() ? std::nullopt : std::optional(rows.front());
}

std::size_t Profile::bytes() const {
  const std::size_t of_model = branches_.size() * sizeof(grid::Branch) + buses_.size() * sizeof(grid::Bus);
  return (branches_.size() + buses_.size()) * sizeof(Sample) + (owns_model_ ? of_model : 0);
}

std::vector<std::optional<Profile::Sample>> trend_of(Table table, const std::string& element, const Profile* numbering,
                                                     const std::vector<std::shared_ptr<const Profile>>& profiles) {
  std::map<const grid::Grid*, std::optional<std::int32_t>> positions;
  const grid::Grid* origin = nullptr;
  const auto look_up = [&](const Profile* profile) {
    if (origin == nullptr && profile != nullptr && !positions.contains(profile->model().get())) {
      const auto found = positions[profile->model().get()] = profile->find(table, element);
      origin = found ? profile->model().get() : nullptr;
    }
  };
  look_up(numbering);
  for (const auto& profile : profiles) {
    look_up(profile.get());
  }
  // A later model may have it under another name.
  std::erase_if(positions, [](const auto& entry) { return !entry.second; });
  std::vector<std::optional<Profile::Sample>> samples(profiles.size());
  for (std::size_t at = 0; origin != nullptr && at < profiles.size(); ++at) {
    if (!profiles[at]) {
      continue;
    }
    const auto [entry, is_new] = positions.try_emplace(profiles[at]->model().get());
    std::optional<std::int32_t>& position = entry->second;
    if (is_new) {
      position = grid::Counterparts(*origin, *entry->first).find(table, positions.at(origin).value());
    }
    if (position) {
      samples[at] = profiles[at]->at(table, *position);
    }
  }
  return samples;
}

}  // namespace tieline::api
