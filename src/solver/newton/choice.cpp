#include "solver/newton/choice.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

namespace tieline::solver {
namespace {

constexpr double same_height_pu = 0.01;
constexpr double same_oddness = 1e-3;
constexpr double high_vm_pu = 1.05;

/// Sums over the voltages that the conductor can see.
template <typename Measure>
double sum_of(const Position& position, Measure measure) {
  double sum = 0;
  for (std::size_t place = 1; place < position.voltages.size(); place += 2) {
    sum += measure(position.voltages[place]);
  }
  for (const Standing& standing : position.standings) {
    if (standing.point) {
      const std::vector<double>& vm = standing.point->interior().state().vm;
      sum = std::transform_reduce(vm.begin(), vm.end(), sum, std::plus{}, measure);
    }
  }
  return sum;
}

double height_of(const Position& position) {
  return sum_of(position, std::identity{});
}

double oddness_of(const Position& position) {
  return sum_of(position, [](double vm) { return std::pow(std::max({0.0, 1 - vm, vm - high_vm_pu}), 2); });
}

}  // namespace

bool is_better(const Position& solution, const Position& best) {
  if (solution.verdict.overdrawn != best.verdict.overdrawn) {
    return best.verdict.overdrawn;
  }
  if (solution.verdict.doubtful && !best.verdict.doubtful) {
    return false;  // The partner of a solution past a fold was looked for, and not a root at which no grid runs.
  }
  if (best.verdict.sunk && !solution.verdict.doubtful) {
    return true;
  }
  // Where the limits let the voltages soar, that is what an operator must hear of, although a lower state is legal too.
  if (best.verdict.doubtful && !(best.verdict.sunk && solution.verdict.sunk) &&
      solution.verdict.mode_labels != best.verdict.mode_labels) {
    // The conductor may see no difference, as when the main island lies inside another area.
    const bool wins_a_tie = !solution.verdict.doubtful && !solution.verdict.past_fold;
    return height_of(solution) + (wins_a_tie ? same_height_pu : 0) > height_of(best);
  }
  const bool wins_a_tie = best.verdict.past_fold && !solution.verdict.past_fold;
  return oddness_of(solution) < oddness_of(best) + (wins_a_tie ? same_oddness : 0);
}

}  // namespace tieline::solver
