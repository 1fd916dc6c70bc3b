#pragma once

// The rules by which alarms return and end. Only the book's solution grants either, and only on the judge's word.
//
// A solution's lists say nothing of a voltage that is just within its limit after an outage, nor which buses an outage
// darkens. So the states after the outages that violated an alarm are rebuilt, the worst first. A check that is not
// made, or fails, is taken up again later, and until then the alarm stays.

#include <map>
#include <memory>
#include <vector>

#include "api/constraints/book.hpp"

namespace tieline::api {

/// By stored key. A state that could not be rebuilt is null.
using RebuiltStates = std::map<solver::OutageKey, std::shared_ptr<const solver::AreaReport>>;

/// Finds which alarms have returned, as far as the lists of the book's solution tell.
void judge(AlarmBook& book, const Constraints& solution);
/// Goes on with the checks as far as those states allow, and gives the keys of the next, about `most`.
std::vector<solver::OutageKey> check_states(AlarmBook& book, const Constraints& solution, const RebuiltStates& states,
                                            std::size_t most);
/// Ends those that are acknowledged and have been shown to be clear.
void end_cleared(AlarmBook& book);

}  // namespace tieline::api
