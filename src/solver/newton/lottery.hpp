#pragma once

// The last resort. Where limits work against each other or a network is near resonance, a solver finds a solution or
// not by the luck of its path, and a long search is no luckier than a few short ones. So many descents are drawn at
// random, each with its own gait and its own choice of the buses that switch. They go side by side and share their
// exchanges, so all of them take no longer than one.

#include "solver/newton/walk.hpp"

namespace tieline::solver {

struct Lottery {
  int draws = 0;
  double tolerance_pu = 0;
  std::vector<Position> starts;  ///< The draws take them in turn. They need not have been asked about.
};

/// A network of any size can afford a few, if it needs them seldom.
inline constexpr int few_draws = 3;
inline constexpr int most_draws = 32;

/// As many as take a few tenths of a second of work. A large network gets none. Peers see the number, so it
/// has only three values, and does not give away the count of buses.
int affordable_draws(const Walk& walk);

/// Each draw has the walk's budget. It ends at the best solution, and as soon as one is beyond doubt. The same problem
/// always gets the same draws.
Task<bool> hold_lottery(Walk& walk, Lottery lottery);

}  // namespace tieline::solver
