#pragma once

#include <memory>

#include "proto/study.pb.h"
#include "solver/solver.hpp"

namespace tieline::study {

/// Takes an absent center's place in an advisory study. It is made only of what every center was sent anyway.
struct StandIn {
  std::shared_ptr<const solver::AreaCase> area_case;
  peer::Outline outline;  ///< That of the case, but it states each tie as the neighbour does.
};

/// An island with no solution leaves no equivalent. Without the absent part, the rest of it could look healthy.
bool can_stand_in(CenterId absent, const peer::LastEquivalent& last);

/// `present` has the outline of every other center. Throws if an equivalent is malformed.
solver::PerCenter<StandIn> stand_ins(const solver::PerCenter<peer::LastEquivalent>& absent,
                                     const solver::PerCenter<peer::Outline>& present, Physics physics);

}  // namespace tieline::study
