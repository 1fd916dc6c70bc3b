#include "solver/newton/choice.hpp"

#include <algorithm>

namespace tieline::solver {
namespace {

constexpr double same_oddness_pu = 0.01;
/// Above this a bus is no longer high, but unusual.
constexpr double high_vm_pu = 1.05;

double oddness_of(double vm) {
  return std::max({0.0, 1 - vm, vm - high_vm_pu});
}

/// How far the voltages that the conductor can see are from ordinary ones, in all.
double oddness_of(const Position& position) {
  double sum = 0;
  for (std::size_t place = 1; place < position.voltages.size(); place += 2) {
    sum += oddness_of(position.voltages[place]);
  }
  for (const Standing& standing : position.standings) {
    for (const double vm :
         standing.point ? std::span(standing.point->interior().state().vm) : std::span<const double>()) {
      sum += oddness_of(vm);
    }
  }
  return sum;
}

}  // namespace

bool is_better(const Position& solution, const Position& best) {
  if (solution.verdict.overdrawn != best.verdict.overdrawn) {
    return best.verdict.overdrawn;
  }
  if (solution.verdict.doubtful && !best.verdict.doubtful) {
    return false;  // The partner of a solution past a fold was looked for, and not a root at which no grid runs.
  }
  return oddness_of(solution) <
         oddness_of(best) + (best.verdict.doubtful && !solution.verdict.doubtful ? same_oddness_pu : 0);
}

}  // namespace tieline::solver
