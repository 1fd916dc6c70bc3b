#include "api/constraints/constraints.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>

#include "api/equipment_names.hpp"
#include "api/names.hpp"
#include "api/verdicts.hpp"

namespace tieline::api {
namespace {

using center::VIOLATION_KIND_FLOW;
using center::VIOLATION_KIND_HIGH_VOLTAGE;
using center::VIOLATION_KIND_LOW_VOLTAGE;
using grid::Table;
using grid::TableRow;
using solver::OutageKey;
using solver::ViolationReport;

Stress stress_of(const solver::BusReport& bus) {
  const bool is_low =
      bus.has_lower_limit && (!bus.has_upper_limit || bus.vm_pu - bus.vmin_pu < bus.vmax_pu - bus.vm_pu);
  return {bus.energised ? bus.vm_pu : NAN, is_low ? bus.vmin_pu : (bus.has_upper_limit ? bus.vmax_pu : NAN), "pu",
          is_low ? VIOLATION_KIND_LOW_VOLTAGE : VIOLATION_KIND_HIGH_VOLTAGE};
}

Stress stress_of(const solver::Loading& loading, double mva, bool is_unsolved) {
  return loading.limit > 0 ? Stress{loading.share * loading.limit, loading.limit, unit_name(loading.unit)}
                           : Stress{is_unsolved ? NAN : mva, NAN, "MVA"};
}

Stress stress_at(const solver::AreaReport& report, Table table, std::int32_t place) {
  if (table == Table::bus) {
    return stress_of(report.buses[place]);
  }
  if (place >= std::ssize(report.branches)) {
    const solver::TieReport& tie = report.ties[place - report.branches.size()];
    return stress_of(tie.loading, std::abs(tie.power_mva), tie.unsolved);
  }
  const solver::BranchReport& branch = report.branches[place];
  return stress_of(branch.loading, std::max(std::abs(branch.from_mva), std::abs(branch.to_mva)), branch.unsolved);
}

}  // namespace

Stress Stress::of(const ViolationReport& violation) {
  const std::string_view flow_unit = violation.passed ? unit_name(violation.passed->unit) : "MVA";
  return {violation.value, violation.limit, violation.kind == VIOLATION_KIND_FLOW ? flow_unit : "pu", violation.kind};
}

double Stress::share_past() const {
  const double share = (side == VIOLATION_KIND_LOW_VOLTAGE ? limit - value : value - limit) / limit;
  return std::isnan(share) ? -std::numeric_limits<double>::infinity() : share;
}

double Stress::excess() const {
  return side == VIOLATION_KIND_FLOW || std::isnan(limit) ? share_past() : share_past() * limit;
}

const Stress& Constraint::leading() const {
  const bool is_worse = worst && (level == Level::after_outage ||
                                  (level == Level::warning && worst->stress.share_past() > base.share_past()));
  return is_worse ? worst->stress : base;
}

bool comes_before(const Constraint& first, const Constraint& second) {
  const auto place = [](const Constraint& each) {
    return std::tuple(each.level, -each.leading().share_past(), each.row, each.id);
  };
  return place(first) < place(second);
}

class Constraints::Builder {
 public:
  Builder(Constraints& result, const node::AreaRead& area, const center::InheritedIds& ids,
          const Membership& membership)
      : result_(result),
        area_(area),
        membership_(membership),
        ids_(model_, ids),
        names_(*area.solver, *area.readings, unused_) {
    index_outages();
  }

  void add(Stage stage) {
    const auto by_pieces = in_stage(area_.report, stage, assessment_);
    const auto report = solver::by_true_buses(by_pieces, *area_.solver, *area_.readings);
    if (!result_.judge_) {
      result_.judge_.emplace(assessment_, area_, *report, names_);
      index_elements();
    }
    for (const auto* list : {&report->violations, &report->worst_unlisted}) {
      for (const ViolationReport& violation : *list) {
        add_violation(row_at(row_of(violation)), violation, stage);
      }
    }
    if (report != by_pieces) {
      add_hidden_rows(*by_pieces, stage);
    }
    for (const ViolationReport& warning : report->warnings) {
      note_outage(row_at(row_of(warning)), {Stress::of(warning), *warning.outage, stage});
    }
    for (const solver::LossReport& loss : report->losses) {
      if (loss.lost_load_mw > 0) {
        lost_mw_[loss.outage] = std::max(lost_mw_[loss.outage], loss.lost_load_mw);
      }
    }
    for (const peer::OutageResult& outage : assessment_.outages()) {
      const OutageKey key{outage.key()};
      const auto margin = margin_of(stage == Stage::settled && outage.has_settled() ? outage.settled() : outage);
      if (margin && (CenterId{outage.center()} == result_.center() || report->gave_way.contains(key))) {
        margins_.try_emplace(key, *margin);
      }
    }
  }

