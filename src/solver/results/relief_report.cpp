#include "solver/results/relief_report.hpp"

#include <map>

#include "grid/model/overlay.hpp"
#include "grid/stored/encoding.hpp"
#include "solver/islands/island_report.hpp"
#include "solver/relief/factors.hpp"
#include "solver/results/true_buses.hpp"

namespace tieline::solver {
namespace {

using grid::Field;

std::vector<ReliefReport::Move> moves_of(const grid::Snapshot& moves, const SolvedArea& area) {
  std::map<std::pair<Field, std::int32_t>, double> before;
  for (const Control& control : controls_of(area)) {
    before[{control.field, control.index}] = control.value;
    if (!control.steps.empty()) {
      before[{Field::shunt_position, control.index}] = control.position;
    }
  }
  std::vector<ReliefReport::Move> all;
  all.reserve(moves.readings.size());
  for (const grid::Reading& move : moves.readings) {
    all.push_back({move, before.at({move.field, move.index})});
  }
  return all;
}

ReliefReport::Plan plan_of(const center::ReliefOutcome& outcome, const SolvedArea& area, std::string_view changes) {
  const IslandReport island(*area.island(outcome.multipliers().island()));
  const auto named = [&](const auto& in_base_case, const auto& after_outage) {
    auto report = std::make_shared<AreaReport>();
    for (const center::Violation& each : in_base_case) {
      island.add_violation(each, std::nullopt, *report);
    }
    for (const center::Violation& each : after_outage) {
      island.add_violation(each, OutageKey{area.relieved().outage()}, *report);
    }
    return by_true_buses(std::move(report), area.solver(), area.readings())->violations;
  };
  const center::ReliefPlan& plan = outcome.plan();
  using Lists = center::ReliefPlan::Violations;
  const auto both = [&](const google::protobuf::RepeatedPtrField<center::Violation>& (Lists::*list)() const) {
    return ReliefReport::Violations{named((plan.base_case().*list)(), (plan.outage().*list)()),
                                    named(std::span<const center::Violation>(), (plan.other_stage().*list)())};
  };
  const grid::Snapshot moves = grid::decode_snapshot(plan.moves());
  return {.changes = with_moves(changes, moves, area.solver().model().grid),
          .moves = moves_of(moves, area),
          .new_violations = both(&Lists::new_ones),
          .worsened = both(&Lists::worsened),
          .obstacles = both(&Lists::obstacles)};
}

}  // namespace

ReliefReport report_relief(const StudiedResults& study, const center::ReliefOutcome& outcome,
                           const center::ReliefOrder* order, std::string_view changes) {
  const SolvedArea area(study.solver, study.readings, study.results,
                        RelievedState::in(study.assessment, study.states, outcome.multipliers().state()));
  const Factors factors = factors_of(area, outcome.multipliers(), order);
  ReliefReport report{factors.relieved};
  for (const auto& [control, factor] : factors.controls) {
    report.factors.push_back({{control.field, control.index, control.value}, factor, control.down, control.up});
  }
  for (auto factor = factors.ties.begin(); const grid::HalfTie& tie : area.grid().ties) {
    report.ties.emplace_back(tie, *factor++);
  }
  if (outcome.has_plan()) {
    report.plan = plan_of(outcome, area, changes);
  }
  return report;
}

std::string with_moves(std::string_view changes, const grid::Snapshot& moves, const grid::Grid& model) {
  const grid::Snapshot own = changes.empty() ? grid::Snapshot() : grid::read_changes(changes, "changes", model);
  return grid::write_snapshot(grid::laid_over(model, own, moves), model, grid::Coverage::study);
}

}  // namespace tieline::solver
