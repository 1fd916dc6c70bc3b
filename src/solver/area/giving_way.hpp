#pragma once

#include "solver/area/interior.hpp"

namespace tieline::solver {

/// By bus, the fastest first: those that run away along the tangent that `question` gives.
std::vector<Node> buses_giving_way(const Interior& area, const peer::PathQuestion& question);

}  // namespace tieline::solver
