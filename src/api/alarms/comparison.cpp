#include "api/alarms/comparison.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "api/equipment_names.hpp"
#include "api/verdicts.hpp"
#include "grid/model/counterparts.hpp"
#include "grid/model/equipment.hpp"

namespace tieline::api {
namespace {

using grid::Table;
using grid::TableRow;
using solver::ViolationReport;

const grid::Grid& model_of(const Findings& findings) {
  return findings.area().solver->model().grid;
}

/// By node, with the closed switches that the solver keeps as branches.
std::vector<grid::BusIndex> true_buses_of(const grid::Grid& model, const grid::Snapshot& readings, Rules rules) {
  if (!model.equipment) {
    const auto nodes = std::views::iota(0, static_cast<grid::BusIndex>(model.buses.size()));
    return {nodes.begin(), nodes.end()};
  }
  std::vector<grid::NodePair> links;
  const std::vector<bool> closed = grid::closed_switches(model, readings);
  for (std::size_t row = 0; row < closed.size(); ++row) {
    if (const grid::Switch& each = model.equipment->switches[row]; closed[row] && grid::conducts(model, each)) {
      links.emplace_back(each.from, each.to);
    }
  }
  for (const std::int32_t gauge : grid::closed_gauges(model, readings, rules)) {
    links.emplace_back(model.branches[gauge].from, model.branches[gauge].to);
  }
  return grid::topology_of(model, links).bus_of;
}

/// What one solution says of the rows of its model. The violations that it is asked about may be another solution's.
class Index {
 public:
  explicit Index(const Findings& findings)
      : findings_(findings), names_(*findings.area().solver, *findings.area().readings, unused_) {
    for (const auto* list : {&report_.violations, &findings.by_pieces().violations, &report_.past_outage_limits}) {
      for (const ViolationReport& violation : *list) {
        listed_.insert(identity(piece_at(row_of(violation)), violation, violation.outage));
      }
    }
    for (const auto* list : {&findings.both_stages().violations, &report_.worst_unlisted}) {
      for (const ViolationReport& violation : *list) {
        const TableRow row = row_of(violation);
        violated_.try_emplace(whole_at(row), row);
      }
    }
    for (const solver::LossReport& loss : findings.both_stages().losses) {
      losses_[loss.outage] = loss;
    }
  }

  /// Of one of its own.
  TableRow row_of(const ViolationReport& violation) {
    const Table table = violation.kind == center::VIOLATION_KIND_FLOW ? Table::branch : Table::bus;
    return {table, names_.position_of(table, violation.element).value()};
  }

  [[nodiscard]] bool lists(TableRow row, const ViolationReport& like) const {
    return listed_.contains(identity(piece_at(row), like, like.outage));
  }
  [[nodiscard]] bool is_violated(TableRow row) const { return violated_.contains(whole_at(row)); }
  [[nodiscard]] const auto& violated() const { return violated_; }

  /// Notes that an earlier solution had the violation too.
  void carry_over(TableRow row, const ViolationReport& like) {
    carried_.insert(identity(whole_at(row), like, like.outage));
    carriers_.insert(whole_at(row));
  }
  [[nodiscard]] bool is_carried_over(TableRow row, const ViolationReport& like) const {
    return carried_.contains(identity(whole_at(row), like, like.outage));
  }
  [[nodiscard]] bool has_carried_over(TableRow row) const { return carriers_.contains(whole_at(row)); }

  /// In the stage in which it is greater.
  [[nodiscard]] solver::LossReport worst_loss_of(solver::OutageKey key) const {
    const peer::OutageResult* outage = findings_.outage(key);
    if (outage == nullptr) {
      return {};
    }
    return std::ranges::max(loss_in(*outage), loss_in(outage->has_settled() ? outage->settled() : *outage), {},
                            &solver::LossReport::lost_load_mw);
  }

  [[nodiscard]] Judge judge() { return {findings_.solution().assessment, findings_.whole_area(), report_, names_}; }

 private:
  /// A branch, or the bus that a node belongs to.
  using Element = std::pair<Table, std::int32_t>;
  using Identity = std::tuple<Element, center::ViolationKind, std::uint8_t, bool, solver::OutageKey>;

  [[nodiscard]] Element piece_at(TableRow row) const {
    return {row.table, row.table == Table::bus ? names_.bus_of(row.position) : row.position};
  }

  [[nodiscard]] Element whole_at(TableRow row) const {
    return {row.table, row.table == Table::bus ? true_buses_[row.position] : row.position};
  }

  static Identity identity(Element element, const ViolationReport& like, std::optional<solver::OutageKey> outage) {
    return {element, like.kind, std::get<std::uint8_t>(limit_of(like)), outage.has_value(),
            outage.value_or(solver::OutageKey{})};
  }

  [[nodiscard]] solver::LossReport loss_in(const peer::OutageResult& result) const {
    const auto found = losses_.find(solver::OutageKey{result.key()});
    return found != losses_.end() && result.no_solution() == peer::REASON_NONE ? found->second : solver::LossReport();
  }

