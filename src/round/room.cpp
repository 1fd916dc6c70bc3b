#include "round/room.hpp"

namespace tieline::round {
namespace {

/// In the size of all areas' Jacobians. See journal/decisions/runtime/room-for-hard-outages.md.
constexpr std::size_t jacobians_per_batch = 2;
constexpr std::size_t jacobians_per_hard_task = 5;
/// For what goes with the owner's own area, where the ties are few.
constexpr std::size_t least_jacobian_bytes = 1 << 20;
/// The rest is for the answers to others, and for holes in the heap.
constexpr double share_for_drivers = 0.5;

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
  const std::size_t jacobians = drivers.batches * jacobians_per_batch + drivers.hard_tasks * jacobians_per_hard_task;
  return static_cast<double>(jacobians * jacobian_bytes) <=
         share_for_drivers * host.spare_bytes(std::max(1.0, shares / all_rows));
}

}  // namespace tieline::round
