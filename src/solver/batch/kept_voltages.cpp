#include "solver/batch/kept_voltages.hpp"

#include <algorithm>
#include <utility>

namespace tieline::solver {
namespace {

template <typename Value>
void gather(std::span<LaneCase* const> cases, LaneArray<Value, 2> Voltages::* member, LaneArray<Value, 2>& into) {
  PerLane<std::pair<const LaneArray<Value, 2>*, int>> columns{};
  for (int lane = 0; lane < into.width(); ++lane) {
    const LaneCase& source = *cases[std::min<std::size_t>(lane, cases.size() - 1)];
    columns[lane] = {&(*source.last_group.*member), source.last_lane};
  }
  into.gather(columns);
}

}  // namespace

std::shared_ptr<const Voltages> keep_voltages(const Tables& tables, Voltages& voltages) {
  kernels_for(voltages.changes.width()).round_voltages(tables, voltages);
  voltages.rests = {0, voltages.rests.width()};
  return std::make_shared<const Voltages>(std::move(voltages));
}

void resume_voltages(std::span<LaneCase* const> cases, Voltages& voltages) {
  gather(cases, &Voltages::regulators, voltages.regulators);
  gather(cases, &Voltages::changes, voltages.changes);
  voltages.origin = Origin::rounded;
}

}  // namespace tieline::solver
