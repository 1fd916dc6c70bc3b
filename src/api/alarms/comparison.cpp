#include "api/alarms/comparison.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "api/equipment_names.hpp"
#include "api/verdicts.hpp"
#include "grid/model/equipment.hpp"

namespace tieline::api {
namespace {

using solver::ViolationReport;

/// Whether it is a branch, and its name or else its number: a new model may number named equipment anew.
using Element = std::tuple<bool, std::string_view, std::int64_t>;
/// With the side of a voltage's band, or the end and unit of a flow's limit.
using Quantity = std::tuple<Element, center::ViolationKind, int>;
/// With whether it is after an outage, and which.
using Identity = std::tuple<Quantity, bool, solver::OutageKey>;

/// Finds one solution's violations and equipment by what another calls them.
class Index {
 public:
  explicit Index(const Findings& findings)
      : findings_(findings), names_(*findings.area().solver, *findings.area().readings, unused_) {
    identities_.reserve(findings.violations().size());
    listed_.reserve(findings.violations().size());
    for (const ViolationReport* violation : findings.violations()) {
      const bool is_flow = violation->kind == center::VIOLATION_KIND_FLOW;
      const Element element = element_of(is_flow ? grid::Table::branch : grid::Table::bus, violation->element);
      const auto& passed = violation->passed;
      const Quantity quantity{element, violation->kind,
                              passed ? 2 * static_cast<int>(passed->unit) + (passed->at_to_end ? 1 : 0) : -1};
      listed_.insert(identities_.emplace_back(quantity, violation->outage.has_value(),
                                              violation->outage.value_or(solver::OutageKey{})));
      violated_.insert(element);
    }
    for (const grid::BusIndex node : names_.shown_nodes()) {
      if (!findings.report().buses[names_.bus_of(node)].energised) {
        unsolved_.insert(element_of(grid::Table::bus, model().buses[node].number));
      }
    }
    for (std::int32_t branch = 0; branch < grid::table_size(model(), grid::Table::branch); ++branch) {
      const auto is_dark = [&](bool at_to_end) {
        return !findings.report().buses[names_.bus_of(grid::bus_at_end(model(), branch, at_to_end))].energised;
      };
      if (is_dark(false) || is_dark(true)) {
        unsolved_.insert(element_of(grid::Table::branch, grid::number_at(model(), grid::Table::branch, branch)));
      }
    }
    for (const solver::LossReport& loss : findings.report().losses) {
      losses_[loss.outage] = loss;
    }
  }

  /// By position in the violations.
  [[nodiscard]] const Identity& identity(std::size_t position) const { return identities_[position]; }
  [[nodiscard]] bool lists(const Identity& identity) const { return listed_.contains(identity); }
  [[nodiscard]] const absl::flat_hash_set<Element>& violated() const { return violated_; }

  [[nodiscard]] solver::LossReport loss_of(solver::OutageKey key) const {
    const auto found = losses_.find(key);
    const peer::OutageResult* outage = findings_.outage(key);
    const bool is_solved = outage != nullptr && findings_.staged(*outage).no_solution() == peer::REASON_NONE;
    return found != losses_.end() && is_solved ? found->second : solver::LossReport();
  }

  /// About a violation that `earlier` lists, and it does not.
  [[nodiscard]] std::optional<Doubt> doubt(const Identity& identity, const Index& earlier) const {
    const auto& [quantity, is_after_outage, key] = identity;
    if (unsolved_.contains(std::get<Element>(quantity))) {
      return Doubt::not_solved_here;
    }
    if (!is_after_outage) {
      return std::nullopt;
    }
    const peer::OutageResult* outage = findings_.outage(key);
    if (outage == nullptr) {
      return Doubt::outage_removed;
    }
    if (findings_.staged(*outage).no_solution() != peer::REASON_NONE) {
      return Doubt::no_solution;
    }
    // Only the outage's own state, which is slow to rebuild and expires, says whether the element is among those buses.
    const peer::OutageResult* before = earlier.findings_.outage(key);
    const bool was_islanding = before != nullptr && earlier.findings_.staged(*before).islanding();
    if (loss_of(key).dark_buses > 0 || (findings_.staged(*outage).islanding() && !was_islanding)) {
      return Doubt::darkens_buses;
    }
    if (findings_.report().unlisted_violations > 0) {
      return Doubt::too_many;
    }
    return lists({quantity, false, {}}) ? std::optional(Doubt::in_base_case) : std::nullopt;
  }

