#include "solver/batch/group_tables.hpp"

#include <limits>

#include "solver/area/equations.hpp"
#include "solver/area_solver.hpp"

namespace tieline::solver {
namespace {

/// The members that reach the group's own limit go on past it, so that is no bend.
void find_straight_range(std::span<const ShareBend> bends, const Plant& plant, GroupTables::Entry& entry) {
  constexpr double rounding_pu = 1e-11;
  entry.highest = std::numeric_limits<double>::infinity();
  entry.lowest = -entry.highest;
  for (const ShareBend& bend : bends) {
    const double push = bend.room / bend.by_push;
    if (bend.by_push > 0 && entry.base_total + push < plant.q_max - rounding_pu) {
      entry.highest = std::min(entry.highest, push);
    } else if (bend.by_push < 0 && entry.base_total + push > plant.q_min + rounding_pu) {
      entry.lowest = std::max(entry.lowest, push);
    }
  }
}

}  // namespace

GroupTables::GroupTables(const Schedule& schedule, const BaseSolution& base)
    : outputs(base.network, base.state.vm,
              base.network.groups.empty() ? std::vector<Complex>() : node_powers(base.network, phasors(base.state))),
      member_at(base.network.node_count(), -1) {
  const auto& position_of = schedule.solves.position_of;
  const auto& arrival_of = schedule.evaluation.arrival_of;
  const auto& controllers = base.solver->model().grid.controllers;
  for (const VoltageGroup& group : base.network.groups) {
    const int index = static_cast<int>(entries.size());
    Entry entry{.position = position_of[group.controller],
                .regulated_arrival = arrival_of[group.regulated],
                .first_member = static_cast<int>(members.size()),
                .end_member = static_cast<int>(members.size() + group.members.size()),
                .base_vm = base.state.vm[group.regulated],
                .base_above_set_point = outputs.measured_vm(index) - group.set_point,
                .slope = group.slope,
                .base_total = outputs.whole(index).total,
                .compensates = std::ranges::any_of(group.members, &GroupMember::compensates)};
    entry.has_distant_member = !std::ranges::find(controllers, group.controller, &grid::Controller::bus)->path.empty();
    find_straight_range(bends_of(group, outputs.whole(index), outputs.shares(index)),
                        base.network.buses[group.controller].plant, entry);
    entries.push_back(entry);
    for (auto member = group.members.begin(); const MemberShare& share : outputs.shares(index)) {
      const Node bus = (member++)->bus;
      member_at[position_of[bus]] = static_cast<int>(members.size());
      members.push_back({position_of[bus], arrival_of[bus], share.vm, share.reactive, share.by_push});
    }
  }
}

}  // namespace tieline::solver