  void finish() {
    for (std::int32_t position = 0; position < std::ssize(result_.branches_); ++position) {
      if (result_.branches_[position].base.share_past() >= result_.warning_percent_ / 100 - 1) {
        row_at({Table::branch, position});
      }
    }
    for (const ViolationReport& standing : area_.report->past_outage_limits) {
      if (const std::int32_t place = result_.element(row_of(standing)).in_rows; place != grid::no_row) {
        note_excess(result_.rows_[place], Stress::of(standing));
      }
    }
    std::ranges::sort(result_.rows_, comes_before);
    for (std::int32_t place = 0; Constraint & each : result_.rows_) {
      if (!each.is_flow()) {
        result_.row_of_piece_.try_emplace(names_.bus_of(each.row.position), place);
      }
      element(each.row).in_rows = place++;
      order_outages(each);
    }
    for (auto& [piece, each] : result_.hidden_rows_) {
      order_outages(each);
    }
    add_risks();
    const grid::Snapshot& readings = *area_.readings;
    const Fit fit = fit_of(measurements_in(model_, readings, *area_.report, names_), model_, readings, *area_.report);
    result_.cautions_ = cautions_of(*result_.solution_, area_, std::nullopt, fit, membership_);
  }

 private:
  void index_outages() {
    result_.outages_.reserve(assessment_.outages_size());
    for (const peer::OutageResult& outage : assessment_.outages()) {
      const OutageKey key{outage.key()};
      result_.outages_[key].owner = CenterId{outage.center()};
      result_.by_half_[half_of(key)].push_back(key);
      if (outage.has_settled()) {
        result_.outages_[key].settled = OutageKey{outage.settled().key()};
        instant_keys_[OutageKey{outage.settled().key()}] = key;
      }
    }
    for (std::int32_t position = 0; const OutageKey key : area_.solver->keys()) {
      Outage& own = result_.outages_[key];
      own.owner = result_.center();
      own.own_position = position++;
    }
  }

  static void order_outages(Constraint& each) {
    std::ranges::sort(each.outages);
    each.outages.erase(std::ranges::unique(each.outages).begin(), each.outages.end());
  }

  void index_elements() {
    const solver::AreaReport& report = *area_.report;
    result_.buses_.resize(ids_.buses.size());
    result_.branches_.resize(ids_.branches.size());
    result_.by_id_.reserve(ids_.buses.size() + ids_.branches.size());
    const auto add = [&](TableRow row, std::int32_t place) {
      element(row) = {stress_at(report, row.table, place), place};
      if (!result_.judge_->is_energised(report.buses, row) && !result_.judge_->is_switched_out(row)) {
        element(row).base.value = NAN;
      }
      result_.by_id_[ids_.at(row)] = row;
    };
    for (const grid::BusIndex node : names_.shown_nodes()) {
      add({Table::bus, node}, names_.bus_of(node));
    }
    std::int32_t place = 0;
    for (const solver::BranchReport& branch : report.branches) {
      if (const auto position = names_.position_of(Table::branch, branch.element)) {
        add({Table::branch, *position}, place);
      }
      ++place;
    }
    for (const solver::TieReport& tie : report.ties) {
      add({Table::branch, names_.position_of(tie.id)}, place++);
    }
  }

  Element& element(TableRow row) {
    return (row.table == Table::bus ? result_.buses_ : result_.branches_)[row.position];
  }

  TableRow row_of(const ViolationReport& violation) {
    const Table table = violation.kind == VIOLATION_KIND_FLOW ? Table::branch : Table::bus;
    return {table, names_.position_of(table, violation.element).value()};
  }

  Constraint& row_at(TableRow row) {
    Element& found = element(row);
    if (found.in_rows == grid::no_row) {
      found.in_rows = static_cast<std::int32_t>(result_.rows_.size());
      result_.rows_.push_back({.id = ids_.at(row), .row = row, .base = found.base});
    }
    return result_.rows_[found.in_rows];
  }

  void add_hidden_rows(const solver::AreaReport& by_pieces, Stage stage) {
    for (const ViolationReport& violation : by_pieces.violations) {
      if (const TableRow row = row_of(violation); row.table == Table::bus && element(row).in_rows == grid::no_row) {
        const Constraint blank{.row = row, .base = element(row).base};
        add_violation(result_.hidden_rows_.try_emplace(names_.bus_of(row.position), blank).first->second, violation,
                      stage);
      }
    }
  }

  void add_violation(Constraint& each, const ViolationReport& violation, Stage stage) {
    violation.outage ? add_violation_after_outage(each, violation, stage) : add_base_violation(each, violation);
  }

  static void add_base_violation(Constraint& each, const ViolationReport& violation) {
    each.limits_now |= limit_passed_by(violation);
    if (const Stress stress = Stress::of(violation);
        std::exchange(each.level, Level::now) != Level::now || stress.share_past() > each.base.share_past()) {
      each.base = stress;
    }
  }

  void add_violation_after_outage(Constraint& each, ViolationReport violation, Stage stage) {
    // The worst of too many to list are under their stored keys.
    if (const auto instant = instant_keys_.find(*violation.outage); instant != instant_keys_.end()) {
      violation.outage = instant->second;
      stage = Stage::settled;
    }
    each.limits_after_outage |= limit_passed_by(violation);
    each.level = std::min(each.level, Level::after_outage);
    each.outages.push_back(*violation.outage);
    note_outage(each, {Stress::of(violation), *violation.outage, stage});
  }