 private:
  [[nodiscard]] const grid::Grid& model() const { return findings_.area().solver->model().grid; }

  Element element_of(grid::Table table, std::int64_t number) {
    const auto position = model().names ? names_.position_of(table, number) : std::nullopt;
    const std::string_view name = position ? grid::name_at(model(), table, *position) : "";
    return {table == grid::Table::branch, name, name.empty() ? number : 0};
  }

  const Findings& findings_;
  JsonWriter unused_;
  EquipmentNames names_;
  std::vector<Identity> identities_;
  absl::flat_hash_set<Identity> listed_;
  absl::flat_hash_set<Element> violated_;
  absl::flat_hash_set<Element> unsolved_;  ///< With what is dark.
  absl::flat_hash_map<solver::OutageKey, solver::LossReport> losses_;
};

void summarise(const Findings& now, const std::vector<Alarm>& alarms, AlarmSummary& summary) {
  const auto raise = [](AlarmSummary::Counts& counts, double share) {
    counts.worst_loading = std::max(counts.worst_loading.value_or(0), share);
  };
  summary.snapshot = SnapshotId{now.solution().record.snapshot()};
  summary.after_outages.by_state[raw(AlarmState::raised)] = now.report().unlisted_violations;
  for (const Alarm& alarm : alarms) {
    AlarmSummary::Counts& counts = alarm.violation->outage ? summary.after_outages : summary.base_case;
    ++counts.by_state[raw(alarm.state)];
    if (alarm.is_present() && alarm.violation->kind == center::VIOLATION_KIND_FLOW) {
      raise(counts, alarm.violation->value / alarm.violation->limit);
    }
  }
  const auto add_loadings = [&](const auto& lines) {
    for (const auto& line : lines) {
      if (line.loading.limit > 0) {
        raise(summary.base_case, line.loading.share);
      }
    }
  };
  add_loadings(now.report().branches);
  add_loadings(now.report().ties);
  summary.fit = now.fit();
  summary.center = now.area().solver->center();
  for (const peer::OutageResult& outage : now.solution().assessment.outages()) {
    const peer::OutageResult& verdict = now.staged(outage);
    const bool is_own = CenterId{outage.center()} == summary.center;
    summary.own_no_solution += is_own && verdict.no_solution() != peer::REASON_NONE ? 1 : 0;
    if (const std::optional<float> margin = margin_of(verdict);
        margin && (is_own || now.report().gave_way.contains(solver::OutageKey{outage.key()}))) {
      summary.own_smallest_margin = std::min(*margin, summary.own_smallest_margin.value_or(1));
    }
  }
}

}  // namespace

Comparison compare(std::shared_ptr<const Findings> now, std::shared_ptr<const Findings> before) {
  Comparison result{std::move(now), std::move(before)};
  const Index present(*result.now);
  std::optional<Index> earlier;
  if (result.before) {
    earlier.emplace(*result.before);
    result.summary.compared_with = SnapshotId{result.before->solution().record.snapshot()};
  }
  for (std::size_t at = 0; at < result.now->violations().size(); ++at) {
    const bool stands = earlier && earlier->lists(present.identity(at));
    result.alarms.push_back({result.now->violations()[at], stands ? AlarmState::standing : AlarmState::raised});
  }
  for (std::size_t at = 0; earlier && at < result.before->violations().size(); ++at) {
    if (const Identity& identity = earlier->identity(at); !present.lists(identity)) {
      const std::optional<Doubt> doubt = present.doubt(identity, *earlier);
      result.alarms.push_back(
          {result.before->violations()[at], doubt ? AlarmState::unknown : AlarmState::cleared, doubt});
    }
  }
  for (const Element& element : present.violated()) {
    result.summary.new_elements += earlier && earlier->violated().contains(element) ? 0 : 1;
  }
  for (const solver::LossReport& each : result.now->report().losses) {
    const solver::LossReport loss = present.loss_of(each.outage);
    const solver::LossReport known = earlier ? earlier->loss_of(each.outage) : solver::LossReport();
    result.summary.new_losses +=
        loss.lost_load_mw > 0 && (known.lost_load_mw <= 0 || loss.dark_buses > known.dark_buses) ? 1 : 0;
  }
  summarise(*result.now, result.alarms, result.summary);
  return result;
}

}  // namespace tieline::api
