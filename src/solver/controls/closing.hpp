#pragma once

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// A switch that closes across the base voltages would carry thousands of pu at the start of a continuation, and its
/// losses alone would end the curve. So each line that is live in `problem` but not in `base` starts behind the ideal
/// transformer with which it carries nothing, and the continuation parameter takes that away. At a parameter of 1,
/// the part `extent` of it has gone. A tap moves with the parameter too. An X-node takes no relief, and at a bus the
/// relief of several steps would be so large that it bends the curve. Does nothing if there is neither.
void close_gradually(const Network& base, double extent, Problem& problem);

}  // namespace tieline::solver
