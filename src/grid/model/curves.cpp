#include "grid/model/curves.hpp"

#include <cmath>
#include <vector>

namespace tieline::grid {

void read_curves(std::span<const CurvePoint> points, std::span<Generator> units) {
  std::vector<std::pair<const CurvePoint*, const CurvePoint*>> nearest(points.empty() ? 0 : units.size());
  for (const CurvePoint& point : points) {
    auto& [below, above] = nearest[point.generator];
    if (point.p_mw <= units[point.generator].pg_mw) {
      below = below == nullptr || point.p_mw > below->p_mw ? &point : below;
    } else {
      above = above == nullptr || point.p_mw < above->p_mw ? &point : above;
    }
  }
  for (std::size_t index = 0; index < nearest.size(); ++index) {
    const auto [below, above] = nearest[index];
    if (below == nullptr && above == nullptr) {
      continue;
    }
    const CurvePoint& low = below != nullptr ? *below : *above;
    const CurvePoint& high = above != nullptr ? *above : *below;
    const double share = &low == &high ? 0 : (units[index].pg_mw - low.p_mw) / (high.p_mw - low.p_mw);
    units[index].qmin_mvar = std::lerp(low.qmin_mvar, high.qmin_mvar, share);
    units[index].qmax_mvar = std::lerp(low.qmax_mvar, high.qmax_mvar, share);
  }
}

}  // namespace tieline::grid
