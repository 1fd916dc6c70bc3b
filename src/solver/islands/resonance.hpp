#pragma once

// Finds the resonant loops of grid/model/resonance.hpp in the whole interconnection, wherever its borders run.

#include "grid/model/resonance.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

peer::LoopAnswer answer_loop(const grid::LoopIteration& iteration, int halves, const peer::LoopQuestion& question);

/// The centers whose capacitors cancel a loop's reactances. It takes no exchange unless an outline `may_resonate`.
Task<std::vector<CenterId>> find_resonance(Channel& channel, const PerCenter<peer::Outline>& outlines);

}  // namespace tieline::solver
