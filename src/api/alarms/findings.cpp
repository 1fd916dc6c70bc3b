#include "api/alarms/findings.hpp"

#include <algorithm>
#include <cmath>

#include "api/equipment_names.hpp"

namespace tieline::api {

double severity(const solver::ViolationReport& violation) {
  const double excess = std::abs(violation.value - violation.limit);
  return violation.kind == center::VIOLATION_KIND_FLOW ? excess / violation.limit / 0.02 : excess / 0.005;
}

LimitName limit_of(const solver::ViolationReport& violation) {
  const auto& passed = violation.passed;
  return {violation.element, violation.kind,
          passed ? solver::Rated::bit_of(passed->unit, passed->at_to_end) : solver::Rated::rating};
}

Findings::Findings(std::shared_ptr<const node::Solution> solution, node::AreaRead area, Stage stage)
    : solution_(std::move(solution)), area_(std::move(area)), stage_(stage) {
  by_pieces_ = in_stage(area_.report, stage, solution_->assessment);
  area_.report = solver::by_true_buses(by_pieces_, *area_.solver, *area_.readings);
  JsonWriter unused;
  EquipmentNames names(*area_.solver, *area_.readings, unused);
  const grid::Grid& model = area_.solver->model().grid;
  fit_ = fit_of(measurements_in(model, *area_.readings, report(), names), model, *area_.readings, report());
  for (const solver::ViolationReport& violation : report().violations) {
    violations_.push_back(&violation);
  }
  std::ranges::stable_sort(violations_, std::greater(), [](const auto* violation) { return severity(*violation); });
  by_key_.reserve(solution_->assessment.outages_size());
  for (const peer::OutageResult& each : solution_->assessment.outages()) {
    by_key_.emplace_back(solver::OutageKey{each.key()}, &each);
  }
  std::ranges::sort(by_key_);
}

const std::string& Findings::model_digest() const {
  return std::ranges::find(solution_->record.areas(), raw(area_.solver->center()), &peer::SealedArea::center)->model();
}

const peer::OutageResult* Findings::outage(solver::OutageKey key) const {
  const auto found = std::ranges::lower_bound(by_key_, key, {}, [](const auto& entry) { return entry.first; });
  return found == by_key_.end() || found->first != key ? nullptr : found->second;
}

const peer::OutageResult& Findings::staged(const peer::OutageResult& outage) const {
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): outages live in the assessment.
  return stage_ == Stage::settled && outage.has_settled() ? outage.settled() : outage;
}

}  // namespace tieline::api
