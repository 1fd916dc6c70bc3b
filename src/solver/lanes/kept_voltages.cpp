#include "solver/lanes/kept_voltages.hpp"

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
  LaneArray<float, 2> changes(tables.bus_count, voltages.buses.width());
  kernels_for(changes.width()).subtract_base(tables, voltages, changes);
  return std::make_shared<const KeptVoltages>(std::move(changes), std::move(voltages.regulators));
}

void resume_voltages(const Tables& tables, std::span<LaneCase* const> cases, LaneArray<float, 2>& scratch,
                     Voltages& voltages) {
  gather(cases, &KeptVoltages::regulators, voltages.regulators);
  gather(cases, &KeptVoltages::changes, scratch);
  kernels_for(scratch.width()).add_base(tables, scratch, voltages);
}

}  // namespace tieline::solver
