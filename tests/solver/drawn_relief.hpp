#pragma once

#include "grid/model/overlay.hpp"
#include "grid/split/split.hpp"
#include "solver/relief/factors.hpp"
#include "solver_support/dice.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {

/// One element of a random study, in the base case or after one outage.
class DrawnRelief {
 public:
  /// Nothing if what the dice choose has no solution or is dark.
  static std::optional<DrawnRelief> drawn(const RandomStudy& study, Dice& dice) {
    DrawnRelief relief(study, dice);
    return relief.multipliers ? std::optional(std::move(relief)) : std::nullopt;
  }

  [[nodiscard]] std::unique_ptr<Solve> solve(CenterId center, const grid::Snapshot& more) const {
    PerCenter<std::vector<std::shared_ptr<const AreaSolver>>> solvers;
    for (const auto& [id, model] : models_) {
      solvers[id] = {
          AreaSolver::create(id, model, std::vector(model.outages.size(), OutageKey{1}), conditions_.physics)};
    }
    PerCenter<grid::Snapshot> snapshots{{asker, changes}};
    snapshots[center] = grid::laid_over(models_.at(center).grid, snapshots[center], more);
    auto run = std::make_unique<Solve>(solvers, std::move(snapshots), conditions_);
    run->solve_outages();
    return run->base().refusal() == peer::REASON_NONE ? std::move(run) : nullptr;
  }

  [[nodiscard]] const peer::OutageResult& result_in(const Solve& run) const {
    return order.state().is_settled() ? run.settled(*outage) : run.outage(*outage);
  }

  [[nodiscard]] SolvedArea area_in(const Solve& run, CenterId center) const {
    const Solve::Center& own = run.centers().at(center);
    RelievedState state{order.state()};
    const auto stage_of = [&](const peer::OutageResult& result) {
      return result.no_solution() == peer::REASON_NONE ? OutageStage{result, own.states_after(OutageKey{result.key()})}
                                                       : OutageStage();
    };
    if (outage) {
      state.stage = stage_of(result_in(run));
    }
    if (outage && conditions_.physics.settles) {
      state.other_stage = stage_of(order.state().is_settled() ? run.outage(*outage) : run.settled(*outage));
    }
    return {own.solver, own.snapshot, own.record.results, std::move(state)};
  }

  /// As the area's report has it.
  [[nodiscard]] AreaReport report_in(const Solve& run, bool after_outage, std::optional<CenterId> other = {}) const {
    const Solve::Center& own = run.centers().at(other.value_or(asker));
    if (after_outage && outage) {
      return report_outage(*own.solver, own.snapshot, own.record.results, result_in(run),
                           own.states_after(OutageKey{result_in(run).key()}));
    }
    AreaReport report = report_base(*own.solver, own.snapshot, own.record.results);
    std::erase_if(report.violations, [](const ViolationReport& each) { return each.outage.has_value(); });
    return report;
  }

  [[nodiscard]] double value_in(const Solve& run) const {
    const AreaReport report = report_in(run, true);
    const SolvedArea area = area_in(run, asker);
    const Element element = element_of(area, order);
    if (!element.branch) {
      return report.buses[element.bus].vm_pu;
    }
    const int line = grid::Numbering(area.grid(), grid::Table::branch).find(*element.branch).value();
    const int tie = line - static_cast<int>(report.branches.size());
    const Loading& loading = tie < 0 ? report.branches[line].loading : report.ties[tie].loading;
    if (loading.limit > 0) {
      return loading.share * loading.limit;
    }
    return tie < 0 ? std::max(std::abs(report.branches[line].from_mva), std::abs(report.branches[line].to_mva))
                   : std::abs(report.ties[tie].power_mva);
  }

  /// Solves it as it stands.
  void pose() {
    multipliers.reset();
    others.clear();
    first = solve(asker, {});
    if (first) {
      for (const auto& [center, model] : models_) {
        if (center != asker) {
          others[center] = area_in(*first, center).tangents();
        }
      }
      multipliers = find_multipliers(area_in(*first, asker), order, others);
    }
  }

  [[nodiscard]] Factors factors_at(CenterId center) const {
    const peer::Outline& outline = first->centers().at(center).cases.front()->outline();
    return center == asker ? factors_of(area_in(*first, center), *multipliers, &order)
                           : factors_of(area_in(*first, center), multipliers_for(*multipliers, outline), nullptr);
  }

  /// The same relief, with the whole network as one area.
  [[nodiscard]] DrawnRelief undivided(const RandomStudy& study) const {
    grid::Grid whole = study.grid;
    for (grid::Bus& bus : whole.buses) {
      bus.area = static_cast<std::int32_t>(raw(asker));
    }
    DrawnRelief same = *this;
    same.models_ = grid::split(whole, outages_);
    same.conditions_.precedence.clear();
    same.order.set_position(
        same.position_of(*this, asker, order.is_voltage() ? grid::Table::bus : grid::Table::branch, order.position()));
    same.pose();
    return same;
  }

  /// In the asker's model, of a row that another cut gives to `center`.
  [[nodiscard]] std::int32_t position_of(const DrawnRelief& other, CenterId center, grid::Table table,
                                         std::int32_t row) const {
    return grid::Numbering(models_.at(asker).grid, table)
        .find(grid::number_at(other.models_.at(center).grid, table, row))
        .value();
  }

  CenterId asker{};
  center::ReliefOrder order;
  std::optional<std::string> outage;
  grid::Snapshot changes;
  std::shared_ptr<const Solve> first;
  PerCenter<peer::Tangents> others;
  std::optional<peer::Multipliers> multipliers;

 private:
  DrawnRelief(const RandomStudy& study, Dice& dice) : conditions_(study.conditions) {
    if (dice.below(4) > 0) {
      outage = outages_.emplace_back(study.outages[dice.below(static_cast<int>(study.outages.size()))]).id;
      order.mutable_state()->set_outage(1);
      order.mutable_state()->set_is_settled(conditions_.physics.settles && dice.chance(0.5));
    }
    conditions_.replicas = conditions_.threads = 1;
    conditions_.precedence = grid::precedence_of(study.grid);
    models_ = grid::split(study.grid, outages_);
    const auto& [center, model] = *std::next(models_.begin(), dice.below(static_cast<int>(models_.size())));
    asker = center;
    order.set_is_voltage(dice.below(3) == 0 || grid::table_size(model.grid, grid::Table::branch) == 0);
    order.set_position(
        dice.below(grid::table_size(model.grid, order.is_voltage() ? grid::Table::bus : grid::Table::branch)));
    pose();
  }

  Conditions conditions_;
  std::vector<grid::Outage> outages_;
  PerCenter<grid::Model> models_;
};

}  // namespace tieline::solver::testing
