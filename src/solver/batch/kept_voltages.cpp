#include "solver/batch/kept_voltages.hpp"

#include <algorithm>
#include <utility>

namespace tieline::solver {
namespace {

template <typename Value>
void gather(std::span<LaneCase* const> cases, LaneArray<Value, 2> KeptVoltages::* member, LaneArray<Value, 2>& into) {
  PerLane<std::pair<const LaneArray<Value, 2>*, int>> columns{};
  for (int lane = 0; lane < into.width(); ++lane) {
    const LaneCase& source = *cases[std::min<std::size_t>(lane, cases.size() - 1)];
    columns[lane] = {&(*source.last_group.*member), source.last_lane};
  }
  into.gather(columns);
}

}  // namespace

std::shared_ptr<const KeptVoltages> keep_voltages(const Tables& tables, Voltages& voltages) {
  kernels_for(voltages.changes.width()).round_voltages(tables, voltages);
  return std::make_shared<const KeptVoltages>(std::move(voltages.changes), std::move(voltages.regulators));
}

void resume_voltages(std::span<LaneCase* const> cases, Voltages& voltages) {
  gather(cases, &KeptVoltages::regulators, voltages.regulators);
  gather(cases, &KeptVoltages::changes, voltages.changes);
  voltages.origin = Origin::rounded;
}

}  // namespace tieline::solver
