#pragma once

// Among thousands of ties, a driver's memory is mostly matrices of the whole boundary system: 100 MB and more for a
// hard outage. So drivers wait for room. The room shrinks as the machine fills, whoever fills it.

#include <cstddef>

#include "round/solve_host.hpp"

namespace tieline::round {

struct Drivers {
  int batches = 0;  ///< On the fast path.
  int hard_tasks = 0;
};

/// Whether so many may be under way at this replica, which has the equivalents.
bool has_room_for(Drivers drivers, const SolveHost& host);

}  // namespace tieline::round
