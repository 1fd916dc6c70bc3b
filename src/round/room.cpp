#include "round/room.hpp"

namespace tieline::round {
namespace {

/// These two are measured: see journal/decisions/runtime/room-for-hard-outages.md. A batch has several matrices with a
/// column for each outage, and a hard outage has reductions of all areas' Jacobians.
constexpr std::size_t batch_bytes_per_row = 7 << 10;
constexpr std::size_t jacobians_per_hard_task = 5;
/// For what goes with the owner's own area, where the ties are few.
constexpr std::size_t least_jacobian_bytes = 1 << 20;
/// The rest is for the answers to others, and for holes in the heap.
constexpr double share_for_drivers = 0.25;

}  // namespace

// Where centers share a machine, a few large ones have most of the outages. So shares go by the ties.
bool has_room_for(Drivers drivers, const SolveHost& host) {
  if (!host.spare_bytes) {
    return true;
  }
  std::size_t jacobian_bytes = least_jacobian_bytes;
  double shares = 0;
  double all_rows = 1;
  for (const auto& [center, equivalent] : host.last_equivalents) {
    const std::size_t rows = equivalent->voltages_size();
    all_rows += static_cast<double>(rows);
    shares += center == host.self.center ? static_cast<double>(rows * host.last_equivalents.size()) : 0;
    jacobian_bytes += rows * rows * sizeof(double);
  }
  const double bytes = drivers.batches * all_rows * batch_bytes_per_row +
                       static_cast<double>(drivers.hard_tasks * jacobians_per_hard_task * jacobian_bytes);
  return bytes <= share_for_drivers * host.spare_bytes(std::max(1.0, shares / all_rows));
}

}  // namespace tieline::round
