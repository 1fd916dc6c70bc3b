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
  kernels_for(voltages.drafts.width()).round_to_draft(tables, voltages);
  return std::make_shared<const KeptVoltages>(std::move(voltages.drafts), std::move(voltages.regulators));
}

void resume_voltages(std::span<LaneCase* const> cases, Voltages& voltages) {
  gather(cases, &KeptVoltages::regulators, voltages.regulators);
  gather(cases, &KeptVoltages::drafts, voltages.drafts);
}

}  // namespace tieline::solver
