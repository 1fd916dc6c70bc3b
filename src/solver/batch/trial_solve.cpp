#include "solver/batch/trial_solve.hpp"

#include <algorithm>

#include "solver/batch/altered_groups.hpp"
#include "solver/batch/group.hpp"
#include "solver/results/constants.hpp"

namespace tieline::solver {
namespace {

/// Both states have residuals of their own, so each gets half of what a trial read allows.
bool has_come_back(const LaneArea& area, const LaneCase& solved, const LaneCase& held) {
  if (!held.residual_pu || held.weakness.is_notable()) {
    return false;
  }
  const Complex turn = std::polar(1.0, held.last_turn_rad - solved.last_turn_rad);
  for (int arrival = 0; arrival < area.tables.bus_count; ++arrival) {
    const double square = std::norm(held.trial_voltages[arrival] * turn - solved.trial_voltages[arrival]);
    const int position = area.tables.evaluation.arrivals[arrival];
    if (!(4 * square < reading::same_distance * reading::same_distance) && !solved.is_dark(position) &&
        area.base->network.energised[area.tables.solves.node_at[position]] != 0) {
      return false;
    }
  }
  return (!area.base->reference ||
          2 * std::abs(held.reference_turn_rad - solved.reference_turn_rad) < reading::same_turn_rad) &&
         std::ranges::equal(held.flow_changes_pu, solved.flow_changes_pu,
                            [](double one, double other) { return 2 * std::abs(one - other) < reading::same_flow_pu; });
}

}  // namespace

void spare_trial_reads(const LaneArea& area, const BoundaryGrid& grid, std::span<LaneCase* const> solved) {
  if (area.live_ties.empty()) {
    return;
  }
  std::vector<LaneCase*> tried;
  std::vector<int> watched;
  for (LaneCase* each : solved) {
    const bool keeps_x_nodes = each->dark.empty() || each->dark.back() < area.tables.bus_count;
    if (!each->trial_voltages.empty() && !each->weakness.is_here() && !each->needs_ladder &&
        each->change.moves.empty() && keeps_x_nodes) {
      tried.push_back(each);
      std::ranges::copy(area.ends_of(each->change.lines), std::back_inserter(watched));
      watch_groups(area, each->change, watched);
    }
  }
  if (tried.empty()) {
    return;
  }
  const LinearModel model(area.tables, area.live_ties, nullptr, std::move(watched));
  for_each_group(area.tables, std::span(tried), [&](std::span<LaneCase*> group) {
    std::vector<LaneCase> held;
    std::vector<LaneCase*> pointers;
    held.reserve(group.size());
    for (const LaneCase* each : group) {
      pointers.push_back(&held.emplace_back(area, model, each->key, each->change, std::span<int>()));
      held.back().boundary = each->boundary;
      held.back().most_iterations = reading::few_iterations - 1;
      held.back().keeps_voltages = held.back().only_steers = true;
    }
    solve_in_lanes(area, model, grid, pointers);
    for (std::size_t lane = 0; lane < group.size(); ++lane) {
      if (has_come_back(area, *group[lane], held[lane])) {
        group[lane]->trial_voltages = {};
      }
    }
  });
}

}  // namespace tieline::solver