  static void note_outage(Constraint& each, const Constraint::Worst& found) {
    note_excess(each, found.stress);
    if (!each.worst || found.stress.share_past() > each.worst->stress.share_past()) {
      each.worst = found;
    }
  }

  static void note_excess(Constraint& each, const Stress& stress) {
    double& most =
        stress.side == VIOLATION_KIND_LOW_VOLTAGE ? each.low_excess_after_outage : each.high_excess_after_outage;
    most = std::max(most, stress.excess());
  }

  [[nodiscard]] std::string called(OutageKey key) const {
    const std::string title = result_.outage_title(key);
    return title.empty() ? fmt::format("{} of {}", key_name(raw(key)), membership_.name_of(result_.owner_of(key)))
                         : title;
  }

  [[nodiscard]] bool is_undetermined(OutageKey key) const {
    const auto outage = std::ranges::find(assessment_.outages(), raw(key), &peer::OutageResult::key);
    return outage != assessment_.outages().end() && settled_result(*outage).no_solution() == peer::REASON_UNDETERMINED;
  }

  void add_risks() {
    const auto second = [](const auto& entry) { return entry.second; };
    if (!margins_.empty()) {
      const auto [key, margin] = *std::ranges::min_element(margins_, {}, second);
      result_.risks_.push_back(
          {"collapse_here", margins_.size(), key,
           fmt::format("Outages: {} COLLAPSE HERE or are this center's own. The worst is {}, with a margin of {:.2f}",
                       margins_.size(), called(key), margin)});
    }
    if (!lost_mw_.empty()) {
      const auto [key, mw] = *std::ranges::max_element(lost_mw_, {}, second);
      result_.risks_.push_back(
          {"loss_here", lost_mw_.size(), key,
           fmt::format("Outages: {} LOSE LOAD HERE. The worst is {}, with {:.1f} MW{}", lost_mw_.size(), called(key),
                       mw, is_undetermined(key) ? ", and is undetermined" : "")});
    }
  }

  Constraints& result_;
  const node::AreaRead& area_;
  const Membership& membership_;
  const peer::Assessment& assessment_ = result_.solution_->assessment;
  const grid::Grid& model_ = result_.model();
  ElementIds ids_;
  JsonWriter unused_;
  EquipmentNames names_;
  absl::flat_hash_map<OutageKey, OutageKey> instant_keys_;  ///< By that of the settled state.
  std::map<OutageKey, double> lost_mw_;
  std::map<OutageKey, float> margins_;
};

Constraints::Constraints(Inputs inputs, const center::InheritedIds& ids, const Membership& membership)
    : solution_(std::move(inputs.solution)),
      solver_(inputs.area.solver),
      owners_keys_(std::move(inputs.owners_keys)),
      lists_all_outages_(inputs.area.report->unlisted_violations == 0) {
  const node::AreaRead& area = inputs.area;
  const std::optional<Stage> stage = inputs.stage;
  warns_after_outages_ = area.report->warning_percent > 0;
  warning_percent_ = warns_after_outages_ ? area.report->warning_percent : Physics().warning_percent;
  Builder builder(*this, area, ids, membership);
  builder.add(stage.value_or(Stage::instant));
  if (!stage && solution_->assessment.is_settled()) {
    builder.add(Stage::settled);
  }
  builder.finish();
}

bool Constraints::has_row(ConstraintId id) const {
  const auto found = by_id_.find(id);
  return found != by_id_.end() && element(found->second).in_rows != grid::no_row;
}

std::optional<Constraint> Constraints::find(ConstraintId id) const {
  const auto found = by_id_.find(id);
  if (found == by_id_.end()) {
    return std::nullopt;
  }
  const TableRow row = found->second;
  const Element& each = element(row);
  if (each.in_rows != grid::no_row) {
    return rows_[each.in_rows];
  }
  Constraint joined{.base = each.base};
  if (row.table == Table::bus) {
    const grid::BusIndex piece = judge_->piece_of(row.position);
    if (const auto listed = row_of_piece_.find(piece); listed != row_of_piece_.end()) {
      joined = rows_[listed->second];
    } else if (const auto hidden = hidden_rows_.find(piece); hidden != hidden_rows_.end()) {
      joined = hidden->second;
    }
  }
  joined.id = id;
  joined.row = row;
  return joined;
}

OutageKey Constraints::owners_key(OutageKey outage) const {
  const auto found = owners_keys_.find(outage);
  return found == owners_keys_.end() ? outage : found->second;
}

std::span<const OutageKey> Constraints::outages_with(std::uint32_t half) const {
  const auto found = by_half_.find(half);
  return found == by_half_.end() ? std::span<const OutageKey>() : found->second;
}

Stress Constraints::stress_in(const solver::AreaReport& report, TableRow row) const {
  return stress_at(report, row.table, element(row).in_report);
}

std::string Constraints::outage_title(OutageKey outage) const {
  const std::int32_t position = outages_.at(outage).own_position;
  return position == grid::no_row ? "" : title_of(model(), solver_->model().outages[position]);
}

}  // namespace tieline::api
