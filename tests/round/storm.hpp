#pragma once

#include <cstdint>

#include "simulation/world.hpp"

namespace tieline::round::testing {

enum class Twist {
  none,
  growth,        ///< A center goes from three replicas to five, in mid-solve.
  far_siblings,  ///< They are a wide-area link apart, and so each builds the seal.
  studies,       ///< Centers order studies too, agree on the time, and talk over connections, mostly through hubs.
  lost_routes,   ///< The same, but connections go round cuts, and two centers often lose the route between them.
  strays,        ///< Replicas also start on disks of another federation, and on passed-over ones.
  regions,       ///< So many centers that they deal with each other through delegates.
};

/// The whole system under every kind of fault at once, within the assumption about disks. The seed draws the
/// federation's shape, the network, the load and the faults. It fails the running test if a promise is broken.
simulation::Counters run_storm(std::uint64_t seed, Twist twist);

}  // namespace tieline::round::testing
