#pragma once

#include <memory>
#include <vector>

#include "proto/study.pb.h"
#include "solver/solver.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {

/// Takes an absent center's place in an advisory study. It is made only of what every center was sent anyway.
struct StandIn {
  std::shared_ptr<const solver::AreaCase> area_case;
  peer::Outline outline;  ///< That of the case, but it states each tie as the neighbour does.
  std::vector<peer::StudyInputs::Headroom> headroom;
};

/// An island with no solution leaves no equivalent. Without the absent part, the rest of it could look healthy.
bool can_stand_in(CenterId absent, const peer::LastEquivalent& last);

/// Both are energised, and have a tie in common.
bool overlap(const peer::Island& a, const peer::Island& b);

struct StandIns {
  solver::PerCenter<StandIn> each;
  /// The islands whose slack is taken to stay with the largest unit of the last solution, as in `same_slack_unit` of
  /// peer::StudyRequest. The present centers must confirm that.
  std::vector<peer::Island> to_confirm;
  bool have_capacitors = false;
};

/// `present` has the outline of every other center, and `solution` is the latest. Throws if an equivalent is malformed,
/// or if it takes the size of an absent center's units to tell who takes the slack.
StandIns stand_ins(const solver::PerCenter<peer::LastEquivalent>& absent,
                   const solver::PerCenter<peer::Outline>& present, const peer::Assessment& solution, Physics physics,
                   Capacitors capacitors);

/// Has the base case start with the absent center's ties as they were. See last_state.hpp.
void start_at_last_voltages(const peer::LastEquivalent& last, solver::PerCenter<peer::Outline>& outlines);

/// No equivalent tells its center's load or largest unit, so a stand-in's `answer` about an outage must not either.
void open_survey_bounds(const peer::Question& question, peer::Answer& answer);

}  // namespace tieline::study
