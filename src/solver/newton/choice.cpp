#include "solver/newton/choice.hpp"

#include <numeric>

namespace tieline::solver {
namespace {

constexpr double same_height_pu = 0.01;

/// Of the voltages that the conductor can see.
double height_of(const Position& position) {
  double sum = 0;
  for (std::size_t place = 1; place < position.voltages.size(); place += 2) {
    sum += position.voltages[place];
  }
  for (const Standing& standing : position.standings) {
    if (standing.point) {
      sum =
          std::reduce(standing.point->interior().state().vm.begin(), standing.point->interior().state().vm.end(), sum);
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
  return height_of(solution) + (solution.verdict.doubtful ? 0 : same_height_pu) > height_of(best);
}

}  // namespace tieline::solver
