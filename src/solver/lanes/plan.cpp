// How an owner's outages are divided into batches.
//
// A group of lanes runs until its slowest outage ends, and a batch asks every area until its slowest outage ends. So
// outages of like size go together, and the largest, which take longest, go first.

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>

#include "solver/lanes/batches.hpp"
#include "solver/lanes/kernels.hpp"

namespace tieline::solver {
namespace {

/// Roughly how far an outage disturbs the other areas, by the model's stored voltages. They may be stale, or flat.
double reach_of(const grid::Outage& outage, const grid::Grid& grid) {
  constexpr double far = 1e6;
  const auto voltage = [&](grid::BusIndex bus) {
    return std::polar(grid.buses[bus].vm_pu, grid.buses[bus].va_deg * std::numbers::pi / 180);
  };
  double reach = far * static_cast<double>(outage.ties.size());
  for (const int generator : outage.generators) {
    reach += far * (1 + std::abs(grid.generators[generator].pg_mw));
  }
  for (const int index : outage.branches) {
    const grid::Branch& branch = grid.branches[index];
    const Complex ratio = std::polar(branch.circuit.tap, branch.circuit.shift_deg * std::numbers::pi / 180);
    const double impedance = std::max(std::hypot(branch.circuit.r_pu, branch.circuit.x_pu), 1e-4);
    reach += std::abs(voltage(branch.from) / ratio - voltage(branch.to)) / impedance;
  }
  return reach;
}

}  // namespace

std::vector<std::vector<int>> plan_batches(const grid::Model& model) {
  std::vector<double> reaches(model.outages.size());
  std::ranges::transform(model.outages, reaches.begin(),
                         [&](const grid::Outage& outage) { return reach_of(outage, model.grid); });
  std::vector<int> order(reaches.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](int index) { return reaches[index]; });

  // A batch is one thread's job at the owner, so the first are the smallest. Other centers see the sizes, which
  // therefore say nothing of the area.
  constexpr std::ptrdiff_t first_groups = 3;
  constexpr std::ptrdiff_t most_groups = 8;
  std::vector<std::vector<int>> batches;
  for (auto next = order.begin(); next != order.end();) {
    const auto size = most_lanes * std::min(first_groups + 2 * std::ssize(batches), most_groups);
    const auto end = next + std::min(size, order.end() - next);
    batches.emplace_back(std::exchange(next, end), end);
  }
  return batches;
}

}  // namespace tieline::solver
