#pragma once

// A stand-in is right only near the state that its equivalent is from, and with it the network may have other roots,
// which the true one lacks. So an advisory study starts from that state, and not from the models' voltages.

#include <memory>

#include "solver/switched_solver.hpp"
#include "study/last_solution.hpp"

namespace tieline::study {

/// It has the model's own start if the model, or the way its nodes are joined, has changed since.
std::shared_ptr<const solver::AreaCase> open_at_last_state(const Inputs& now, solver::AreaAtSnapshot area,
                                                           const LastSolution& last);

}  // namespace tieline::study
