#pragma once

#include <memory>

#include "proto/study.pb.h"
#include "round/solve_host.hpp"
#include "solver/solver.hpp"

namespace tieline::study {

/// Takes an absent center's place in an advisory study. It is made only of what every center was sent anyway.
struct StandIn {
  std::shared_ptr<const solver::AreaCase> area_case;
  peer::Outline outline;  ///< That of the case, but it states each tie as the neighbour does.
};

/// An island with no solution leaves no equivalent. Without the absent part, the rest of it could look healthy.
bool can_stand_in(CenterId absent, const peer::LastEquivalent& last);

/// What is known of the time before, besides the equivalents.
struct Hindsight {
  std::shared_ptr<const peer::Assessment> solution;
  bool ran_without_reference_unit = false;  ///< So the largest unit took the slack, if one takes it all.
};
/// False if this replica cannot tell.
bool ran_without_reference_unit(const round::LastSolve& last);

/// `present` has the outline of every other center. Throws if an equivalent is malformed, or if it takes the size of
/// an absent center's units to tell who takes the slack.
solver::PerCenter<StandIn> stand_ins(const solver::PerCenter<peer::LastEquivalent>& absent,
                                     const solver::PerCenter<peer::Outline>& present, const Hindsight& known,
                                     Physics physics);

/// No equivalent tells its center's load or largest unit, so a stand-in's `answer` about an outage must not either.
void open_survey_bounds(const peer::Question& question, peer::Answer& answer);

}  // namespace tieline::study
