#include "solver/batch/lane_area.hpp"

#include <algorithm>
#include <numeric>

#include "solver/batch/batches.hpp"

namespace tieline::solver {

LaneArea::LaneArea(const Schedule& schedule, std::shared_ptr<const Settled> area)
    : settled(std::move(area)),
      base(settled->base()),
      tables(schedule, *base),
      live_ties(solver::live_ties(base->network)),
      prediction(base->part, base->kink.flows, base->state.slack),
      held(tables, live_ties, nullptr, ends_of_half_ties()),
      pieces(*base) {
  for (const int tie : live_ties) {
    const Line& line = base->network.lines[base->network.branch_count + tie];
    const Complex flow = end_flow(line.y_tt, line.y_tf, tables.terminal(line.to), tables.terminal(line.from)).power;
    base_flows_pu.insert(base_flows_pu.end(), {flow.real(), flow.imag()});
  }
  for (const Tables::Regulator& each : tables.regulators) {
    quiet_outputs.push_back({each.base_output - each.quiet_move, each.base_output + each.quiet_move});
  }
}

std::vector<int> LaneArea::ends_of(std::span<const int> lines) const {
  std::vector<int> positions;
  for (const int index : lines) {
    const Line& line = base->network.lines[index];
    positions.insert(positions.end(), {position_of(line.from), position_of(line.to)});
  }
  return positions;
}

std::vector<int> LaneArea::ends_of_half_ties() const {
  std::vector<int> lines(base->network.tie_count());
  std::iota(lines.begin(), lines.end(), base->network.branch_count);
  return ends_of(lines);
}

const LinearBound& LaneArea::linear_bound() const {
  std::call_once(bound_once_, [this] { bound_.emplace(*this); });
  return bound_.value();
}

const LaterBound& LaneArea::later_bound() const {
  std::call_once(later_once_, [this] { later_bound_.emplace(*this); });
  return later_bound_.value();
}

std::shared_ptr<const Owner> LaneArea::owner() const {
  const std::scoped_lock lock(mutex_);
  return owner_.lock();
}

void LaneArea::set_owner(std::weak_ptr<const Owner> owner) const {
  const std::scoped_lock lock(mutex_);
  owner_ = std::move(owner);
}

std::shared_ptr<const LaneArea> prepare_lanes(const Schedule& schedule, std::shared_ptr<const Settled> area) {
  return std::make_shared<LaneArea>(schedule, std::move(area));
}

}  // namespace tieline::solver
