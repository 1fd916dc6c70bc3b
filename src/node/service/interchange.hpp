#pragma once

// Wrong readings in one center, such as loads that all read zero, still give a solution, with wrong flows next door.
// A neighbour that measures nothing can tell only by that center's net interchange, which is public.

#include <vector>

#include "base/ids.hpp"
#include "proto/outcome.pb.h"

namespace tieline::node {

using TieFlows = google::protobuf::RepeatedPtrField<peer::TieFlow>;

struct Jump {
  CenterId center{};
  double from_mw = 0;  ///< Its net export.
  double to_mw = 0;
};

/// Of `self` and of the centers that it has ties to, from one solution to the next.
std::vector<Jump> jumps_in_interchange(const TieFlows& before, const TieFlows& now, CenterId self);

}  // namespace tieline::node
