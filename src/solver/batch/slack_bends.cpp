#include "solver/batch/slack_bends.hpp"

#include <algorithm>

namespace tieline::solver {

std::vector<SlackBend> slack_bends(const BaseSolution& base, double sign) {
  const double from = base.state.slack;
  std::vector<SlackBend> bends;
  for (const Unit& unit : base.network.units) {
    if (!unit.running || unit.weight <= 0) {
      continue;
    }
    // At zero, a slope is that of the side above.
    if (from == 0 && sign < 0) {
      bends.push_back({0, unit.weight, unit.bus});
    }
    for (const double room : {unit.room_up, -unit.room_down}) {
      if (const double distance = sign * (room / unit.weight - from); room != 0 && distance >= 0) {
        bends.push_back({distance, unit.weight, unit.bus});
      }
    }
  }
  std::ranges::stable_sort(bends, {}, &SlackBend::distance);
  return bends;
}

}  // namespace tieline::solver