  const Findings& findings_;
  const solver::AreaReport& report_ = findings_.report();
  const grid::Grid& model_ = model_of(findings_);
  std::vector<grid::BusIndex> true_buses_ =
      true_buses_of(model_, *findings_.area().readings, findings_.area().solver->physics().rules);
  JsonWriter unused_;
  EquipmentNames names_;
  absl::flat_hash_set<Identity> listed_;
  absl::flat_hash_set<Identity> carried_;
  absl::flat_hash_set<Element> carriers_;
  absl::flat_hash_map<Element, TableRow> violated_;                    ///< In either stage.
  absl::flat_hash_map<solver::OutageKey, solver::LossReport> losses_;  ///< By stored key.
};

std::optional<TableRow> moved(grid::Counterparts& counterparts, TableRow row) {
  const auto position = counterparts.find(row.table, row.position);
  return position ? std::optional(TableRow{row.table, *position}) : std::nullopt;
}

/// Where nodes have been joined, a bus's violation may stand under another of them.
void add_earlier(Comparison& result, Index& present, Index& earlier) {
  const Judge judge = present.judge();
  grid::Counterparts forward(model_of(*result.before), model_of(*result.now));
  for (const ViolationReport* violation : result.before->violations()) {
    const std::optional<TableRow> row = moved(forward, earlier.row_of(*violation));
    if (row && present.lists(*row, *violation)) {
      present.carry_over(*row, *violation);
    } else {
      const std::optional<Doubt> doubt =
          row ? judge.doubt(*row, *violation, result.now->stage()) : Doubt::element_removed;
      result.alarms.push_back({violation, doubt ? AlarmState::unknown : AlarmState::cleared, doubt});
    }
  }
  grid::Counterparts back(model_of(*result.now), model_of(*result.before));
  for (Alarm& alarm : std::span(result.alarms).first(result.now->violations().size())) {
    const TableRow row = present.row_of(*alarm.violation);
    const std::optional<TableRow> before = moved(back, row);
    if (present.is_carried_over(row, *alarm.violation) || (before && earlier.lists(*before, *alarm.violation))) {
      alarm.state = AlarmState::standing;
    }
  }
  result.summary.new_elements = std::ranges::count_if(present.violated(), [&](const auto& entry) {
    const std::optional<TableRow> before = moved(back, entry.second);
    return !present.has_carried_over(entry.second) && !(before && earlier.is_violated(*before));
  });
}

void count_alarms(const Findings& now, const std::vector<Alarm>& alarms, AlarmSummary& summary) {
  const auto raise = [](std::optional<double>& worst, const ViolationReport& violation) {
    if (violation.kind == center::VIOLATION_KIND_FLOW) {
      worst = std::max(worst.value_or(0), violation.value / violation.limit);
    }
  };
  summary.after_outages.by_state[raw(AlarmState::raised)] = now.report().unlisted_violations;
  for (const Alarm& alarm : alarms) {
    AlarmSummary::Counts& counts = alarm.violation->outage ? summary.after_outages : summary.base_case;
    ++counts.by_state[raw(alarm.state)];
    if (alarm.is_present()) {
      raise(counts.worst_loading, *alarm.violation);
    }
  }
  for (const ViolationReport& violation : now.report().worst_unlisted) {
    raise(summary.after_outages.worst_loading, violation);
  }
  std::optional<double> in_either_stage = summary.after_outages.worst_loading;
  for (const ViolationReport& violation : now.both_stages().violations) {
    if (violation.outage) {
      raise(in_either_stage, violation);
    }
  }
  summary.worst_loading_after_outages = in_either_stage.value_or(0);
  const auto add_loadings = [&worst = summary.base_case.worst_loading](const auto& lines) {
    for (const auto& line : lines) {
      if (line.loading.limit > 0) {
        worst = std::max(worst.value_or(0), line.loading.share);
      }
    }
  };
  add_loadings(now.report().branches);
  add_loadings(now.report().ties);
}

void count_outages(const Findings& now, const Index& present, const std::optional<Index>& earlier,
                   AlarmSummary& summary) {
  for (const peer::OutageResult& outage : now.solution().assessment.outages()) {
    const peer::OutageResult& last = outage.has_settled() ? outage.settled() : outage;
    const bool is_own = CenterId{outage.center()} == summary.center;
    summary.own_no_solution += is_own && last.no_solution() != peer::REASON_NONE ? 1 : 0;
    if (const std::optional<float> margin = margin_of(last);
        margin && (is_own || now.both_stages().gave_way.contains(solver::OutageKey{last.key()}))) {
      summary.own_smallest_margin = std::min(*margin, summary.own_smallest_margin.value_or(1));
    }
    const solver::OutageKey key{outage.key()};
    if (const solver::LossReport loss = present.worst_loss_of(key); loss.lost_load_mw > 0) {
      const solver::LossReport known = earlier ? earlier->worst_loss_of(key) : solver::LossReport();
      summary.new_losses += known.lost_load_mw <= 0 || loss.dark_buses > known.dark_buses ? 1 : 0;
    }
  }
}

}  // namespace

Comparison compare(std::shared_ptr<const Findings> now, std::shared_ptr<const Findings> before,
                   const Membership& membership) {
  Comparison result{std::move(now), std::move(before)};
  Index present(*result.now);
  result.summary = {.snapshot = SnapshotId{result.now->solution().record.snapshot()},
                    .center = result.now->area().solver->center(),
                    .new_elements = present.violated().size(),
                    .fit = result.now->fit(),
                    .cautions = result.now->cautions(membership)};
  for (const ViolationReport* violation : result.now->violations()) {
    result.alarms.push_back({violation, AlarmState::raised});
  }
  std::optional<Index> earlier;
  if (result.before) {
    result.summary.compared_with = SnapshotId{result.before->solution().record.snapshot()};
    add_earlier(result, present, earlier.emplace(*result.before));
  }
  count_alarms(*result.now, result.alarms, result.summary);
  count_outages(*result.now, present, earlier, result.summary);
  return result;
}

}  // namespace tieline::api
